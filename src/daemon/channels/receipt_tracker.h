#pragma once

#include <absl/container/btree_map.h>

#include "daemon/channels/channel_header.h"
#include "daemon/channels/consumer_monitor.h"
#include "daemon/channels/receipt_port.h"

namespace mpdgram::daemon {

/// The datagrams of one flow that wait for the application's receipts.
///
/// A datagram is delivered if its receipt arrives by its deadline, which proves a read in time
/// without trusting the application's clock. It is a gap if the application reports it as expired,
/// and otherwise unknown.
class ReceiptTracker {
 public:
  /// After the deadline, a paused application has this long to report a datagram as expired. The
  /// outcomes of the connection's later datagrams wait as long.
  static constexpr Duration kReportTimeout = 1250ms;

  using NoticeHandler = std::function<void(const Notice&)>;

  /// `add_notice` is empty without a header. The other arguments must outlive the tracker.
  ReceiptTracker(ReceiptPort& port, ConsumerMonitor& monitor, ChannelCounters& counters,
                 NoticeHandler add_notice)
      : port_(port), monitor_(monitor), counters_(counters), add_notice_(std::move(add_notice)) {}
  ReceiptTracker(const ReceiptTracker&) = delete;
  ReceiptTracker& operator=(const ReceiptTracker&) = delete;
  ~ReceiptTracker();

  /// Returns the header of `delivery`, which has `batch_index` in the next send call.
  [[nodiscard]] receipts::Header make_header(TimePoint now, const Delivery& delivery,
                                             std::size_t batch_index);
  /// Follows that call if it may have sent any of `deliveries`.
  void add_datagrams(TimePoint now, std::span<const Delivery> deliveries,
                     std::string_view peer_name);
  void handle_receipt(TimePoint arrival_time, receipts::ReceiptType type, std::uint32_t index,
                      std::uint32_t nonce);
  /// Every receipt that had arrived by `now` must have been handled. Returns true if any datagram
  /// has timed out.
  bool handle_timeouts(TimePoint now);
  /// Offers a conditional gap for each datagram that the application may still discard, until
  /// `send_notice` returns false. A report of an accepted one then causes no further notice.
  void offer_conditional_gaps(
      absl::FunctionRef<bool(const Notice&, const receipts::Token&)> send_notice);
  [[nodiscard]] bool is_empty() const { return pending_.empty(); }

 private:
  /// What a gap notice states. The channel's peer may have changed by then.
  struct Position {
    std::shared_ptr<const std::string> peer_name;  ///< Null if no notice is needed.
    Epoch epoch = 0;
    SequenceNumber sequence = 0;
  };

  struct PendingDatagram {
    Receipt receipt;
    TimePoint send_time;
    TimePoint deadline;
    Position position;
    std::size_t payload_size = 0;
    std::uint32_t nonce = 0;
    bool is_settled = false;
    TimePoint answer_time;  ///< Of the first receipt for it or a later datagram.
  };

  void report_gap(const Position& position);
  void settle_unconfirmed(PendingDatagram& datagram);
  /// Updates the flow's share for the first `count` of `pending_`, which have left the socket.
  void release_share(TimePoint now, std::size_t count, bool is_missed);
  /// Counts the datagrams that a receipt has passed and whose own has not followed.
  void count_losses(TimePoint now);
  void remove_settled_datagrams();

  ReceiptPort& port_;
  ConsumerMonitor& monitor_;
  ChannelCounters& counters_;
  NoticeHandler add_notice_;
  std::shared_ptr<const std::string> peer_name_;  ///< Of the latest datagram.
  std::uint32_t id_ = port_.add_tracker(*this);
  std::array<std::uint32_t, io::kMaxSegmentCount> nonces_{};  ///< Of the next send call.
  RingQueue<PendingDatagram> pending_;
  std::uint32_t first_index_ = 0;  ///< Of `pending_`. It wraps around.
  // The numbers of leading `pending_` that a receipt has reached or passed, that count_losses has
  // examined, and whose deadline has passed.
  std::size_t answered_count_ = 0;
  std::size_t examined_count_ = 0;
  std::size_t expired_count_ = 0;
  /// The positions, by index and nonce, of the first datagrams that have timed out in the
  /// application's latest pause, and of those that later receipts have passed since. A report still
  /// causes a gap notice.
  absl::btree_map<std::pair<std::uint32_t, std::uint32_t>, Position> timed_out_;
  /// From a later datagram's receipt until one counts as lost. It grows only with the application's
  /// reordering, because a window that reacts late oscillates.
  Duration loss_timeout_ = 1ms;
  std::size_t lost_count_ = 0;           ///< Of the latest consecutive examined datagrams.
  bool has_resumed_ = false;             ///< Since the latest of them.
  Duration min_wait_ = Duration::max();  ///< Approximates the round trip to the application.
  TimePoint lag_start_time_ = kNever;    ///< The first of the latest consecutive slow receipts.
  bool has_missed_ = false;              ///< Since `lag_start_time_`.
};

}  // namespace mpdgram::daemon
