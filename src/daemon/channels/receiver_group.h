#pragma once

#include <span>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/duration_math.h"
#include "daemon/channels/consumer_backlog.h"
#include "daemon/channels/proof.h"
#include "daemon/channels/socket_inspector.h"

namespace mpdgram::daemon {

/// All sockets that may receive the datagrams for one address. A lookup does not prove which of
/// them got a datagram: they come and go, and a program may steer an SO_REUSEPORT group.
class ReceiverGroup {
 public:
  /// `sockets` were listed at or after `now`, and before any send that follows `now` + `duration`.
  void update_members(TimePoint now, std::span<const ListedSocket> sockets, Duration duration = {});
  /// The socket `cookie` was bound to the address, and has closed before `now`.
  void handle_closure(TimePoint now, std::uint64_t cookie);
  /// A lookup between the two times has found the queue of the socket `cookie` empty.
  void handle_empty_queue(TimePoint start_time, TimePoint end_time, std::uint64_t cookie);
  /// Proves that no socket other than `cookie` holds or has lost a datagram from `source`, which
  /// arrived within `arrival_delay`.
  [[nodiscard]] Proof prove_others_drained(std::uint64_t cookie, const SocketAddress& source,
                                           TimePoint send_time, Duration arrival_delay = {}) const;

  /// Returns the sorted cookies of the members for `source` that have left a datagram unread for
  /// `timeout` and for their own stall timeout, or none if all have.
  [[nodiscard]] std::vector<std::uint64_t> list_stalled_members(const SocketAddress& source,
                                                                Duration timeout) const;
  /// Returns the longest stall timeout of the members for `source`.
  [[nodiscard]] Duration get_stall_timeout(const SocketAddress& source) const;
  /// Returns true if a member reads at intervals, and each one's latest read drained its queue.
  [[nodiscard]] bool drains_at_intervals() const { return drains_at_intervals_; }

  [[nodiscard]] bool has_member(std::uint64_t cookie) const { return members_.contains(cookie); }
  /// Returns true if the latest listing showed the socket of `sample` with that size of its queue.
  [[nodiscard]] bool has_queue_size(const SocketSample& sample) const {
    const auto entry = members_.find(sample.cookie);
    return entry != members_.end() && entry->second.socket.sample.queue_size == sample.queue_size;
  }
  /// Returns true if more than one socket accepts datagrams from `source`.
  [[nodiscard]] bool has_several_members(const SocketAddress& source) const {
    return index_.count({}) + index_.count(source) > 1;
  }
  /// Returns false if a listing after `send_time` shows that no member has ever had a datagram.
  [[nodiscard]] bool may_have_received(TimePoint send_time) const {
    return may_have_received_ || update_time_ <= send_time;
  }
  /// Returns when a new member was last found.
  [[nodiscard]] TimePoint get_join_time() const { return join_time_; }
  /// Returns when a socket that no listing had shown was last found closed.
  [[nodiscard]] TimePoint get_closure_time() const { return closure_time_; }

 private:
  struct Member {
    void update_queue(TimePoint now, TimePoint end_time, const ListedSocket& listed);
    /// The listing at `now` shows a read, for which a datagram had waited at least `wait`.
    void add_read(TimePoint now, Duration wait, bool is_drained);

    ListedSocket socket;
    std::uint64_t read_offset = 0;  ///< The sum of the decreases of its queue.
    RingQueue<ConsumerBacklog::Entry> entries;
    TimePoint drain_time = kDistantPast;  ///< What it had queued at this time has been read.
    TimePoint wait_time = kNever;         ///< When its oldest unread datagram was first listed.
    /// Listings rarely show the reads of a prompt member, so its timeout starts at the minimum.
    StallTimeoutEstimator stall_timeout{kMinStallTimeout};
    TimePoint read_time = kDistantPast;
    bool has_caught_up = true;        ///< Whether that read drained the queue.
    bool reads_at_intervals = false;  ///< One long wait suffices, unlike for `stall_timeout`.
    // Of the latest handle_empty_queue.
    TimePoint empty_start_time = kDistantPast;
    TimePoint empty_end_time = kDistantPast;
    // Each of these is the time of the latest update that showed the state.
    TimePoint listed_time = kDistantPast;
    TimePoint change_time = kDistantPast;  ///< The size of its queue had changed.
    TimePoint loss_time = kDistantPast;    ///< It had dropped a datagram, or was closed.
    bool is_closed = false;                ///< By handle_closure.
  };

  [[nodiscard]] Proof prove_drained(const Member& member, TimePoint send_time,
                                    TimePoint arrival_time) const;

  absl::flat_hash_map<std::uint64_t, Member> members_;  ///< By cookie, with the recently closed.
  /// The cookies by the address to which the socket is connected, which may be unspecified.
  absl::btree_multimap<SocketAddress, std::uint64_t> index_;
  TimePoint update_time_ = kDistantPast;
  TimePoint join_time_ = kDistantPast;
  TimePoint closure_time_ = kDistantPast;
  bool may_have_received_ = false;
  bool drains_at_intervals_ = false;
};

}  // namespace mpdgram::daemon
