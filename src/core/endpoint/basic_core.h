#pragma once

#include <utility>

#include "base/error.h"
#include "core/endpoint/commit_monitor.h"
#include "core/endpoint/endpoint_core.h"
#include "core/endpoint/session_table.h"

namespace mpdgram::endpoint {

/// The state of sending to one peer that outlives connections. A robot has one for all gateways.
struct Destination {
  /// The connection that takes new datagrams. It may have ended.
  ConnectionId connection_id{};
  SendId next_send_id = 0;
  LogBatcher::RefusalCursor refusal_cursor;

  /// Returns the first of `count` new identifiers.
  [[nodiscard]] SendId allocate_send_ids(std::size_t count) {
    return std::exchange(next_send_id, next_send_id + count);
  }
};

[[nodiscard]] inline Result<void> validate_weight(unsigned weight) {
  if (weight == 0 || weight > kMaxWeight) {
    return make_error("invalid weight {}: expected 1 to {}", weight, kMaxWeight);
  }
  return {};
}

[[nodiscard]] inline Result<void> validate_policy(const TransportPolicy& policy) {
  if (const auto error = policy.stated_clock_error; error && (error < 0s || error > 1h)) {
    return make_error("invalid stated_clock_error of {} s: expected 0 to 3600", to_seconds(*error));
  }
  return validate_weight(policy.weight);
}

/// A default-constructed key would work, and anybody could impersonate its owner.
[[nodiscard]] inline Result<void> validate_private_key(const PrivateKey& key) {
  if (key.bytes == PrivateKey{}.bytes) {
    return make_error(ErrorCode::invalid_key,
                      "the private key is not set: all of its bytes are zero");
  }
  return {};
}

/// What a robot and a gateway do alike. `Interface` is RobotCore or GatewayCore.
template <typename Interface>
class BasicCore : public Interface {
 public:
  [[nodiscard]] LoadMonitor& get_load_monitor() final { return load_monitor_; }
  [[nodiscard]] bool admit_packet(TimePoint now, const ReceivedPacket& packet) final {
    const bool is_admitted = load_monitor_.admit_packet(
        now, packet.arrival_time, [&] { return sessions_.get_importance(packet.bytes); });
    discard_count_ += is_admitted ? 0 : 1;
    return is_admitted;
  }

  void handle_log_commit(TimePoint now, std::uint64_t batch_id, bool is_durable) final {
    commit_monitor_.handle_commit(now, batch_id, is_durable);
    sessions_.visit_in_slices(now, [=](TimePoint /*now*/, Session& session) {
      session.get_connection().get_transfer().handle_log_commit(batch_id, is_durable);
    });
  }

  void handle_packet_too_big(TimePoint now, const PacketTooBig& report) final {
    if (const auto view = wire::parse_packet(report.bytes)) {
      sessions_.modify_session(now, view->header.connection_id, [&](Session& session) {
        session.get_connection().handle_packet_too_big(now, report, view->header);
      });
    }
  }

  void set_transmission_observer(TransmissionObserver observer) final {
    context_.endpoint.transmission_observer = std::move(observer);
  }
  void set_mechanisms(Mechanisms mechanisms) final { context_.endpoint.mechanisms = mechanisms; }
  void set_wall_clock_offset(TimePoint now, Duration offset) final {
    context_.endpoint.wall_clock_offset = offset;
    // A step counts also while no connection reads the clock.
    if (stated_clock_error_) {
      context_.endpoint.wall_clock.detect_step(now, offset, *stated_clock_error_);
    }
  }

  std::optional<Event> poll_event() final {
    auto& events = context_.endpoint.events;
    return events.empty() ? std::nullopt : std::optional{events.pop_front()};
  }

  bool poll_log_batch(TimePoint now, LogBatch& batch) final {
    LogBatcher& log = context_.log;
    if (!is_closing_) {
      sessions_.check_unconnected_paths(now);
    }
    const bool has_live_sessions = sessions_.get_live_count() > 0;
    const bool is_last_batch = is_closing_ && !has_live_sessions;
    if (now < log.get_commit_time() && !is_last_batch) {
      return false;
    }
    LogBatch& pending_batch = log.get_pending_batch(now);
    if (!sessions_.visit_slice(log_cursor_, [&](Session& session, PeerLoad& /*load*/) {
          session.get_connection().get_transfer().collect_log_records(pending_batch);
        })) {
      return false;  // The commit stays due.
    }
    const bool has_batch = log.take_batch(batch);
    if (has_batch) {
      commit_monitor_.handle_submission(now, batch.batch_id);
    }
    if (has_live_sessions) {
      log.schedule_commit(now + LogBatcher::kCommitInterval);
    }
    return has_batch;
  }

  void record_event(TimePoint now, std::optional<PeerId> peer, EventRecord record) final {
    record.connection_id = sessions_.find_logged_connection(now, peer);
    context_.log.add_event(now, std::move(record));
  }

  std::optional<Datagram> receive(TimePoint now) final { return sessions_.receive(now); }
  std::optional<TakenDatagram> take_datagram(TimePoint now) final {
    return sessions_.take_datagram(now);
  }
  bool settle_datagram(const DeliveryId& id, Disposition disposition) final {
    return sessions_.settle_datagram(id, disposition);
  }
  bool release_datagram(const DeliveryId& id, ReadResult result) final {
    return sessions_.release_datagram(id, result);
  }

  [[nodiscard]] bool has_application_output() const final {
    return sessions_.is_readable() || !context_.endpoint.events.empty();
  }

  [[nodiscard]] TimePoint get_next_timeout() const override {
    return std::min(sessions_.get_next_timeout(), context_.log.get_commit_time());
  }

  [[nodiscard]] Statistics get_statistics(TimePoint now) const override {
    Statistics statistics = get_finished_totals();
    sessions_.collect_statistics(now, statistics);
    return statistics;
  }

  std::optional<LinkUsage> sample_link_usage(TimePoint now, const LinkUsage* previous) final {
    return sessions_.sample_link_usage(now, previous);
  }

  [[nodiscard]] bool is_closed() const final { return is_closing_ && sessions_.empty(); }

 protected:
  BasicCore(RandomSource& random, std::optional<Duration> stated_clock_error)
      : stated_clock_error_(stated_clock_error), sessions_(context_, random) {}

  [[nodiscard]] SessionTable& get_sessions() { return sessions_; }
  [[nodiscard]] const SessionTable& get_sessions() const { return sessions_; }
  [[nodiscard]] path::EndpointContext& get_endpoint_context() { return context_.endpoint; }
  [[nodiscard]] const path::EndpointContext& get_endpoint_context() const {
    return context_.endpoint;
  }
  [[nodiscard]] RingQueue<Event>& get_events() { return context_.endpoint.events; }
  /// Returns everything except the counters of the sessions that have not finished.
  [[nodiscard]] Statistics get_finished_totals() const {
    Statistics totals = context_.totals;
    totals.clock_steps = context_.endpoint.clock_step_count;
    return totals;
  }
  [[nodiscard]] std::set<PeerId>& get_waiting_peers() { return context_.waiting_peers; }
  [[nodiscard]] DatagramCounters& get_counters() { return context_.totals.datagrams; }
  [[nodiscard]] bool is_log_failing(TimePoint now) const { return commit_monitor_.is_failing(now); }
  [[nodiscard]] std::uint64_t get_discard_count() const { return discard_count_; }
  [[nodiscard]] bool is_closing() const { return is_closing_; }
  void begin_closing() { is_closing_ = true; }

  void handle_session_timeouts(TimePoint now) {
    context_.endpoint.has_backlog = load_monitor_.has_backlog();
    context_.endpoint.drain_time = load_monitor_.get_drain_time();
    context_.endpoint.connection_count = sessions_.get_live_count();
    sessions_.handle_timeout(now);
  }

  void count_drop(std::optional<DropReason> reason) {
    if (reason) {
      ++context_.totals.datagrams.dropped[static_cast<std::size_t>(*reason)];
    }
  }

  void abort_sessions(TimePoint now) {
    sessions_.modify_sessions(
        now, [&](Session& session) { session.get_connection().abort(now, ResetReason::closed); });
  }

  /// Numbers `batch` and passes it to the connection of `destination`, or logs its refusal.
  SendResult send_to(TimePoint now, Destination& destination, Batch batch,
                     const SendOptions& options) {
    const SendId first_send_id = destination.allocate_send_ids(batch.size());
    if (const auto reason = offer_batch(now, destination, first_send_id, batch, options)) {
      return tl::unexpected{Refusal{*reason, first_send_id}};
    }
    return first_send_id;
  }

  /// Like send_to, for a batch that is already numbered. If `refusal` is set, only records that.
  std::optional<RefusalReason> offer_batch(TimePoint now, Destination& destination,
                                           SendId first_send_id, Batch batch,
                                           const SendOptions& options,
                                           std::optional<RefusalReason> refusal = std::nullopt) {
    auto reason = refusal ? refusal : send::validate_batch(now, batch, options);
    const bool has_session =
        sessions_.offer_to_session(now, destination.connection_id, [&](Session& session) {
          if (!reason) {
            reason = session.send_batch(now, first_send_id, batch, options);
          }
          if (reason) {
            session.count_refusals(*reason, batch.size());
          }
        });
    if (!has_session) {
      reason = reason.value_or(RefusalReason::not_connected);
      count_refusals(*reason, batch.size());
    }
    if (reason && !batch.empty()) {
      const RangeRecord record{
          .connection_id = has_session ? destination.connection_id : ConnectionId{},
          .kind = RangeKind::refused,
          .refusal_reason = *reason,
          .first_send_id = first_send_id,
          .count = batch.size()};
      context_.log.add_refusal(now, record, destination.refusal_cursor);
    }
    return reason;
  }

  void count_refusals(RefusalReason reason, std::size_t count) {
    context_.totals.datagrams.refused[static_cast<std::size_t>(reason)] += count;
  }

  [[nodiscard]] SendRate get_rate_to(TimePoint now, const Destination& destination) const {
    const Session* session = sessions_.find_session(destination.connection_id);
    if (session == nullptr || session->get_state() != SessionState::connected) {
      return {};
    }
    return session->get_connection().get_transfer().get_send_rate(now);
  }

 private:
  std::optional<Duration> stated_clock_error_;
  SessionContext context_;
  SessionTable sessions_;
  SessionTable::Cursor log_cursor_ = 0;
  LoadMonitor load_monitor_;
  CommitMonitor commit_monitor_;
  std::uint64_t discard_count_ = 0;
  bool is_closing_ = false;
};

}  // namespace mpdgram::endpoint
