#pragma once

#include <algorithm>
#include <optional>

#include "base/random_source.h"
#include "core/subflow/feature_negotiation.h"
#include "core/subflow/receive_history.h"
#include "core/wire/packet.h"
#include "core/wire/truncated_number.h"

namespace mpdgram::subflow {

/// The result is below 2^47, so that no handshake wraps and both ends unwrap to equal numbers.
[[nodiscard]] inline PacketNumber draw_initial_sequence_number(RandomSource& random) {
  return random.draw_integer() & (wire::kSequenceMask >> 1U);
}

/// The type and the unwrapped numbers of a received packet.
struct NumberedPacket {
  wire::PacketType type = wire::PacketType::data;
  PacketNumber number = 0;
  PacketNumber acknowledgement_number = 0;  ///< If `type` has one.
};

/// The sequence number variables and validity windows of a subflow (RFC 4340 section 7.5).
class SequenceState {
 public:
  /// The packets from `initial_sent` (ISS) up to but excluding `next_number` were already sent.
  SequenceState(PacketNumber initial_sent, PacketNumber next_number)
      : initial_sent_(initial_sent),
        next_number_(next_number),
        greatest_acknowledged_(initial_sent) {}

  /// Sets ISR and GSR to the sequence number of the peer's Request or Response.
  void start_receiving(PacketNumber number) {
    initial_received_ = number;
    history_ = ReceiveHistory{number};
  }

  PacketNumber allocate_number() { return next_number_++; }
  [[nodiscard]] PacketNumber get_next_number() const { return next_number_; }
  /// Before start_receiving, the history holds only the number 0.
  [[nodiscard]] const ReceiveHistory& get_history() const { return history_; }

  [[nodiscard]] NumberedPacket unwrap_numbers(const wire::PacketHeader& header) const {
    constexpr auto kExpand = wire::expand_number<wire::kSequenceBits>;
    return {header.type,
            initial_received_ ? kExpand(header.sequence_number, history_.get_greatest())
                              : header.sequence_number,
            kExpand(header.acknowledgement_number, next_number_)};
  }

  /// Returns true if `number` was received, or is too old to tell.
  [[nodiscard]] bool is_replayed(PacketNumber number) const {
    return initial_received_ && (number < *initial_received_ || !history_.is_new(number));
  }

  /// Returns true if the acknowledgement `number` is in AWL..AWH.
  [[nodiscard]] bool is_acknowledgement_valid(PacketNumber number) const {
    return number >= initial_sent_ && number < next_number_ &&
           next_number_ - number <= kSequenceWindow;
  }

  /// Applies the table of section 7.5.3. `peer_window` is the peer's Sequence Window.
  [[nodiscard]] bool is_sequence_valid(const NumberedPacket& packet,
                                       std::uint64_t peer_window) const {
    if (wire::has_acknowledgement(packet.type) &&
        !is_acknowledgement_valid(packet.acknowledgement_number)) {
      return false;
    }
    const PacketNumber greatest = history_.get_greatest();
    const bool meets_lower_bound = packet.number + peer_window / 4 > greatest;
    const bool meets_upper_bound = packet.number <= greatest + (3 * peer_window + 3) / 4;
    switch (packet.type) {
      case wire::PacketType::sync:
      case wire::PacketType::sync_ack:
        return meets_lower_bound;
      case wire::PacketType::close_request:
      case wire::PacketType::close:
      case wire::PacketType::reset:
        return packet.number > greatest && meets_upper_bound &&
               packet.acknowledgement_number >= greatest_acknowledged_;
      default:
        return meets_lower_bound && meets_upper_bound;
    }
  }

  /// Updates GSR and GAR from the sequence-valid `packet`.
  void record_packet(const NumberedPacket& packet) {
    history_.insert(packet.number);
    if (wire::has_acknowledgement(packet.type) && packet.type != wire::PacketType::sync) {
      greatest_acknowledged_ = std::max(greatest_acknowledged_, packet.acknowledgement_number);
    }
  }

 private:
  PacketNumber initial_sent_;
  PacketNumber next_number_;
  PacketNumber greatest_acknowledged_;
  std::optional<PacketNumber> initial_received_;
  ReceiveHistory history_{0};
};

}  // namespace mpdgram::subflow
