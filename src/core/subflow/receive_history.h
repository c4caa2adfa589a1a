#pragma once

#include <array>
#include <cstdint>

#include "base/path_slot.h"

namespace mpdgram::subflow {

/// Which of a subflow's latest packets were received: the replay window, and the source of Ack
/// Vectors. A ring of bitmap words, as in RFC 6479.
class ReceiveHistory {
 public:
  static constexpr std::uint64_t kWindowSize = 960;

  /// Starts a history whose only packet is `initial`, the peer's initial sequence number.
  explicit ReceiveHistory(PacketNumber initial) : greatest_(initial) { insert(initial); }

  /// Returns false if `number` was received, or is too old to tell.
  [[nodiscard]] bool is_new(PacketNumber number) const {
    return number > greatest_ || (greatest_ - number < kWindowSize &&
                                  (words_[get_word_index(number)] & get_bit(number)) == 0);
  }

  /// Records `number`, for which is_new must hold.
  void insert(PacketNumber number) {
    if (number > greatest_) {
      const std::uint64_t new_word_count = number / kWordBits - greatest_ / kWordBits;
      for (std::uint64_t step = 1; step <= new_word_count && step <= kWordCount; ++step) {
        words_[get_word_index(greatest_ + step * kWordBits)] = 0;
      }
      greatest_ = number;
    }
    words_[get_word_index(number)] |= get_bit(number);
  }

  [[nodiscard]] PacketNumber get_greatest() const { return greatest_; }

  /// Returns the state of the latest 64 packets. The most significant bit is get_greatest().
  [[nodiscard]] std::uint64_t get_latest_bitmap() const {
    const std::uint64_t offset = greatest_ % kWordBits;
    const std::uint64_t current = words_[get_word_index(greatest_)];
    const std::uint64_t previous = words_[get_word_index(greatest_ - kWordBits)];
    return current << (kWordBits - 1 - offset) | (previous >> offset) >> 1U;
  }

 private:
  static constexpr std::uint64_t kWordBits = 64;
  static constexpr std::uint64_t kWordCount = kWindowSize / kWordBits + 1;

  static std::size_t get_word_index(PacketNumber number) { return number / kWordBits % kWordCount; }
  static std::uint64_t get_bit(PacketNumber number) {
    return std::uint64_t{1} << number % kWordBits;
  }

  PacketNumber greatest_;
  std::array<std::uint64_t, kWordCount> words_{};
};

}  // namespace mpdgram::subflow
