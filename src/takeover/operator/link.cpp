#include "takeover/operator/link.h"

namespace mpdgram::takeover {

void Link::handle_event(const Event& event) {
  const bool was_reachable = is_reachable;
  if (std::holds_alternative<Connected>(event.detail)) {
    epoch = event.epoch;
    is_connected = is_reachable = true;
    rejection_reason = temporary_rejection_reason = std::nullopt;
  } else if (std::holds_alternative<Reset>(event.detail) && event.epoch == epoch) {
    is_connected = is_reachable = false;
  } else if (const auto* reachability = std::get_if<Reachability>(&event.detail);
             reachability != nullptr && event.epoch == epoch) {
    is_reachable = reachability->is_reachable;
  } else if (const auto* rejected = std::get_if<Rejected>(&event.detail)) {
    const bool is_temporary =
        rejected->reason == RejectionReason::full || rejected->reason == RejectionReason::draining;
    rejection_reason = is_temporary ? std::nullopt : std::optional{rejected->reason};
    temporary_rejection_reason = is_temporary ? std::optional{rejected->reason} : std::nullopt;
    rejection_time = station.get_time();
  }
  if (is_reachable != was_reachable) {
    reachability_time = station.get_time();
  }
}

void Link::send_message(const ControlMessage& message, const SendOptions& options) const {
  if (is_connected) {
    const EncodedMessage bytes = encode_control_message(message);
    (void)station.send_batch(id, std::array{Payload{bytes}}, options);
  }
}

}  // namespace mpdgram::takeover
