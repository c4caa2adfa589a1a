#pragma once

#include <optional>
#include <vector>

#include "daemon/control_message.h"

namespace mpdgram::daemon {

/// Restores one robot's stream at an operator, from what any number of gateways relay: increasing
/// (epoch, sequence number) order, with the gaps and resets of both legs.
class RelayReceiver {
 public:
  /// Returns the payload to deliver, which is valid until the next call. Returns nothing if
  /// `datagram` is out of order or only a part of one.
  [[nodiscard]] std::optional<Payload> handle_datagram(const RelayedDatagram& datagram);
  void handle_reset(const RelayedReset& reset);

  /// Returns the Connected, Gap and Reset events that precede the latest payload.
  [[nodiscard]] std::vector<Event> take_events();

 private:
  using Position = std::pair<Epoch, SequenceNumber>;

  [[nodiscard]] std::optional<Payload> reassemble_payload(const RelayedDatagram& datagram);

  Epoch epoch_ = 0;
  bool is_connected_ = false;
  SequenceNumber last_sequence_ = 0;
  std::optional<Position> fragment_position_;
  std::vector<std::byte> fragment_bytes_;
  std::vector<Event> events_;
};

}  // namespace mpdgram::daemon
