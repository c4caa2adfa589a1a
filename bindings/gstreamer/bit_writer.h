#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <vector>

namespace mpdgram::gstreamer {

/// Writes the bit strings of ITU-T H.264, clauses 7.2 and 9.1.
class BitWriter {
 public:
  /// Returns the code number of the signed Exp-Golomb code of `value`.
  [[nodiscard]] static std::uint32_t map_signed(int value) {
    return value > 0 ? 2 * value - 1 : -2 * value;
  }
  /// Returns the number of bits in the Exp-Golomb code of `number`.
  [[nodiscard]] static std::size_t get_code_size(std::uint32_t number) {
    return 2 * std::bit_width(std::uint64_t{number} + 1) - 1;
  }

  void write_bit(bool bit) {
    if (is_aligned()) {
      bytes_.emplace_back();
    }
    bytes_.back() |= static_cast<std::byte>(bit) << (7 - bit_count_++ % 8);
  }
  void write_bits(std::uint64_t value, std::size_t count) {
    while (count-- > 0) {
      write_bit((value >> count & 1U) != 0);
    }
  }
  void write_unsigned(std::uint32_t number) {
    write_bits(std::uint64_t{number} + 1, get_code_size(number));
  }
  void write_signed(int value) { write_unsigned(map_signed(value)); }
  void align_with(bool bit) {
    while (!is_aligned()) {
      write_bit(bit);
    }
  }

  [[nodiscard]] const std::vector<std::byte>& get_bytes() const { return bytes_; }

 private:
  [[nodiscard]] bool is_aligned() const { return bit_count_ % 8 == 0; }

  std::vector<std::byte> bytes_;
  std::size_t bit_count_ = 0;
};

}  // namespace mpdgram::gstreamer
