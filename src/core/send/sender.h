#pragma once

#include "core/send/admission.h"
#include "core/send/outcome_tracker.h"
#include "core/send/send_queue.h"

namespace mpdgram::transfer {

/// A datagram that has left the queue.
struct Transmission {
  PathSlot slot = 0;
  Priority priority = Priority::normal;
  SequenceNumber sequence = 0;
  PeerTime deadline;
  wire::DatagramOption option;
  Payload payload;  ///< Valid until the next transmission.
};

/// Admits a connection's outgoing datagrams, and assigns each a path and a sequence number at the
/// moment of its transmission.
class Sender {
 public:
  Sender(ConnectionContext& context, const Paths& paths, OutcomeTracker& outcomes);

  [[nodiscard]] std::optional<RefusalReason> send_batch(TimePoint now, SendId first_send_id,
                                                        Batch batch, const SendOptions& options);
  [[nodiscard]] std::optional<Transmission> poll_datagram(TimePoint now);
  /// Emits Writable if the application waits for it and the windows have room.
  void update_writability(TimePoint now);
  void refuse_queued(RefusalReason reason);

  [[nodiscard]] TimePoint get_next_timeout() const {
    return queue_.empty() ? kNever : queue_.front().queue_deadline;
  }
  [[nodiscard]] bool has_queued_datagrams() const { return !queue_.empty(); }
  /// Returns true if the application sends often enough to justify frequent feedback and probes.
  [[nodiscard]] bool is_active(TimePoint now) const { return now < active_until_; }
  [[nodiscard]] PeerTime get_latest_deadline() const { return latest_deadline_; }
  [[nodiscard]] SendRate get_send_rate(TimePoint now) const;
  [[nodiscard]] PathStatus get_path_status(TimePoint now, const Path& path) const;

 private:
  /// Returns why the queue cannot take `bytes` more, of which `window_share` must fit the windows.
  [[nodiscard]] std::optional<RefusalReason> check_admission(TimePoint now,
                                                             const scheduler::Demand& demand,
                                                             double bytes,
                                                             double window_share) const;
  [[nodiscard]] bool should_split() const;
  Transmission transmit_next(TimePoint now, PathSlot slot, std::size_t path_count);
  [[nodiscard]] wire::FeedbackRequest make_feedback_request(TimePoint now,
                                                            std::size_t path_count) const;

  ConnectionContext& context_;
  const Paths& paths_;
  OutcomeTracker& outcomes_;
  std::unique_ptr<scheduler::Scheduler> scheduler_;
  TimePoint active_until_ = kDistantPast;
  SendQueue queue_;
  PayloadPool::Handle transmitted_payload_;
  std::array<PathSlot, wire::kPredecessorCount> predecessor_slots_{};
  PeerTime latest_deadline_ = kDistantPast;
  estimation::RateMeter offered_rate_{500ms};  ///< Datagrams per second.
  TimePoint blocked_time_ = kDistantPast;
  /// The latest demand that got would_block, until Writable is emitted.
  std::optional<scheduler::Demand> blocked_demand_;
};

}  // namespace mpdgram::transfer
