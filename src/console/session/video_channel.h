#pragma once

#include "api/delivery.h"
#include "console/session/page_output.h"
#include "video/frame_stream.h"

namespace mpdgram::console {

/// Passes the decodable frames of one camera to a page. A frame's receipt settles all of its parts.
class VideoChannel final : private video::FrameStream {
 public:
  /// After this time without a picture, the page is told the cause every kStallNoticeInterval.
  static constexpr Duration kStallNoticeDelay = 2s;
  static constexpr Duration kStallNoticeInterval = 1s;

  struct Request {
    Bytes payload;
    SendOptions options;
  };

  /// `robot_name` and `output` must outlive the channel.
  VideoChannel(TimePoint now, std::string_view robot_name, ChannelId channel, bool conceals,
               PageOutput& output);

  // See PageOutput::admit_item for `yields`.
  void handle_delivery(TimePoint now, const api::Delivery& delivery, bool yields);
  /// Must be called at get_next_timeout, and several times per second.
  void handle_timeout(TimePoint now, bool yields);
  /// Must be called several times per second while the robot is observed or driven.
  void report_stall(TimePoint now, bool is_robot_reachable);
  /// Returns a keyframe request for the robot.
  [[nodiscard]] std::optional<Request> take_request() { return std::exchange(request_, {}); }

  using FrameStream::get_next_timeout;
  using FrameStream::record_cause;
  using FrameStream::reset_stream;

 private:
  [[nodiscard]] TimePoint get_time() const override { return now_; }
  void send_request(Payload payload, const SendOptions& options) override;
  [[nodiscard]] bool accept_caps(std::string_view caps) override;

  void update_time(TimePoint now);
  /// Writes the pending frame if it can, and drops its datagrams otherwise.
  void finish_frame(bool yields);
  void write_frame(const std::optional<video::DecodableFrame>& frame, bool yields);
  void write_stall(const char* cause, TimePoint deadline, std::vector<api::Receipt> receipts);

  TimePoint now_;
  std::string_view robot_name_;
  ChannelId channel_id_;
  PageOutput& output_;
  std::uint64_t pending_frame_number_ = 0;
  std::vector<api::Receipt> pending_receipts_;  ///< Of that frame's datagrams so far.
  TimePoint pending_deadline_;
  std::shared_ptr<bool> is_decodable_ = std::make_shared<bool>(true);  ///< See OutputItem.
  std::optional<Request> request_;
  TimePoint stall_notice_time_;               ///< When the next one is due.
  TimePoint congestion_time_ = kDistantPast;  ///< When the hop last had no room for a frame.
};

}  // namespace mpdgram::console
