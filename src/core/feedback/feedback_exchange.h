#pragma once

#include <optional>

#include "core/receive/receiver.h"
#include "core/send/sender.h"

namespace mpdgram::transfer {

/// Collects the content of this end's feedback packets from the parts of a Transfer, and
/// distributes the content of the peer's to them. FeedbackTimer and Prober decide when one is sent.
class FeedbackExchange {
 public:
  /// All arguments must outlive this object.
  FeedbackExchange(ConnectionContext& context, const Paths& paths, OutcomeTracker& outcomes,
                   DeliveryLedger& ledger, Receiver& receiver, Sender& sender)
      : context_(context),
        paths_(paths),
        outcomes_(outcomes),
        ledger_(ledger),
        receiver_(receiver),
        sender_(sender) {}

  /// Applies a feedback packet that the peer sent on `path` at `send_time`.
  void handle_feedback(TimePoint now, Path& path, PacketNumber acknowledgement_number,
                       PeerTime send_time, const wire::TransferOptions& options);
  /// Sets all `options` of a feedback packet on `path`, except for `timing`.
  void fill_feedback(TimePoint now, const Path& path, wire::TransferOptions& options);

 private:
  void sample_peer_clock(TimePoint now, const Path& path, PeerTime send_time,
                         std::optional<Duration> latest_wall_time);
  void handle_path_reports(TimePoint now, Path& arrival_path, PacketNumber acknowledgement_number,
                           PeerTime send_time, const wire::TransferOptions& options);
  void handle_connection_reports(TimePoint now, Path& path, const wire::TransferOptions& options);

  ConnectionContext& context_;
  const Paths& paths_;
  OutcomeTracker& outcomes_;
  DeliveryLedger& ledger_;
  Receiver& receiver_;
  Sender& sender_;
  bool has_unacknowledged_report_ = false;
};

}  // namespace mpdgram::transfer
