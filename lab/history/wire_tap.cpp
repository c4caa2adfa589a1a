#include "lab/history/wire_tap.h"

#include "core/wire/multipath_options.h"
#include "core/wire/packet.h"

namespace mpdgram::lab {

void WireTap::observe_packet(std::uint32_t robot, ProcessRole sender_role,
                             std::span<const std::byte> packet) {
  const std::optional<wire::PacketView> view = wire::parse_packet(packet);
  const auto sequence = view ? wire::find_datagram_sequence(*view) : std::nullopt;
  if (!sequence) {
    return;
  }
  TransmissionRecord& range = open_ranges_[{robot, sender_role}];
  if (range.count > 0 && range.connection_id == view->header.connection_id &&
      range.first_sequence + range.count == *sequence) {
    ++range.count;
    return;
  }
  if (range.count > 0) {
    recorder_.append_record({{}, robot, range});
  }
  range = {sender_role, view->header.connection_id, *sequence, 1};
}

void WireTap::flush_ranges() {
  for (const auto& [sender, range] : open_ranges_) {
    recorder_.append_record({{}, sender.first, range});
  }
  open_ranges_.clear();
}

}  // namespace mpdgram::lab
