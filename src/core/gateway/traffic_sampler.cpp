#include "core/gateway/traffic_sampler.h"

#include <utility>

namespace mpdgram::gateway {
namespace {

/// What a robot's connection costs without any datagram, in datagrams per second.
constexpr double kConnectionLoad = 20;
/// A planned move normally takes less than this.
constexpr Duration kArrivalTime = std::chrono::seconds{1};
/// The utilization of a worker with less load says little about what more of it would cost.
constexpr std::int64_t kMinExtrapolatedLoad = 2000;

}  // namespace

std::uint32_t TrafficSampler::get_load(const endpoint::Session& session) {
  // An operator is connected to every gateway, and its traffic moves with the robots.
  return session.is_operator()
             ? 0
             : static_cast<std::uint32_t>(session.get_traffic_meter().get_rate() + kConnectionLoad);
}

bool TrafficSampler::handle_timeout(TimePoint now, bool measures_loss) {
  if (now < get_next_timeout()) {
    return false;
  }
  if (cursor_ == 0) {
    const TimePoint previous_time = std::exchange(previous_sweep_time_, now);
    interval_ = published_load_ == 0 ? LossMonitor::kInterval : now - previous_time;
    interval_ = std::max(interval_, LossMonitor::kInterval);
  }
  if (!sessions_.visit_slice(cursor_,
                             [&](endpoint::Session& session, endpoint::PeerLoad& /*load*/) {
                               measure_session(now, session, measures_loss);
                             })) {
    return false;
  }
  sweep_time_ = previous_sweep_time_ + LossMonitor::kInterval;
  for (std::size_t index = 0; index < totals_.losses.size(); ++index) {
    monitors_.losses.at(index).publish_sums(now, published_.losses.at(index),
                                            totals_.losses.at(index));
  }
  monitors_.ingress.publish_counts(published_.ingress, totals_.ingress);
  published_ = std::exchange(totals_, {});
  for (; !arrivals_.empty() && arrivals_.front().expiry_time <= now; arrivals_.pop_front()) {
    expected_load_ -= arrivals_.front().load;
  }
  publish_load();
  return true;
}

void TrafficSampler::measure_session(TimePoint now, endpoint::Session& session,
                                     bool measures_loss) {
  if (!session.is_active()) {
    return;
  }
  endpoint::TrafficMeter& meter = session.get_traffic_meter();
  meter.finish_interval(interval_, session.get_connection().get_transfer(),
                        {monitors_.losses[0].get_decay(), monitors_.losses[1].get_decay()},
                        measures_loss);
  totals_.load += get_load(session);
  if (session.is_operator()) {
    ++totals_.operator_count;
  } else {
    ++totals_.robot_count;
    totals_.ingress.add_robot(session.get_connection().get_transfer().find_common_queue_delay(now));
    for (std::size_t index = 0; index < totals_.losses.size(); ++index) {
      monitors_.losses.at(index).add_robot(meter.get_directions().at(index),
                                           totals_.losses.at(index));
    }
  }
}

void TrafficSampler::expect_robot(TimePoint now, std::uint32_t load) {
  previous_sweep_time_ = published_load_ == 0 ? now : previous_sweep_time_;
  arrivals_.push_back({now + kArrivalTime, load});
  expected_load_ += load;
  publish_load();
}

double TrafficSampler::get_expected_growth() const {
  return 1 + static_cast<double>(expected_load_) /
                 static_cast<double>(std::max(published_.load, kMinExtrapolatedLoad));
}

void TrafficSampler::publish_load() {
  const std::int64_t load = published_.load + expected_load_;
  monitors_.load += load - std::exchange(published_load_, load);
}

}  // namespace mpdgram::gateway
