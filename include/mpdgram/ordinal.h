#pragma once

#include <concepts>
#include <cstdint>
#include <functional>
#include <iosfwd>
#include <limits>
#include <version>

#ifdef __cpp_lib_format
#include <format>
#endif

namespace mpdgram {

/// A 64-bit number in the number space `Tag`. It converts to and from integers, so it prints,
/// compares and hashes like one, but it neither converts to nor combines with an Ordinal of
/// another `Tag`. Adding a count yields an Ordinal; the difference of two is a count.
template <typename Tag>
class Ordinal {
 public:
  constexpr Ordinal() = default;
  // NOLINTBEGIN(google-explicit-constructor): interchangeable with integers by design.
  constexpr Ordinal(std::uint64_t value) noexcept : value_(value) {}
  constexpr operator std::uint64_t() const noexcept { return value_; }
  // NOLINTEND(google-explicit-constructor)
  template <typename OtherTag>
  Ordinal(Ordinal<OtherTag>) = delete;

  constexpr Ordinal& operator+=(std::integral auto count) noexcept {
    value_ += static_cast<std::uint64_t>(count);
    return *this;
  }
  constexpr Ordinal& operator-=(std::integral auto count) noexcept {
    value_ -= static_cast<std::uint64_t>(count);
    return *this;
  }
  constexpr Ordinal& operator++() noexcept { return *this += 1; }
  constexpr Ordinal& operator--() noexcept { return *this -= 1; }
  constexpr Ordinal operator++(int) noexcept { return value_++; }
  constexpr Ordinal operator--(int) noexcept { return value_--; }
  friend constexpr Ordinal operator+(Ordinal ordinal, std::integral auto count) noexcept {
    return ordinal += count;
  }
  friend constexpr Ordinal operator-(Ordinal ordinal, std::integral auto count) noexcept {
    return ordinal -= count;
  }
  template <typename Char, typename Traits>
  friend auto& operator>>(std::basic_istream<Char, Traits>& stream, Ordinal& ordinal) {
    return stream >> ordinal.value_;
  }

  /// Customization points of {fmt} and nlohmann::json, which ignore implicit conversions.
  friend constexpr std::uint64_t format_as(Ordinal ordinal) noexcept { return ordinal; }
  friend void to_json(auto& json, Ordinal ordinal) { json = ordinal.value_; }
  friend void from_json(const auto& json, Ordinal& ordinal) { json.get_to(ordinal.value_); }

 private:
  std::uint64_t value_ = 0;
};

template <typename Tag, typename OtherTag>
concept DifferentTag = !std::same_as<Tag, OtherTag>;

template <typename Tag, DifferentTag<Tag> OtherTag>
bool operator==(Ordinal<Tag>, Ordinal<OtherTag>) = delete;
template <typename Tag, DifferentTag<Tag> OtherTag>
void operator<=>(Ordinal<Tag>, Ordinal<OtherTag>) = delete;
template <typename Tag, DifferentTag<Tag> OtherTag>
void operator+(Ordinal<Tag>, Ordinal<OtherTag>) = delete;
template <typename Tag, DifferentTag<Tag> OtherTag>
void operator-(Ordinal<Tag>, Ordinal<OtherTag>) = delete;

}  // namespace mpdgram

template <typename Tag>
struct std::hash<mpdgram::Ordinal<Tag>> : std::hash<std::uint64_t> {};

template <typename Tag>
struct std::numeric_limits<mpdgram::Ordinal<Tag>> : std::numeric_limits<std::uint64_t> {};

#ifdef __cpp_lib_format
template <typename Tag>
struct std::formatter<mpdgram::Ordinal<Tag>> : std::formatter<std::uint64_t> {};
#endif
