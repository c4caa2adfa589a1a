#pragma once

#include <functional>
#include <memory>
#include <vector>

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>
#include <boost/intrusive/list.hpp>

#include "base/robot_counters.h"
#include "core/endpoint/health_report_builder.h"
#include "core/endpoint/incident_detector.h"
#include "core/endpoint/load_monitor.h"
#include "core/endpoint/peer_load.h"
#include "core/endpoint/session.h"
#include "core/endpoint/timer_heap.h"

namespace mpdgram::endpoint {

/// The sessions of one endpoint, and the order in which they are served. A packet costs O(1) and a
/// timer O(log n), without allocation. Transmission and delivery are round-robin, one packet or
/// datagram per turn, so that a busy session cannot delay the others. Work on all sessions is done
/// in slices, with packets in between (journal/gateway-tail-latency.md).
class SessionTable {
 public:
  /// The datagrams per turn of take_datagram, whose caller forwards a turn in one system call.
  static constexpr std::size_t kForwardingTurnSize = 16;

  /// The sessions per slice. The most expensive operation on them takes about 0.2 ms.
  static constexpr std::size_t kSliceSize = 128;

  /// A position in the order of the sessions, oldest first. It stays valid when sessions end.
  using Cursor = std::uint64_t;
  using SessionOperation = std::function<void(TimePoint now, Session& session)>;
  using LoadOperation = std::function<void(Session& session, PeerLoad& load)>;
  using PathLister = std::function<void(std::vector<PathStatistics>& paths)>;

  SessionTable(SessionContext& context, RandomSource& random)
      : context_(context), random_(random) {}

  /// Adds a session, which must have a new identifier. Call commit_session or discard_session next.
  [[nodiscard]] Session& create_session(TimePoint now, SessionSetup setup);
  void commit_session(TimePoint now, ConnectionId id);
  /// Removes the session without an event or a log record.
  void discard_session(ConnectionId id);

  [[nodiscard]] bool empty() const { return entries_.empty(); }
  [[nodiscard]] bool contains(ConnectionId id) const { return entries_.contains(id); }
  /// Returns the number of sessions that have not finished.
  [[nodiscard]] std::size_t get_live_count() const { return live_entries_.size(); }
  /// Returns null if the session does not exist or has finished.
  [[nodiscard]] const Session* find_session(ConnectionId id) const {
    const Entry* entry = find_live_entry(id);
    return entry != nullptr ? &entry->session : nullptr;
  }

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

  /// Like modify_session, for an `operation` that only offers a batch.
  template <typename Operation>
  bool offer_to_session(TimePoint now, ConnectionId id, Operation operation) {
    Entry* entry = find_live_entry(id);
    if (entry != nullptr) {
      operation(entry->session);
      schedule_transfer(now, *entry);
    }
    return entry != nullptr;
  }

  /// Like modify_session, for each session that has not finished, oldest first. Only for an
  /// endpoint with few sessions, or one that is being destroyed.
  void modify_sessions(TimePoint now, absl::FunctionRef<void(Session&)> operation);
  /// Like modify_sessions, but runs only the first slice at once, and each further one in a call of
  /// handle_timeout. Every session sees the operations in the order of these calls.
  void modify_in_slices(TimePoint now, SessionOperation operation);
  /// Like modify_in_slices, for an `operation` that causes no output.
  void visit_in_slices(TimePoint now, SessionOperation operation);
  /// Calls `operation`, which must cause no output, for up to `count` sessions from `cursor`, and
  /// advances that. Returns true, and rewinds `cursor`, if no session is left.
  bool visit_slice(Cursor& cursor, absl::FunctionRef<void(Session&, PeerLoad&)> operation,
                   std::size_t count = kSliceSize);

  /// Calls `operation`, which must cause no output, for each present and future session before its
  /// next packet. It replaces the previous operation.
  void update_loads(LoadOperation operation) {
    update_load_ = std::move(operation);
    ++load_update_number_;
  }
  /// Returns the number of Data packets that all sessions have accepted since the previous call.
  [[nodiscard]] std::uint64_t take_datagram_count() { return std::exchange(datagram_count_, 0); }

  void abort_session(TimePoint now, ConnectionId id, ResetReason reason);

  /// Returns the session with the packet's connection identifier, or null if there is none.
  [[nodiscard]] const Session* handle_packet(TimePoint now, const ReceivedPacket& packet,
                                             const wire::PacketView& view);
  /// Reads only the header of `packet`, which is not yet authenticated.
  [[nodiscard]] Importance get_importance(std::span<const std::byte> packet) const;
  /// Prefetches the session of `packet`, and what the session of the previous call points to.
  void prefetch_state(std::span<const std::byte> packet);
  /// Prefetches all that the session `id` needs to send a datagram or to process feedback.
  void prefetch_session(ConnectionId id) const;
  void handle_timeout(TimePoint now);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer);
  [[nodiscard]] std::optional<Datagram> receive(TimePoint now);
  [[nodiscard]] std::optional<TakenDatagram> take_datagram(TimePoint now);
  /// Returns true if this completed the log records of a finished session.
  [[nodiscard]] bool settle_datagram(const DeliveryId& id, Disposition disposition);
  [[nodiscard]] bool release_datagram(const DeliveryId& id, ReadResult result);
  [[nodiscard]] bool is_readable() const { return !receive_queue_.empty(); }
  /// Sets `peers` to those of the first kSliceSize readable sessions.
  void list_readable_peers(std::vector<PeerId>& peers) const;
  [[nodiscard]] TimePoint get_next_timeout() const {
    return transmit_queue_.empty() && sweeps_.empty() ? timers_.get_first_time()
                                                      : latest_input_time_;
  }

  /// Robot only. `lister` appends the paths that have no subflow, so that they are logged too.
  void set_unconnected_path_lister(PathLister lister) {
    list_unconnected_paths_ = std::move(lister);
  }
  /// Logs the changes of those paths while there is no connection, which otherwise does that.
  void check_unconnected_paths(TimePoint now);
  /// Returns the newest connection that was reported as Connected with `peer`, or with any peer.
  /// Returns 0 if there is none, or its last log record was already passed on.
  [[nodiscard]] ConnectionId find_logged_connection(TimePoint now, std::optional<PeerId> peer);

  /// Adds the counters and the statistics of every session.
  void collect_statistics(TimePoint now, Statistics& statistics) const;
  /// Returns the statistics of the session `id`, and updates its part of get_sampled_counters.
  [[nodiscard]] std::optional<ConnectionStatistics> sample_statistics(TimePoint now,
                                                                      ConnectionId id);
  /// See EndpointCore::sample_link_usage.
  [[nodiscard]] std::optional<LinkUsage> sample_link_usage(TimePoint now,
                                                           const LinkUsage* previous);
  /// Returns the sum of the latest samples of the sessions that have not finished.
  [[nodiscard]] const DatagramCounters& get_sampled_counters() const { return sampled_counters_; }
  /// Counts each robot's session as of its latest sample or its end.
  [[nodiscard]] const RobotCounters& get_robot_totals() const { return robot_totals_; }

 private:
  using Hook = boost::intrusive::list_member_hook<>;

  struct alignas(kCacheLineSize) Entry {
    Entry(TimePoint now, const SessionSetup& setup, SessionContext& context, RandomSource& random)
        : session(now, setup, context, random), incidents(session.get_id(), context.log) {}
    /// See Connection::prefetch_own_state.
    void prefetch_state(bool is_for_data) const {
      prefetch_members<&Entry::position, &Entry::load>(*this);
      session.prefetch_state();
      session.get_connection().prefetch_own_state(is_for_data);
    }

    Cursor position = 0;  ///< In `live_entries_`, or 0 if the session is not there.
    Hook transmit_hook;
    Hook receive_hook;
    TimerHeap<Entry*>::Handle timer = 0;
    TimePoint expiry_time = kNever;  ///< Of `timer`.
    TimePoint incident_check_time = TimePoint::min();
    PeerLoad load;
    TimePoint healthy_check_time;
    std::size_t path_count = 0;  ///< At the latest complete check for incidents.
    Session session;
    IncidentDetector incidents;
    HealthReportBuilder health_reports;
    DatagramCounters sampled_counters;
    DatagramCounters sampled_report;
  };
  template <Hook Entry::*Member>
  using EntryList =
      boost::intrusive::list<Entry, boost::intrusive::member_hook<Entry, Hook, Member>>;

  /// The result of a recent lookup, which may be null. The calls for one packet repeat it.
  struct CachedEntry {
    ConnectionId id{};
    Entry* entry = nullptr;
  };

  struct Sweep {
    SessionOperation operation;
    Cursor cursor = 0;
  };

  /// Implements visit_slice. `operation` may finish the session that it gets.
  bool visit_entries(Cursor& cursor, std::size_t count, absl::FunctionRef<void(Entry&)> operation);
  /// Runs the next slice of `sweep`, and returns true if that was the last one.
  bool advance_sweep(TimePoint now, Sweep& sweep);
  void check_incidents(TimePoint now, Entry& entry);
  /// Robot only: tells the gateway of the changes in `health_`.
  void report_health(TimePoint now, Entry& entry);
  /// Makes `counters` the latest sample of `entry`, and updates the sums.
  void record_sample(Entry& entry, const DatagramCounters& counters);
  [[nodiscard]] Entry* find_entry(ConnectionId id) const {
    const CachedEntry& cached = get_cache_slot(id);
    return cached.id == id ? cached.entry : load_entry(id);
  }
  [[nodiscard]] Entry* find_live_entry(ConnectionId id) const {
    Entry* entry = find_entry(id);
    return entry != nullptr && entry->position != 0 ? entry : nullptr;
  }
  [[nodiscard]] CachedEntry& get_cache_slot(ConnectionId id) const {
    return cache_[static_cast<std::uint64_t>(id) % cache_.size()];
  }
  /// Looks `id` up in `entries_`, and caches the result.
  [[nodiscard]] Entry* load_entry(ConnectionId id) const;
  void erase_entry(ConnectionId id);
  /// Returns the first datagram that `read` gets from the readable sessions, in turns of at most
  /// `turn_size` datagrams.
  template <typename Read>
  std::invoke_result_t<Read, Session&> read_next_session(TimePoint now, std::size_t turn_size,
                                                         Read read);
  /// Queues `entry` for the outputs that an input may have caused. Its timer is set only when it
  /// leaves the transmit queue, which is once for a whole group of inputs.
  void schedule_entry(TimePoint now, Entry& entry);
  /// The same after an input that Session::update_after_transfer covers.
  void schedule_transfer(TimePoint now, Entry& entry);
  void queue_entry(TimePoint now, Entry& entry);
  /// Checks a connected session for incidents, or removes a finished one from `live_entries_`.
  void record_session_state(TimePoint now, Entry& entry);
  /// Sets the timer of `entry`, which has nothing more to transmit, or lets it finish or erases it.
  void finish_polling(TimePoint now, Entry& entry);
  void set_timer(Entry& entry, TimePoint expiry_time);

  SessionContext& context_;
  RandomSource& random_;
  absl::flat_hash_map<ConnectionId, std::unique_ptr<Entry>> entries_;
  mutable std::array<CachedEntry, 64> cache_;
  absl::btree_map<Cursor, Entry*> live_entries_;
  /// By the name of the robot, which outlasts a replacement of its key.
  absl::btree_map<std::string, std::shared_ptr<connection::UsageMeter>> usage_meters_;
  Cursor latest_position_ = 0;
  std::vector<Sweep> sweeps_;
  EntryList<&Entry::transmit_hook> transmit_queue_;
  EntryList<&Entry::receive_hook> receive_queue_;
  std::size_t turn_datagram_count_ = 0;  ///< Of the first session in `receive_queue_`.
  TimerHeap<Entry*> timers_;
  TimePoint latest_input_time_;
  /// Of the latest call of prefetch_state.
  const Entry* prefetched_entry_ = nullptr;
  wire::PacketAddress prefetched_packet_;
  std::uint64_t datagram_count_ = 0;
  std::uint32_t load_update_number_ = 0;
  LoadOperation update_load_;
  DatagramCounters sampled_counters_;
  RobotCounters robot_totals_;

  PathLister list_unconnected_paths_;
  std::optional<IncidentDetector> unconnected_incidents_;
  TimePoint unconnected_check_time_ = TimePoint::min();
  ConnectionStatistics health_;  ///< Reused by each check, which therefore allocates nothing.
  absl::flat_hash_map<std::optional<PeerId>, ConnectionId> newest_connections_;
};

}  // namespace mpdgram::endpoint
