#pragma once

#include <memory>

#include <absl/container/flat_hash_map.h>
#include <boost/heap/d_ary_heap.hpp>
#include <boost/intrusive/list.hpp>

#include "core/endpoint/peer_load.h"
#include "core/endpoint/session.h"

namespace mpdgram::endpoint {

/// The sessions of one endpoint, and the order in which they are served. A packet costs O(1) and a
/// timer O(log n), without allocation. Transmission and delivery are round-robin, one packet or
/// datagram per turn, so that a busy session cannot delay the others.
class SessionTable {
 public:
  /// The datagrams per turn of take_datagram, whose caller forwards a turn in one system call.
  static constexpr std::size_t kForwardingTurnSize = 16;

  SessionTable(SessionContext& context, RandomSource& random)
      : context_(context), random_(random) {}

  /// Adds a session, which must have a new identifier. Call commit_session or discard_session next.
  [[nodiscard]] Session& create_session(TimePoint now, const SessionSetup& setup);
  void commit_session(TimePoint now, const SessionSetup& setup);
  /// Removes the session without an event or a log record.
  void discard_session(ConnectionId id);

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] bool contains(ConnectionId id) const { return entries_.contains(id); }
  /// Returns the number of sessions that have not finished.
  [[nodiscard]] std::size_t get_live_count() const { return live_entries_.size(); }
  /// Returns null if the session does not exist or has finished.
  [[nodiscard]] const Session* find_session(ConnectionId id) const;

  /// Calls `operation` on the session `id` and schedules its output. Returns false, without a call,
  /// if find_session would return null.
  template <typename Operation>
  bool modify_session(TimePoint now, ConnectionId id, Operation operation) {
    Entry* entry = find_live_entry(id);
    if (entry != nullptr) {
      operation(entry->session);
      schedule_entry(now, *entry);
    }
    return entry != nullptr;
  }

  /// Like modify_session, for each session that has not finished, oldest first.
  template <typename Operation>
  void modify_sessions(TimePoint now, Operation operation) {
    for (auto iterator = live_entries_.begin(); iterator != live_entries_.end();) {
      Entry& entry = *iterator++;
      operation(entry.session);
      schedule_entry(now, entry);
    }
  }

  /// Calls `operation(Session&, PeerLoad&)` for each session that has not finished. It must cause
  /// no output.
  template <typename Operation>
  void visit_loads(Operation operation) {
    for (Entry& entry : live_entries_) {
      operation(entry.session, entry.load);
    }
  }

  void abort_session(TimePoint now, ConnectionId id, ResetReason reason);

  /// Returns the session with the packet's connection identifier, or null if there is none.
  [[nodiscard]] const Session* handle_packet(TimePoint now, const ReceivedPacket& packet,
                                             const wire::PacketView& view);
  /// Returns false for the packets of driven robots, for datagrams of high priority, and for a
  /// session's packets without a datagram. It reads only the header, which is not yet
  /// authenticated.
  [[nodiscard]] bool is_drop_eligible(std::span<const std::byte> packet) const;
  /// Prefetches the session of `header`, and what the session of the previous call points to.
  void prefetch_state(const wire::PacketHeader& header);
  void handle_timeout(TimePoint now);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer);
  [[nodiscard]] std::optional<Datagram> receive(TimePoint now);
  [[nodiscard]] std::optional<TakenDatagram> take_datagram(TimePoint now);
  /// Returns true if this completed the log records of a finished session.
  [[nodiscard]] bool settle_datagram(const DeliveryId& id, Disposition disposition);
  [[nodiscard]] bool is_readable() const { return !receive_queue_.empty(); }
  [[nodiscard]] TimePoint get_next_timeout() const;

  void collect_log_records(LogBatch& batch);
  void collect_statistics(TimePoint now, Statistics& statistics) const;

 private:
  struct Entry;
  struct Timer {
    TimePoint expiry_time = kNever;
    Entry* entry = nullptr;
    /// The greatest element is at the top of the heap.
    bool operator<(const Timer& other) const { return expiry_time > other.expiry_time; }
  };
  using TimerHeap =
      boost::heap::d_ary_heap<Timer, boost::heap::arity<4>, boost::heap::mutable_<true>>;
  using Hook = boost::intrusive::list_member_hook<>;

  struct Entry {
    Entry(TimePoint now, const SessionSetup& setup, SessionContext& context, RandomSource& random)
        : session(now, setup, context, random) {}
    Hook live_hook;
    Hook transmit_hook;
    Hook receive_hook;
    TimerHeap::handle_type timer;
    PeerLoad load;
    Session session;
  };
  template <Hook Entry::*Member>
  using EntryList =
      boost::intrusive::list<Entry, boost::intrusive::member_hook<Entry, Hook, Member>>;

  [[nodiscard]] Entry* find_live_entry(ConnectionId id) const;
  /// Returns the first datagram that `read` gets from the readable sessions, in turns of at most
  /// `turn_size` datagrams.
  template <typename Read>
  std::invoke_result_t<Read, Session&> read_next_session(TimePoint now, std::size_t turn_size,
                                                         Read read);
  /// Queues `entry` for the outputs that an input may have caused. Its timer is set only when it
  /// leaves the transmit queue, which is once for a whole group of inputs.
  void schedule_entry(TimePoint now, Entry& entry);
  void set_timer(Entry& entry, TimePoint expiry_time);

  SessionContext& context_;
  RandomSource& random_;
  absl::flat_hash_map<ConnectionId, std::unique_ptr<Entry>> entries_;
  EntryList<&Entry::live_hook> live_entries_;
  EntryList<&Entry::transmit_hook> transmit_queue_;
  EntryList<&Entry::receive_hook> receive_queue_;
  std::size_t turn_datagram_count_ = 0;  ///< Of the first session in `receive_queue_`.
  TimerHeap timers_;
  TimePoint latest_input_time_;
  wire::PacketHeader prefetched_header_;
};

}  // namespace mpdgram::endpoint
