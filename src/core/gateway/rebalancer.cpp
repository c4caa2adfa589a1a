#include "core/gateway/rebalancer.h"

#include <utility>

namespace mpdgram::gateway {
namespace {

/// A gateway loses robots only while its load per weight may exceed this multiple of the mean.
constexpr double kMaxImbalance = 1.22;
/// The loads must also differ by this multiple of the robot's, so that no move is reversed.
constexpr double kMinLoadDifference = 1.5;
/// Every robot gets one migration offer in this time after the gateway's load has changed.
constexpr Duration kSweepDuration = std::chrono::seconds{6};
constexpr double kMinLoadChange = 0.15;
/// Otherwise the migration offers only look for a gateway that has returned. They are this many
/// times rarer, and at least this far apart.
constexpr int kIdleSlowdown = 3;
constexpr Duration kIdleMigrationOfferInterval = std::chrono::milliseconds{250};
constexpr Duration kSheddingSweepDuration = std::chrono::seconds{3};

/// A rise of the stated loss by this much starts an evacuation, at most once in the interval. The
/// loss may be common to all gateways, so that ends after kEvacuationTime unless robots leave.
constexpr double kMinLossRise = 0.007;
constexpr Duration kMinLossRiseInterval = std::chrono::seconds{10};
constexpr Duration kEvacuationTime = std::chrono::milliseconds{1100};
constexpr Duration kEvacuationExtension = std::chrono::seconds{2};
/// In each LossMonitor::kInterval of it, every driven robot gets an offer, and of the others a
/// quarter within these limits. A robot gets no second one within kMinLossOfferInterval.
constexpr std::size_t kMinEvacuationBatchSize = 8;
constexpr std::size_t kMaxEvacuationBatchSize = 64;
constexpr Duration kMinLossOfferInterval = std::chrono::milliseconds{450};
constexpr Duration kLossOfferLifetime = std::chrono::seconds{3};
/// A gateway whose loss is confirmed takes one robot in the first time, which shows whether that
/// has ended. One whose loss is unknown takes one in the second.
constexpr Duration kLossTrialInterval = std::chrono::seconds{15};
constexpr Duration kFirstMeasurementTime = std::chrono::seconds{4};

}  // namespace

bool Rebalancer::admit_offer(TimePoint now, const handshake::MigrationOffer& offer) {
  const bool is_admitted = has_capacity(now, offer) &&
                           (offer.cause != wire::MoveCause::imbalance || is_underloaded(offer)) &&
                           admit_by_loss(now, offer) && monitors_.services.admit_offer(now, offer);
  if (is_admitted) {
    sampler_.expect_robot(now, offer.source.robot_load);
  }
  return is_admitted;
}

bool Rebalancer::has_capacity(TimePoint now, const handshake::MigrationOffer& offer) const {
  // A fault costs a robot more than a queue does.
  return load_.has_spare_capacity(sampler_.get_expected_growth()) &&
         (offer.cause == wire::MoveCause::fault ||
          monitors_.ingress.has_capacity(now, monitors_.load + offer.source.robot_load));
}

bool Rebalancer::is_underloaded(const handshake::MigrationOffer& offer) const {
  const auto load = static_cast<double>(monitors_.load.load());
  const double source_level = static_cast<double>(offer.source.load) / offer.source_weight;
  // Assumes that every gateway but the offering one has as much load per weight as this one.
  const double total_load =
      offer.source.load + load / offer.target_weight * (offer.total_weight - offer.source_weight);
  return source_level >
             (load + kMinLoadDifference * offer.source.robot_load) / offer.target_weight &&
         source_level * offer.total_weight > kMaxImbalance * total_load;
}

bool Rebalancer::admit_by_loss(TimePoint now, const handshake::MigrationOffer& offer) {
  // The other two causes cost a robot more than some loss does.
  if (offer.cause == wire::MoveCause::fault || offer.cause == wire::MoveCause::overload) {
    return true;
  }
  auto& [uplink, downlink] = monitors_.losses;
  const bool is_confirmed = uplink.is_confirmed(now) || downlink.is_confirmed(now);
  const wire::GatewayCondition& source = offer.source;
  if (offer.cause != wire::MoveCause::loss) {
    if (is_confirmed) {
      return start_loss_trial(now, kLossTrialInterval);
    }
    return offer.cause != wire::MoveCause::imbalance ||
           !(uplink.is_worse_than(source.uplink_loss) ||
             downlink.is_worse_than(source.downlink_loss));
  }
  if (is_confirmed ||
      get_stated_loss() >= source.uplink_loss.get_ratio() + source.downlink_loss.get_ratio()) {
    return false;
  }
  return uplink.is_better_than(source.uplink_loss) ||
         downlink.is_better_than(source.downlink_loss) ||
         ((uplink.needs_trial(source.uplink_loss) || downlink.needs_trial(source.downlink_loss)) &&
          start_loss_trial(now, kFirstMeasurementTime));
}

bool Rebalancer::start_loss_trial(TimePoint now, Duration interval) {
  TimePoint trial_time = monitors_.loss_trial_time;
  if (now < trial_time ||
      !monitors_.loss_trial_time.compare_exchange_strong(trial_time, now + interval)) {
    return false;
  }
  for (LossMonitor& loss : monitors_.losses) {
    loss.handle_trial();
  }
  return true;
}

double Rebalancer::get_stated_loss() const {
  return monitors_.losses[0].get_stated_loss().get_ratio() +
         monitors_.losses[1].get_stated_loss().get_ratio();
}

void Rebalancer::handle_departure(TimePoint now, ConnectionId id) {
  ingress_relief_.handle_departure(now, id);
  if (loss_offer_times_.erase(id) == 0) {
    return;
  }
  for (LossMonitor& loss : monitors_.losses) {
    loss.handle_departure(now);
  }
  monitors_.loss_trial_time = now + kLossTrialInterval;
  evacuation_end_time_ = now + kEvacuationExtension;
}

void Rebalancer::handle_timeout(TimePoint now) {
  if (sampler_.handle_timeout(now, !load_.is_overloaded())) {
    absl::erase_if(loss_offer_times_,
                   [&](const auto& entry) { return entry.second + kLossOfferLifetime <= now; });
    offer_evacuation(now);
    ingress_relief_.observe_queue(now);
  }
  if (now >= turn_time_ && sessions_.get_live_count() > 0) {
    take_turn(now);
  }
}

void Rebalancer::offer_evacuation(TimePoint now) {
  const double loss = get_stated_loss();
  const bool is_confirmed =
      monitors_.losses[0].is_confirmed(now) || monitors_.losses[1].is_confirmed(now);
  if (loss >= known_loss_ + kMinLossRise &&
      (is_confirmed || now >= loss_rise_time_ + kMinLossRiseInterval ||
       loss >= 2 * loss_at_rise_)) {
    known_loss_ = loss_at_rise_ = loss;
    loss_rise_time_ = now;
    evacuation_end_time_ = std::max(evacuation_end_time_, now + kEvacuationTime);
  }
  known_loss_ = std::min(known_loss_, loss);
  if (loss == 0 || now >= evacuation_end_time_) {
    return;
  }
  std::vector<ConnectionId> recipient_ids;
  std::size_t remaining_count =
      std::clamp(sampler_.get_robot_count() / 4, kMinEvacuationBatchSize, kMaxEvacuationBatchSize);
  endpoint::SessionTable::Cursor cursor = evacuation_cursor_;
  const auto select_recipient = [&](const endpoint::Session& session,
                                    endpoint::PeerLoad& /*load*/) {
    const auto offer = loss_offer_times_.find(session.get_id());
    if (!session.is_active() || session.is_operator() ||
        session.get_connection().get_move_intent() >= wire::MoveIntent::leave ||
        (offer != loss_offer_times_.end() && now < offer->second + kMinLossOfferInterval)) {
      return;
    }
    if (session.is_driven() || remaining_count > 0) {
      recipient_ids.push_back(session.get_id());
    }
    if (!session.is_driven() && remaining_count > 0) {
      --remaining_count;
      evacuation_cursor_ = cursor;
    }
  };
  const std::size_t step_count =
      std::min(sessions_.get_live_count(), 4 * endpoint::SessionTable::kSliceSize);
  for (std::size_t step = 0; step < step_count; ++step) {
    sessions_.visit_slice(cursor, select_recipient, 1);
  }
  evacuation_cursor_ = remaining_count > 0 ? cursor : evacuation_cursor_;
  for (const ConnectionId id : recipient_ids) {
    offer_migration(now, id, wire::MoveCause::loss);
  }
}

void Rebalancer::take_turn(TimePoint now) {
  // Operators get no offers, and a turn skips up to a slice of them.
  const std::size_t live_count = sessions_.get_live_count();
  const std::size_t operator_count = std::min(sampler_.get_operator_count(), live_count - 1);
  const std::size_t turn_count =
      live_count - operator_count + operator_count / endpoint::SessionTable::kSliceSize;
  const bool sheds_load = load_.should_shed_load() || ingress_relief_.should_shed_load(now);
  const Duration turn_interval = (sheds_load ? kSheddingSweepDuration : kSweepDuration) /
                                 static_cast<Duration::rep>(turn_count);
  turn_time_ = now + turn_interval;
  if (const auto load = static_cast<double>(monitors_.load.load());
      previous_robot_count_ != sampler_.get_robot_count() ||
      std::abs(load - previous_load_) > kMinLoadChange * previous_load_) {
    previous_robot_count_ = sampler_.get_robot_count();
    previous_load_ = load;
    change_time_ = now;
  }
  const Duration idle_interval =
      std::max(kIdleSlowdown * turn_interval,
               kIdleMigrationOfferInterval * static_cast<Duration::rep>(worker_count_));
  if (sheds_load) {
    offer_migration_to_next_robot(now, wire::MoveCause::overload);
  } else if (now < evacuation_end_time_) {
    return;
  } else if (get_stated_loss() > 0 && now >= loss_offer_time_ + 2 * idle_interval) {
    loss_offer_time_ = now;
    offer_migration_to_next_robot(now, wire::MoveCause::loss);
  } else if (now - change_time_ <= kSweepDuration || now - migration_offer_time_ >= idle_interval) {
    migration_offer_time_ = now;
    offer_migration_to_next_robot(now, wire::MoveCause::imbalance);
  }
}

void Rebalancer::offer_migration_to_next_robot(TimePoint now, wire::MoveCause cause) {
  std::optional<ConnectionId> recipient_id;
  const auto select_recipient = [&](const endpoint::Session& session,
                                    endpoint::PeerLoad& /*load*/) {
    if (session.is_active() && !session.is_operator() &&
        (cause == wire::MoveCause::loss || !session.is_driven()) &&
        (cause != wire::MoveCause::imbalance ||
         static_cast<double>(monitors_.load.load()) >
             kMinLoadDifference * TrafficSampler::get_load(session))) {
      recipient_id = session.get_id();
    }
  };
  const std::size_t step_count =
      std::min(sessions_.get_live_count(), endpoint::SessionTable::kSliceSize);
  for (std::size_t step = 0; step <= step_count && !recipient_id; ++step) {
    sessions_.visit_slice(cursor_, select_recipient, 1);
  }
  if (recipient_id) {
    offer_migration(now, *recipient_id, cause);
  }
}

void Rebalancer::offer_migration(TimePoint now, ConnectionId id, wire::MoveCause cause) {
  if (cause == wire::MoveCause::loss) {
    loss_offer_times_[id] = now;
  } else {
    loss_offer_times_.erase(id);
  }
  if (cause == wire::MoveCause::overload && ingress_relief_.should_shed_load(now)) {
    ingress_relief_.record_offer(id);
  }
  sessions_.modify_session(now, id, [&](endpoint::Session& session) {
    const auto get_loss = [&](const LossMonitor& monitor) {
      return cause == wire::MoveCause::loss ? monitor.get_stated_loss()
                                            : monitor.get_highest_loss();
    };
    const wire::GatewayCondition condition{
        static_cast<std::uint32_t>(std::clamp<std::int64_t>(monitors_.load, 0, UINT32_MAX)),
        TrafficSampler::get_load(session), get_loss(monitors_.losses[0]),
        get_loss(monitors_.losses[1])};
    session.get_connection().send_message(now, wire::MoveRequest{cause, condition});
  });
}

}  // namespace mpdgram::gateway
