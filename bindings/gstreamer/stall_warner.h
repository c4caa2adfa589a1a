#pragma once

#include <bitset>
#include <optional>

#include "bindings/gstreamer/channel_client.h"
#include "bindings/gstreamer/video_types.h"

namespace mpdgram::gstreamer {

/// Decides on the warnings of an element: one for each cause of a stall.
class StallWarner {
 public:
  /// Returns the text of a warning if `cause` is new in this stall.
  [[nodiscard]] std::optional<std::string> poll_warning(StallCause cause, const Client& client,
                                                        const ChannelSettings& settings) {
    const auto index = static_cast<std::size_t>(cause);
    if (warned_causes_.test(index)) {
      return std::nullopt;
    }
    warned_causes_.set(index);
    return "No picture on channel " + std::to_string(settings.channel) + ". " +
           (cause == StallCause::not_connected ? describe_missing_connection(client, settings)
                                               : describe_stall(cause));
  }
  void end_stall() { warned_causes_.reset(); }

 private:
  std::bitset<kStallCauseCount> warned_causes_;
};

}  // namespace mpdgram::gstreamer
