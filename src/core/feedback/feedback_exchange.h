#pragma once

#include <optional>

#include "core/receive/receiver.h"
#include "core/send/sender.h"

namespace mpdgram::feedback {

/// Collects the content of this end's feedback packets from the parts of a Transfer, and
/// distributes the content of the peer's to them. Transfer decides when one is sent.
class FeedbackExchange {
 public:
  /// All arguments must outlive this object.
  FeedbackExchange(path::ConnectionContext& context, const path::Paths& paths,
                   send::OutcomeTracker& outcomes, receive::DeliveryLedger& ledger,
                   receive::Receiver& receiver, send::Sender& sender)
      : context_(context),
        paths_(paths),
        outcomes_(outcomes),
        ledger_(ledger),
        receiver_(receiver),
        sender_(sender) {}

  /// Schedules the report of a datagram whose delay exceeds the recent minimum by `rise`.
  void handle_datagram(TimePoint now, path::Path& path, const wire::DatagramOption& option,
                       estimation::PeerTime send_time, Duration rise);
  /// Applies a feedback packet that the peer sent on `path` at `send_time`.
  void handle_feedback(TimePoint now, path::Path& path, PacketNumber acknowledgement_number,
                       estimation::PeerTime send_time, const wire::TransferOptions& options);
  /// Schedules a report if the next frame of a sparse, periodic sender is overdue. It reveals the
  /// loss of a frame that no other packet follows.
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return frame_timeout_; }
  /// Returns the earliest of the paths' acknowledgement timeouts after `start`, or kNever.
  [[nodiscard]] TimePoint find_first_timeout(TimePoint start) const;
  /// Returns when two consecutive reports have timed out, or an earlier time after `now` at which
  /// to ask again. One is no evidence of a loss, because a report is lost as often as a datagram.
  [[nodiscard]] TimePoint find_silence_time(TimePoint now) const;
  /// Sets all `options` of a feedback packet on `path`, except for `send_time`.
  void fill_feedback(TimePoint now, path::Path& path, bool is_probe,
                     wire::TransferOptions& options);
  void set_receive_limit(std::optional<wire::ReceiveLimit> limit) { receive_limit_ = limit; }
  [[nodiscard]] std::optional<std::uint32_t> get_receive_limit() const {
    return receive_limit_ ? std::optional{receive_limit_->rate} : std::nullopt;
  }
  /// Returns when feedback last acknowledged a packet for the first time.
  [[nodiscard]] TimePoint get_progress_time() const { return progress_time_; }
  [[nodiscard]] congestion::PathConditions make_conditions(TimePoint now,
                                                           const path::Path& path) const;

 private:
  [[nodiscard]] bool has_limit_changed() const;
  /// Takes the send time of a frame's first datagram, as a reading of the peer's clock.
  void predict_next_frame(TimePoint time);
  /// Returns when the second of two consecutive reports times out, or kNever.
  [[nodiscard]] TimePoint find_second_timeout() const;
  void request_report(TimePoint now, path::Path& path, Duration delay);
  void sample_peer_clock(TimePoint now, const path::Path& path, estimation::PeerTime send_time,
                         std::optional<Duration> latest_wall_time);
  void handle_path_reports(TimePoint now, const path::Path& arrival_path,
                           PacketNumber acknowledgement_number, estimation::PeerTime send_time,
                           const wire::TransferOptions& options);
  void fill_path_reports(TimePoint now, path::Path& path, wire::FeedbackOption& feedback,
                         wire::TransferOptions& options);
  void handle_connection_reports(TimePoint now, path::Path& path,
                                 const wire::TransferOptions& options);

  path::ConnectionContext& context_;
  const path::Paths& paths_;
  send::OutcomeTracker& outcomes_;
  receive::DeliveryLedger& ledger_;
  receive::Receiver& receiver_;
  send::Sender& sender_;
  /// Of the peer's frames. Both take readings of the peer's clock.
  send::FramePredictor frames_;
  TimePoint frame_end_ = kDistantPast;
  TimePoint frame_timeout_ = kNever;
  std::optional<wire::ReceiveLimit> receive_limit_;
  std::optional<std::uint32_t> reported_limit_;  ///< Its rate in the latest feedback.
  estimation::PeerTime latest_feedback_time_ = estimation::kDistantPeerPast;
  /// When feedback last acknowledged a newer packet, on any path.
  TimePoint progress_time_ = kDistantPast;
  bool has_unacknowledged_report_ = false;
};

}  // namespace mpdgram::feedback
