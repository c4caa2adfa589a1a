#pragma once

#include <map>
#include <memory>

#include "api/receipt.h"
#include "console/session/last_hop.h"
#include "console/session/messages.h"
#include "daemon/ports/channel_counters.h"

namespace mpdgram::console {

/// A record with datagrams of a robot.
struct OutputItem {
  ItemId id = 0;
  Bytes record;
  TimePoint deadline;
  std::vector<api::Receipt> receipts;
  std::optional<GapNotice> gap;  ///< Takes the item's position if that is dropped.
  /// Shared by the frames from one keyframe on. Once it is false, none of them can be decoded.
  std::shared_ptr<bool> is_decodable;
  bool is_reference = false;  ///< Dropping the item clears `is_decodable`.
};

/// Queues a page's records until its socket takes them, and settles their datagrams by the page's
/// receipts. An item that cannot be on time is dropped instead of queued.
class PageOutput {
 public:
  /// After its deadline, a datagram waits this long for its receipt, and then counts as unknown.
  static constexpr Duration kReceiptTimeout = 1s;
  static constexpr Duration kIdleMessageInterval = 100ms;
  /// Of the queued records that cannot be dropped. A page that exceeds it must be closed.
  static constexpr std::size_t kMaxRecordBytes = std::size_t{4} << 20U;

  /// `counters` must outlive the output.
  PageOutput(TimePoint start_time, daemon::ChannelCounters& counters)
      : start_time_(start_time), counters_(counters) {}
  PageOutput(const PageOutput&) = delete;
  PageOutput& operator=(const PageOutput&) = delete;
  ~PageOutput() { discard_all(); }

  /// Returns the index of `record` among all records and items.
  std::uint64_t push_record(const ConsoleRecord& record);
  /// Returns the header for an item with `size` bytes of payload, if the hop has room for it. An
  /// item that `yields` leaves the hop to that of a driven robot.
  [[nodiscard]] std::optional<ItemHeader> admit_item(TimePoint now, std::size_t size,
                                                     TimePoint capture_time, TimePoint deadline,
                                                     bool yields);
  void push_item(OutputItem item);
  /// Returns the next message, or an empty one. Call it only while the socket is writable.
  [[nodiscard]] Bytes poll_message(TimePoint now);

  /// Returns false if no message needs one.
  [[nodiscard]] bool handle_acknowledgement(TimePoint now, const Acknowledgement& acknowledgement);
  void handle_receipts(const Receipts& receipts);
  void expire_receipts(TimePoint now);
  /// For a connection that has ended.
  void discard_all();

  void count_drops(daemon::ChannelDropReason reason, std::size_t count) {
    counters_.count_drops(reason, count);
  }
  /// Returns the memory that the queued results of push_record use.
  [[nodiscard]] std::size_t get_record_bytes() const { return record_bytes_; }
  /// Returns an index below which the page has handled every record.
  [[nodiscard]] std::uint64_t get_handled_count() const { return handled_count_; }
  [[nodiscard]] const LastHop& get_hop() const { return hop_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

 private:
  struct SentItem {
    TimePoint deadline;
    std::vector<api::Receipt> receipts;
  };

  void append_item(TimePoint now, OutputItem item, Bytes& message);

  TimePoint start_time_;
  daemon::ChannelCounters& counters_;
  LastHop hop_;
  std::deque<OutputItem> queue_;
  std::size_t queued_bytes_ = 0;
  std::size_t record_bytes_ = 0;
  std::uint64_t written_count_ = 0;  ///< Of the records and items that have left `queue_`.
  /// For each unacknowledged message, the index of its first record. A page acknowledges a message
  /// before it handles that, so only the earlier ones are certain.
  std::deque<std::uint64_t> message_starts_;
  std::uint64_t handled_count_ = 0;
  std::map<ItemId, SentItem> sent_items_;
  ItemId next_id_ = 0;
  TimePoint message_time_ = kDistantPast;  ///< Of the latest one.
  std::optional<std::pair<double, SessionTime>> echo_;
};

}  // namespace mpdgram::console
