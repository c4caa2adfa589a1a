#include "core/send/sender.h"

namespace mpdgram::transfer {
namespace {

using scheduler::Candidate;
using scheduler::Candidates;
using scheduler::Demand;

/// The longest that a datagram waits for a congestion window.
constexpr Duration kMaxQueueTime = 50ms;
/// Datagrams per second from which a connection counts as active, and for how long afterwards.
constexpr double kActiveRate = 8;
constexpr Duration kActiveDuration = 500ms;
/// Datagrams per second below which heartbeats slow down in proportion, which bounds their cost.
constexpr double kFullHeartbeatRate = 40;
/// The share of traffic that a dying path takes with it falls with the number of paths, so the
/// heartbeat interval may grow with it.
constexpr Duration kHeartbeatIntervalPerPath = 3ms;
constexpr Duration kSinglePathFeedbackInterval = 10ms;
constexpr Duration kEconomyFeedbackInterval = 40ms;

/// Writable is emitted once this share of a packet fits, for which the smallest window has room.
constexpr double kWritablePacketShare = 0.25;

/// A path's status is `slow` if a payload of this size would exceed this delay.
constexpr std::size_t kTypicalPayloadSize = 1200;
constexpr Duration kSlowPathDelay = kDefaultLifetime * 9 / 10;
/// A path's status is `standby` if another path carries this multiple of its rate.
constexpr double kStandbyRateRatio = 20;

/// For this long after a would-block refusal, the send rate is not application-limited.
constexpr Duration kNetworkLimitedDuration = 2s;
/// Leaves room for headers and for the variation of frame sizes.
constexpr double kPublishedShareOfRate = 0.8;

double get_packet_bytes(std::size_t payload_bytes, std::size_t count) {
  return static_cast<double>(payload_bytes + count * wire::kDataPacketOverhead);
}

}  // namespace

Sender::Sender(ConnectionContext& context, const Paths& paths, OutcomeTracker& outcomes)
    : context_(context),
      paths_(paths),
      outcomes_(outcomes),
      scheduler_(scheduler::make_scheduler(context.config.policy.scheduler)) {}

std::optional<RefusalReason> Sender::send_batch(TimePoint now, SendId first_send_id, Batch batch,
                                                const SendOptions& options) {
  offered_rate_.add_amount(now, static_cast<double>(batch.size()));
  if (offered_rate_.get_rate(now) >= kActiveRate) {
    active_until_ = now + kActiveDuration;
  }
  const TimePoint deadline = options.capture_time.value_or(now) + options.lifetime;
  Demand demand{.priority = options.priority,
                .remaining_lifetime = deadline - now,
                .should_split = should_split()};
  std::size_t payload_bytes = 0;
  for (const Payload payload : batch) {
    demand.payload_size = std::max(demand.payload_size, payload.size());
    payload_bytes += payload.size();
  }

  // A random share of the batch must fit. That makes the mean rate proportional to the window, even
  // if the window is smaller than one batch.
  if (const auto refusal = check_admission(
          now, demand, get_packet_bytes(payload_bytes, batch.size()), context_.draw_fraction())) {
    if (refusal == RefusalReason::would_block) {
      blocked_demand_ = demand;
      blocked_time_ = now;
      for (const auto& path : paths_) {
        path->sender.get_controller().handle_refusal(now);
      }
    }
    return refusal;
  }
  for (const Payload payload : batch) {
    queue_.push_datagram({.payload = context_.endpoint.payload_pool.copy_payload(payload),
                          .send_id = first_send_id++,
                          .deadline = deadline,
                          .queue_deadline = std::min(deadline, now + kMaxQueueTime),
                          .lifetime = options.lifetime,
                          .channel = options.channel,
                          .priority = options.priority});
  }
  return std::nullopt;
}

std::optional<RefusalReason> Sender::check_admission(TimePoint now, const Demand& demand,
                                                     double bytes, double window_share) const {
  Candidates candidates;
  if (const auto refusal =
          collect_candidates(now, context_.peer_clock, paths_, demand, candidates)) {
    return refusal;
  }
  scheduler_->remove_unusable(candidates, demand);
  const Room room = measure_room(candidates, demand);
  if (room.on_time_bytes == 0) {
    return get_lateness_reason(now, paths_);
  }
  const auto queued_bytes = static_cast<double>(queue_.get_bytes(demand.priority));
  if (queued_bytes + bytes > room.on_time_bytes ||
      queued_bytes + bytes * window_share > room.window_bytes) {
    return RefusalReason::would_block;
  }
  return std::nullopt;
}

std::optional<Transmission> Sender::poll_datagram(TimePoint now) {
  while (!queue_.empty()) {
    const QueuedDatagram& datagram = queue_.front();
    const Demand demand{.priority = datagram.priority,
                        .payload_size = datagram.payload->get_payload().size(),
                        .remaining_lifetime = datagram.deadline - now,
                        .should_split = should_split()};
    Candidates candidates;
    const auto refusal = collect_candidates(now, context_.peer_clock, paths_, demand, candidates);
    if (!refusal) {
      const std::size_t path_count = candidates.size();
      scheduler_->remove_unusable(candidates, demand);
      scheduler::remove_unless_all(candidates, std::not_fn(&Candidate::may_transmit));
      if (candidates.front().may_transmit) {
        return transmit_next(now, scheduler_->select_path(candidates, demand), path_count);
      }
      if (now < datagram.queue_deadline) {
        return std::nullopt;
      }
    }
    outcomes_.record_refusal(queue_.pop_datagram().send_id,
                             refusal.value_or(RefusalReason::expired));
  }
  return std::nullopt;
}

Transmission Sender::transmit_next(TimePoint now, PathSlot slot, std::size_t path_count) {
  QueuedDatagram datagram = queue_.pop_datagram();
  // The local clock may run slow, so the lifetime may end before `datagram.deadline`.
  const PeerTime deadline = context_.peer_clock.get_lower_bound(
      datagram.deadline - scale_duration(datagram.lifetime, PeerClock::kMaxDrift));
  latest_deadline_ = std::max(latest_deadline_, deadline);
  transmitted_payload_ = std::move(datagram.payload);
  const Transmission transmission{
      .slot = slot,
      .priority = datagram.priority,
      .sequence = outcomes_.record_transmission(now, datagram.send_id),
      .deadline = deadline,
      .option = {.deadline = make_timestamp(deadline),
                 .lifetime = datagram.lifetime,
                 .channel = datagram.channel,
                 .predecessor_slots = predecessor_slots_,
                 .feedback_request = make_feedback_request(now, path_count)},
      .payload = transmitted_payload_->get_payload()};
  std::shift_right(predecessor_slots_.begin(), predecessor_slots_.end(), 1);
  predecessor_slots_.front() = slot;
  return transmission;
}

wire::FeedbackRequest Sender::make_feedback_request(TimePoint now, std::size_t path_count) const {
  if (context_.config.policy.profile == Profile::economy) {
    return {.interval = kEconomyFeedbackInterval};
  }
  // Heartbeats are of no use without another path to move to.
  if (path_count == 1 || !is_active(now)) {
    return {.interval = kSinglePathFeedbackInterval};
  }
  const double sharing_count = should_split() ? static_cast<double>(path_count) : 2;
  const double rate = std::clamp(offered_rate_.get_rate(now), kActiveRate, kFullHeartbeatRate);
  return {.interval = std::chrono::floor<std::chrono::milliseconds>(
              scale_duration(kHeartbeatIntervalPerPath, sharing_count * kFullHeartbeatRate / rate)),
          .needs_heartbeats = true};
}

bool Sender::should_split() const {
  // Without a reorder buffer, the receiver would drop the slower path's share.
  const TransportPolicy& policy = context_.config.policy;
  return policy.profile == Profile::resilient && policy.reorder != ReorderKind::none;
}

void Sender::update_writability(TimePoint now) {
  if (!blocked_demand_) {
    return;
  }
  const auto refusal =
      check_admission(now, *blocked_demand_, get_packet_bytes(blocked_demand_->payload_size, 1),
                      kWritablePacketShare);
  if (refusal != RefusalReason::would_block && refusal != RefusalReason::no_usable_path) {
    blocked_demand_.reset();
    context_.emit_event(Writable{});
  }
}

void Sender::refuse_queued(RefusalReason reason) {
  while (!queue_.empty()) {
    outcomes_.record_refusal(queue_.pop_datagram().send_id, reason);
  }
}

SendRate Sender::get_send_rate(TimePoint now) const {
  SendRate rate{.is_application_limited = now - blocked_time_ > kNetworkLimitedDuration};
  Candidates candidates;
  if (!collect_candidates(now, context_.peer_clock, paths_, {}, candidates)) {
    scheduler_->remove_unusable(candidates, {});
  }
  for (const Candidate& candidate : candidates) {
    rate.bits_per_second += static_cast<std::uint64_t>(
        8 * kPublishedShareOfRate *
        find_path(paths_, candidate.slot)->sender.get_sustainable_rate());
  }
  return rate;
}

PathStatus Sender::get_path_status(TimePoint now, const Path& path) const {
  if (path.is_disabled()) {
    return PathStatus::disabled;
  }
  if (path.sender.has_failed(now)) {
    return PathStatus::failed;
  }
  if (!path.sender.is_responsive(now)) {
    return PathStatus::suspect;
  }
  const Candidate candidate =
      make_candidate(now, context_.peer_clock, path, {.payload_size = kTypicalPayloadSize});
  if (candidate.predicted_delay > kSlowPathDelay) {
    return PathStatus::slow;
  }
  if (candidate.loss_ratio > 0) {
    return PathStatus::lossy;
  }
  const bool is_other_preferred = std::ranges::any_of(paths_, [&](const auto& other) {
    return is_active(now) ? other->sender.get_send_rate(now) >
                                kStandbyRateRatio * path.sender.get_send_rate(now)
                          : other->properties.priority > path.properties.priority &&
                                !other->sender.has_failed(now);
  });
  return is_other_preferred ? PathStatus::standby : PathStatus::active;
}

}  // namespace mpdgram::transfer
