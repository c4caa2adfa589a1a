#pragma once

#include <random>

#include "base/log_record.h"

namespace mpdgram::log {

/// Returns the record that opens connection `number` of robot `number`, which is at most 255.
inline ConnectionOpenedRecord make_opened_record(std::uint8_t number, std::string peer_name = {}) {
  return {.connection_id = ConnectionId{0xABCD'0000'0000'0000 + number},
          .epoch = 1'800'000'000'000,
          .robot_key = {{std::byte{number}}},
          .gateway_key = {{std::byte{0}, std::byte{1}}},
          .peer_name = std::move(peer_name)};
}

/// The records of one direction of a connection with independent losses.
class SyntheticFlow {
 public:
  SyntheticFlow(ConnectionId connection_id, double loss_ratio, std::uint32_t seed)
      : connection_id_(connection_id), is_lost_(loss_ratio), random_(seed) {}

  /// Adds the records of the next `count` datagrams to the batches of both ends.
  void add_datagrams(std::uint64_t count, LogBatch& sender, LogBatch& receiver) {
    const SequenceNumber end = next_sequence_ + count;
    sender.ranges.push_back(make_range(RangeKind::sent, end));
    const auto deliver_until = [&](SequenceNumber sequence) {
      if (sequence > next_sequence_) {
        receiver.ranges.push_back(make_range(RangeKind::delivered, sequence));
        sender.ranges.push_back(make_range(RangeKind::acknowledged, sequence));
        next_sequence_ = sequence;
      }
    };
    for (SequenceNumber sequence = next_sequence_; sequence < end; ++sequence) {
      if (is_lost_(random_)) {
        deliver_until(sequence);
        receiver.ranges.push_back(make_range(RangeKind::gap, sequence + 1));
        ++next_sequence_;
        ++lost_count_;
      }
    }
    deliver_until(end);
  }

  [[nodiscard]] std::uint64_t get_lost_count() const { return lost_count_; }

 private:
  [[nodiscard]] RangeRecord make_range(RangeKind kind, SequenceNumber end) const {
    return {.connection_id = connection_id_,
            .kind = kind,
            .first_sequence = next_sequence_,
            .first_send_id = kind == RangeKind::sent ? std::uint64_t{next_sequence_} : 0,
            .count = end - next_sequence_};
  }

  ConnectionId connection_id_;
  std::bernoulli_distribution is_lost_;
  std::mt19937_64 random_;
  SequenceNumber next_sequence_ = 0;
  std::uint64_t lost_count_ = 0;
};

}  // namespace mpdgram::log
