#pragma once

// Bounds-checked access to big-endian fields. An access past the end sets a flag and has no other
// effect, so that a caller checks once, after a group of fields.

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <span>

#include <boost/endian/conversion.hpp>
#include <boost/integer.hpp>

namespace mpdgram::wire {

/// A varint is unsigned LEB128: 7 bits per byte, least significant first. The high bit is set in
/// each byte but the last.
[[nodiscard]] constexpr std::size_t get_varint_size(std::uint64_t value) {
  return (static_cast<std::size_t>(std::bit_width(value | 1U)) + 6) / 7;
}

/// Returns the field of `Size` bytes at `offset`, which the caller has checked to be in `bytes`.
template <typename Integer, std::size_t Size = sizeof(Integer)>
[[nodiscard]] Integer load_field(std::span<const std::byte> bytes, std::size_t offset) {
  if constexpr (std::has_single_bit(Size)) {
    using Word = typename boost::uint_t<8 * Size>::exact;
    return static_cast<Integer>(boost::endian::endian_load<Word, Size, boost::endian::order::big>(
        reinterpret_cast<const unsigned char*>(bytes.data() + offset)));
  } else {  // Boost would copy such a field through the stack.
    constexpr std::size_t kHeadSize = std::bit_floor(Size);
    return static_cast<Integer>(
        load_field<std::uint64_t, kHeadSize>(bytes, offset) << 8 * (Size - kHeadSize) |
        load_field<std::uint64_t, Size - kHeadSize>(bytes, offset + kHeadSize));
  }
}

/// Reverses load_field, for the low `Size` bytes of `value`.
template <std::size_t Size>
void store_field(std::span<std::byte> bytes, std::size_t offset, std::uint64_t value) {
  if constexpr (std::has_single_bit(Size)) {
    using Word = typename boost::uint_t<8 * Size>::exact;
    boost::endian::endian_store<Word, Size, boost::endian::order::big>(
        reinterpret_cast<unsigned char*>(bytes.data() + offset), static_cast<Word>(value));
  } else {
    constexpr std::size_t kHeadSize = std::bit_floor(Size);
    store_field<kHeadSize>(bytes, offset, value >> 8 * (Size - kHeadSize));
    store_field<Size - kHeadSize>(bytes, offset + kHeadSize, value);
  }
}

class ByteReader {
 public:
  explicit ByteReader(std::span<const std::byte> bytes) : bytes_(bytes) {}

  /// Returns the next `size` bytes, or an empty span if fewer remain.
  std::span<const std::byte> read_bytes(std::size_t size) {
    if (size > bytes_.size()) [[unlikely]] {
      has_failed_ = true;
      bytes_ = {};
      return {};
    }
    const auto result = bytes_.first(size);
    bytes_ = bytes_.subspan(size);
    return result;
  }

  template <typename Integer, std::size_t Size = sizeof(Integer)>
  Integer read_integer() {
    const auto field = read_bytes(Size);
    return field.empty() ? Integer{} : load_field<Integer, Size>(field, 0);
  }

  /// Fails if the value exceeds 64 bits.
  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (std::size_t index = 0; index < bytes_.size(); ++index) {
      const auto byte = std::to_integer<std::uint64_t>(bytes_[index]);
      if (index + 1 == get_varint_size(UINT64_MAX) && byte > 1) {
        break;
      }
      value |= (byte & 0x7FU) << (7 * index);
      if (byte < 0x80U) {
        bytes_ = bytes_.subspan(index + 1);
        return value;
      }
    }
    has_failed_ = true;
    bytes_ = {};
    return 0;
  }

  [[nodiscard]] std::size_t get_remaining_size() const { return bytes_.size(); }
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  std::span<const std::byte> bytes_;
  bool has_failed_ = false;
};

class ByteWriter {
 public:
  explicit ByteWriter(std::span<std::byte> buffer) : buffer_(buffer) {}

  /// Returns the next `size` bytes for the caller to fill, or an empty span if fewer remain.
  std::span<std::byte> reserve_bytes(std::size_t size) {
    if (size > buffer_.size() - size_) [[unlikely]] {
      has_failed_ = true;
      return {};
    }
    size_ += size;
    return buffer_.subspan(size_ - size, size);
  }

  void write_bytes(std::span<const std::byte> bytes) {
    const auto output = reserve_bytes(bytes.size());
    std::copy_n(bytes.begin(), output.size(), output.begin());
  }

  /// Writes the low `Size` bytes of `value`.
  template <std::size_t Size>
  void write_integer(std::uint64_t value) {
    if (const auto field = reserve_bytes(Size); !field.empty()) {
      store_field<Size>(field, 0, value);
    }
  }

  void write_varint(std::uint64_t value) {
    for (std::byte& byte : reserve_bytes(get_varint_size(value))) {
      byte = static_cast<std::byte>(value < 0x80U ? value : value | 0x80U);
      value >>= 7U;
    }
  }

  [[nodiscard]] std::size_t get_size() const { return size_; }
  [[nodiscard]] bool has_failed() const { return has_failed_; }

 private:
  std::span<std::byte> buffer_;
  std::size_t size_ = 0;
  bool has_failed_ = false;
};

}  // namespace mpdgram::wire
