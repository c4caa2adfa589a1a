#include "bindings/gstreamer/frame_receiver.h"

#include <algorithm>

#include "bindings/gstreamer/slice_concealment.h"
#include "bindings/gstreamer/stream_caps.h"

namespace mpdgram::gstreamer {

FrameReceiver::FrameReceiver(Client& client, ReceiverSettings settings)
    : FrameStream(settings.channel, settings.conceals ? conceal_frame : nullptr),
      client_(client),
      settings_(std::move(settings)) {}

std::optional<ReceivedFrame> FrameReceiver::receive_frame() {
  client_.process();
  if (lacks_robot_name(client_, settings_)) {
    return std::nullopt;
  }
  poll_events();
  while (true) {
    const auto datagram = has_last_part() ? std::nullopt : client_.receive();
    if (!datagram && client_.get_time() < get_next_timeout()) {
      break;
    }
    if (datagram && driven_robot_ && datagram->peer != driven_robot_) {
      continue;
    }
    if (const auto frame = datagram ? handle_datagram(*datagram) : finish_assembly()) {
      return ReceivedFrame{*frame, std::move(new_caps_)};
    }
  }
  poll_events();
  return std::nullopt;
}

void FrameReceiver::poll_events() {
  // A Gap may be in another channel, whereas the frame numbers show exactly what is missing.
  while (const auto event = client_.poll_event()) {
    if (std::holds_alternative<Gap>(event->detail)) {
      record_cause(StallCause::datagrams_lost);
    } else if (const auto* change = std::get_if<LeaseChange>(&event->detail)) {
      is_leased_to_other_ = client_.is_gateway_client() && !change->operator_name.empty();
    } else if (const auto* access = std::get_if<AccessChange>(&event->detail);
               access != nullptr && settings_.robot_name.empty()) {
      const PeerId robot =
          access->lease == AccessState::active ? event->peer : driven_robot_.value_or(kDefaultPeer);
      if (std::exchange(driven_robot_, robot).value_or(robot) != robot) {
        discard_parts();
        reset_stream();
      }
    }
  }
}

StallCause FrameReceiver::find_stall_cause() const {
  const Statistics statistics = client_.get_statistics();
  if (statistics.connections.empty()) {
    return StallCause::not_connected;
  }
  if (std::ranges::none_of(statistics.connections, &ConnectionStatistics::is_reachable)) {
    return StallCause::no_usable_path;
  }
  return find_recent_cause();
}

void FrameReceiver::send_request(Payload payload, const SendOptions& options) {
  (void)client_.send(*find_channel_peer(client_, settings_), payload, options);
}

bool FrameReceiver::accept_caps(std::string_view caps) {
  new_caps_ = parse_untrusted_caps(caps);
  return new_caps_ != nullptr;
}

}  // namespace mpdgram::gstreamer
