#pragma once

#include <random>
#include <vector>

#include "core/wire/transfer_options.h"

namespace mpdgram::wire {

inline std::vector<std::byte> encode_to_bytes(const TransferOptions& options) {
  // Larger than the limit, so that a test can observe an excess.
  std::vector<std::byte> bytes(2 * kMaxTransferOptionsSize);
  ByteWriter writer{bytes};
  encode_transfer_options(options, writer);
  bytes.resize(writer.get_size());
  return bytes;
}

/// Decodes complete options. Returns nothing if one of them is invalid.
inline std::optional<TransferOptions> decode_from_bytes(std::span<const std::byte> bytes) {
  TransferOptions options;
  while (!bytes.empty()) {
    const auto size = std::to_integer<std::size_t>(bytes[1]);
    if (!decode_transfer_option(std::to_integer<std::uint8_t>(bytes[0]), bytes.subspan(2, size - 2),
                                options)) {
      return std::nullopt;
    }
    bytes = bytes.subspan(size);
  }
  return options;
}

/// Draws options from all the values that the wire represents exactly, with frequent extremes.
class TransferOptionGenerator {
 public:
  explicit TransferOptionGenerator(std::uint64_t seed) : random_(seed) {}

  /// Returns a value of `bit_count` bits.
  template <typename Value = std::uint64_t>
  Value draw_bits(unsigned bit_count) {
    const std::uint64_t mask = ~std::uint64_t{0} >> (64 - bit_count);
    const std::array<std::uint64_t, 6> choices{0,         mask,     mask / 2, random_() % 16,
                                               random_(), random_()};
    return static_cast<Value>(choices[random_() % choices.size()] & mask);
  }

  bool draw_flag() { return random_() % 2 == 0; }

  DatagramOption draw_datagram() {
    DatagramOption datagram{.deadline = draw_bits<Timestamp>(32),
                            .lifetime = draw_bits<std::chrono::microseconds>(16) * 50,
                            .channel = draw_bits<ChannelId>(8),
                            .acknowledgement_delay = draw_bits<std::chrono::milliseconds>(8) % 251,
                            .priority = static_cast<Priority>(random_() % kPriorityCount),
                            .starts_batch = draw_flag(),
                            .ends_batch = draw_flag(),
                            .is_overloaded = draw_flag()};
    for (PathSlot& slot : datagram.predecessor_slots) {
      slot = draw_bits<PathSlot>(3);
    }
    if (draw_flag()) {
      datagram.fragment = draw_fragment();
    }
    return datagram;
  }

  Fragment draw_fragment() {
    const unsigned bit_count = draw_flag() ? 12 : 24;
    return {draw_bits<std::uint32_t>(bit_count), draw_bits<std::uint32_t>(bit_count), draw_bits(8),
            draw_bits<std::uint32_t>(draw_flag() ? 2 : 32)};
  }

  AckVector draw_ack_vector() {
    AckVector vector;
    for (auto run_count = draw_bits(4); run_count > 0; --run_count) {
      const std::uint64_t bit = draw_flag() ? 1 : 0;
      for (auto count = draw_bits(draw_flag() ? 2 : 7); count > 0 && vector.length < 64; --count) {
        vector.bitmap |= bit << (63U - vector.length++);
      }
    }
    return vector;
  }

  ArrivalAges draw_arrival_ages() {
    ArrivalAges ages(std::min(draw_bits<std::size_t>(6), kMaxArrivalAges));
    std::ranges::generate(ages, [this] { return draw_bits<ArrivalAgeTicks>(16); });
    return ages;
  }

  SenderProgress draw_progress() {
    return {draw_bits<std::uint32_t>(32), draw_bits<Timestamp>(32), draw_bits<std::uint32_t>(32)};
  }

  /// Returns the options of a feedback packet.
  TransferOptions draw_feedback() {
    TransferOptions options{
        .send_time = draw_bits<Timestamp>(32),
        .feedback = FeedbackOption{draw_flag(), draw_flag(), draw_arrival_ages()},
        .ack_vector = draw_ack_vector()};
    for (auto count = random_() % (kMaxOtherPathReports + 1); count > 0; --count) {
      options.other_paths.push_back({draw_bits<PathSlot>(3), draw_bits<std::uint16_t>(16),
                                     draw_ack_vector(), draw_arrival_ages()});
    }
    for (auto count = std::min(draw_bits<std::size_t>(7), kMaxDeliveryRuns); count > 0; --count) {
      options.delivery_report.first_sequence = draw_bits<std::uint32_t>(32);
      options.delivery_report.is_packed = draw_bits<unsigned>(1) != 0;
      options.delivery_report.entries.push_back(draw_bits<std::uint16_t>(16));
    }
    if (draw_flag()) {
      options.progress = draw_progress();
    }
    if (draw_flag()) {
      options.latest_wall_time = draw_bits<Duration>(64);
    }
    if (draw_flag()) {
      options.receive_limit = {draw_bits<std::uint32_t>(32), draw_bits<std::uint16_t>(16),
                               draw_bits<unsigned>(1) != 0};
    }
    options.shares_queue = draw_flag();
    return options;
  }

 private:
  std::mt19937_64 random_;
};

}  // namespace mpdgram::wire
