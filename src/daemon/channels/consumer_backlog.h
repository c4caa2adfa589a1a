#pragma once

#include <atomic>
#include <cstdint>
#include <map>
#include <memory>
#include <mutex>

#include <absl/container/flat_hash_map.h>

#include "base/duration_math.h"
#include "base/ring_queue.h"
#include "daemon/channels/background_lister.h"
#include "daemon/channels/reading_budget.h"
#include "daemon/channels/stall_timeout.h"
#include "mpdgram/address.h"

namespace mpdgram::daemon {

/// Hosts limit their ICMP errors to one per second, and a failed ARP resolution takes 3 s.
inline constexpr Duration kIcmpErrorValidity = 4s;

/// The unread datagrams of all workers in one application socket. Offsets count the bytes of
/// kernel memory that have passed through its receive queue.
struct ConsumerBacklog {
  /// What was queued at `time` has been read once `read_offset` reaches `end_offset`.
  struct Entry {
    TimePoint time;
    std::uint64_t end_offset = 0;
  };

  // The sums over all instances of ConsumerShare.
  std::atomic<std::size_t> flow_count = 0;
  std::atomic<std::size_t> unread_flow_count = 0;
  std::atomic<std::size_t> unread_size = 0;
  // Upper bounds on the memory of the sends that have begun, and of those that have ended.
  std::atomic<std::uint64_t> reserved_charge = 0;
  std::atomic<std::uint64_t> released_charge = 0;

  std::atomic<std::uint64_t> sample_count = 0;  ///< Of all workers. Increases under `mutex`.
  std::mutex mutex;                             ///< Guards the following members.
  std::uint64_t read_offset = 0;
  std::uint64_t write_offset = 0;
  RingQueue<Entry> entries;
  TimePoint sample_time = kDistantPast;
  TimePoint read_time = kDistantPast;  ///< When `read_offset` last grew.
  bool has_caught_up = true;           ///< Whether that read left only fresh datagrams.
  TimePoint lag_start_time;        ///< The first of the consecutive reads that did not catch up.
  std::size_t remaining_size = 0;  ///< Of the queue after the latest read.
  bool is_growing = false;         ///< Whether that is a backlog which the previous read had too.
  StallTimeoutEstimator stall_timeout;
};

/// Gives all workers the same ConsumerBacklog for a socket, the same BackgroundLister and
/// ReadingBudget, and the ICMP errors that any of them got. Thread-safe.
class BacklogRegistry {
 public:
  [[nodiscard]] std::shared_ptr<ConsumerBacklog> find_or_create_backlog(std::uint64_t cookie);
  /// Returns when the application of the socket `cookie` last read, if that left no backlog.
  [[nodiscard]] TimePoint get_catch_up_time(std::uint64_t cookie);
  void add_error(TimePoint now, const SocketAddress& destination);
  /// Returns the time of the latest error of `destination`, if that was recent.
  [[nodiscard]] TimePoint get_error_time(const SocketAddress& destination);
  [[nodiscard]] std::shared_ptr<BackgroundLister> get_lister() const { return lister_; }
  [[nodiscard]] std::shared_ptr<ReadingBudget> get_reading_budget() const { return budget_; }

 private:
  std::shared_ptr<BackgroundLister> lister_ = std::make_shared<BackgroundLister>();
  std::shared_ptr<ReadingBudget> budget_ = std::make_shared<ReadingBudget>();
  std::mutex mutex_;
  absl::flat_hash_map<std::uint64_t, std::weak_ptr<ConsumerBacklog>> backlogs_;
  std::map<SocketAddress, TimePoint> error_times_;
};

}  // namespace mpdgram::daemon
