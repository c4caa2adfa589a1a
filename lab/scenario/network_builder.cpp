#include "lab/scenario/network_builder.h"

#include <cmath>
#include <functional>
#include <ranges>

#include "base/duration_math.h"
#include "lab/emulation/random_stream.h"
#include "lab/emulation/trace.h"
#include "lab/emulation/units.h"
#include "lab/scenario/event_schedule.h"

namespace mpdgram::scenario {
namespace {

using emulation::kUnlimitedRate;
using emulation::LinkParameters;

constexpr double kBitsPerMegabit = 1e6;
constexpr double kDefaultQueueMs = 200;
constexpr double kDefaultReorderMs = 10;
constexpr double kDefaultPolicerBurstBytes = 15'000;
constexpr double kDefaultReplayMs = 2000;
constexpr double kDefaultGrantTimeoutMs = 100;
constexpr double kDefaultHarqDelayMs = 8;
constexpr double kDefaultDrxOnMs = 10;
constexpr double kDefaultDrxInactivityMs = 100;
constexpr double kDefaultPromotionMs = 100;
constexpr double kDefaultHandoverMs = 50;
/// A lower rate means no handovers, since its interval could overflow a Duration.
constexpr double kMinHandoversPerMinute = 1e-6;

double compute_queue_bytes(double bits_per_second, double queue_ms) {
  return bits_per_second / emulation::kBitsPerByte * queue_ms / 1000;
}

/// The settings of one direction of a robot's link: its path's, overridden by the active events.
class LinkResolver {
 public:
  LinkResolver(const Scenario& scenario, const emulation::LinkConfig& link, Direction direction,
               ActiveEvents events)
      : scenario_(scenario), link_(link), direction_(direction), events_(events) {}

  [[nodiscard]] LinkParameters make_parameters() const {
    LinkParameters parameters{
        .delay = draw_milliseconds(LinkKey::delay_ms),
        .jitter = draw_milliseconds(LinkKey::jitter_ms),
        .loss_ratio = draw_number(LinkKey::loss_percent) / 100,
        .mean_loss_burst = draw_number(LinkKey::loss_burst, 1),
        .bits_per_second = draw_rate(LinkKey::rate_mbps),
        .queue_bytes = compute_capacity(),
        .shaper_burst_bytes = draw_number(LinkKey::shaper_burst_bytes),
        .queue_report_interval = draw_milliseconds(LinkKey::queue_report_ms),
        .policer_bits_per_second = draw_rate(LinkKey::policer_mbps),
        .policer_burst_bytes = draw_number(LinkKey::policer_burst_bytes, kDefaultPolicerBurstBytes),
        .reorder_ratio = draw_number(LinkKey::reorder_percent) / 100,
        .reorder_delay = draw_milliseconds(LinkKey::reorder_ms, kDefaultReorderMs),
        .duplicate_ratio = draw_number(LinkKey::duplicate_percent) / 100,
        .corrupt_ratio = draw_number(LinkKey::corrupt_percent) / 100,
        .replay_ratio = draw_number(LinkKey::replay_percent) / 100,
        .max_replay_delay = draw_milliseconds(LinkKey::replay_ms, kDefaultReplayMs),
        .forge_ratio = draw_number(LinkKey::forge_percent) / 100,
        .nat_timeout = from_seconds(draw_number(LinkKey::nat_timeout_s)),
        .modem = make_modem_parameters(),
        .state = find_setting(&LinkSettings::state).value_or(emulation::LinkState::up),
        .failure_location = find_setting(&LinkSettings::failure_location)
                                .value_or(emulation::FailureLocation::path),
        .trace = find_setting(&LinkSettings::trace),
    };
    parameters.mtu_bytes = std::lround(draw_number(LinkKey::mtu_bytes, parameters.mtu_bytes));
    return parameters;
  }

 private:
  [[nodiscard]] emulation::ModemParameters make_modem_parameters() const {
    using enum LinkKey;
    const double handover_rate = draw_number(handovers_per_minute);
    return {
        .grant_interval = draw_milliseconds(grant_interval_ms),
        .grant_request_delay = draw_milliseconds(grant_request_ms),
        .grant_timeout = draw_milliseconds(grant_timeout_ms, kDefaultGrantTimeoutMs),
        .harq_ratio = draw_number(harq_percent) / 100,
        .harq_delay = draw_milliseconds(harq_delay_ms, kDefaultHarqDelayMs),
        .drx_cycle = draw_milliseconds(drx_cycle_ms),
        .drx_on_duration = draw_milliseconds(drx_on_ms, kDefaultDrxOnMs),
        .drx_inactivity_timeout = draw_milliseconds(drx_inactivity_ms, kDefaultDrxInactivityMs),
        .idle_timeout = from_seconds(draw_number(idle_timeout_s)),
        .promotion_delay = draw_milliseconds(promotion_ms, kDefaultPromotionMs),
        .handover_interval =
            from_seconds(handover_rate < kMinHandoversPerMinute ? 0 : 60 / handover_rate),
        .handover_duration = draw_milliseconds(handover_ms, kDefaultHandoverMs),
        .max_cell_delay = draw_milliseconds(cell_delay_ms),
    };
  }

  /// Returns the last non-empty result of `get_setting(LinkSettings)`, or an empty one.
  template <typename Function>
  [[nodiscard]] std::decay_t<std::invoke_result_t<Function, const LinkSettings&>> find_setting(
      Function get_setting) const {
    for (const Event* event : std::views::reverse(events_)) {
      if (auto setting = std::invoke(get_setting, event->link[direction_])) {
        return setting;
      }
    }
    return std::invoke(get_setting, scenario_.paths[link_.path].link[direction_]);
  }

  /// A robot has the same quantile of `key` in both directions and in every event.
  [[nodiscard]] double draw_number(LinkKey key, double default_value = 0) const {
    const Interval<double>* interval = find_setting([key](const LinkSettings& settings) {
      const auto position = settings.numbers.find(key);
      return position == settings.numbers.end() ? nullptr : &position->second;
    });
    if (interval == nullptr) {
      return default_value;
    }
    emulation::RandomStream random{scenario_.seed,
                                   emulation::RandomPurpose::link_parameter,
                                   {link_.robot, link_.path, static_cast<std::uint64_t>(key)}};
    return std::lerp(interval->min, interval->max, random.draw_fraction());
  }

  [[nodiscard]] Duration draw_milliseconds(LinkKey key, double default_value = 0) const {
    return from_milliseconds(draw_number(key, default_value));
  }

  [[nodiscard]] double draw_rate(LinkKey key) const {
    return draw_number(key, kUnlimitedRate) * kBitsPerMegabit;
  }

  /// The capacity follows from the first finite, positive rate: normally the initial one.
  [[nodiscard]] double compute_capacity() const {
    for (std::size_t event_count = 0; event_count <= events_.size(); ++event_count) {
      const LinkResolver earlier{scenario_, link_, direction_, events_.first(event_count)};
      double rate = earlier.draw_rate(LinkKey::rate_mbps);
      if (const auto trace = earlier.find_setting(&LinkSettings::trace)) {
        rate = trace->get_mean_bits_per_second().value_or(rate);
      }
      if (rate > 0 && rate != kUnlimitedRate) {
        return compute_queue_bytes(rate, draw_number(LinkKey::queue_ms, kDefaultQueueMs));
      }
    }
    return 0;
  }

  const Scenario& scenario_;
  const emulation::LinkConfig& link_;
  Direction direction_;
  ActiveEvents events_;
};

emulation::LinkConfig make_link_config(const Scenario& scenario, std::uint32_t robot,
                                       std::size_t path) {
  emulation::LinkConfig link{.robot = robot, .path = static_cast<std::uint8_t>(path)};
  const auto is_on_link = [&](const Event& event, EventKind kind) {
    return event.kind == kind && event.path == path && event.robots.contains(robot);
  };
  for (const Direction direction : emulation::kDirections) {
    link.parameters[direction] = make_event_schedule(
        scenario, robot,
        [&](const Event& event) { return is_on_link(event, EventKind::change_path); },
        [&](ActiveEvents events) {
          return LinkResolver{scenario, link, direction, events}.make_parameters();
        });
  }
  for (std::size_t index = 0; index < scenario.events.size(); ++index) {
    if (is_on_link(scenario.events[index], EventKind::rebind)) {
      link.rebind_times.push_back(get_event_window(scenario, index, robot).at);
    }
  }
  std::ranges::sort(link.rebind_times);
  return link;
}

/// Returns the schedule of the optional value that `get_setting(BottleneckSettings)` selects.
template <typename Value>
emulation::Schedule<Value> make_bottleneck_schedule(const Scenario& scenario, std::size_t index,
                                                    Value initial, Value unit,
                                                    const auto& get_setting) {
  return make_event_schedule(
      scenario, 0, [&](const Event& event) { return event.bottleneck == index; },
      [&](ActiveEvents events) -> Value {
        Value value = initial;
        for (const Event* event : events) {
          value = std::invoke(get_setting, event->bottleneck_settings).value_or(value);
        }
        return value * unit;
      });
}

emulation::BottleneckConfig make_bottleneck_config(const Scenario& scenario, std::size_t index) {
  const Bottleneck& bottleneck = scenario.bottlenecks[index];
  emulation::BottleneckConfig config{
      .name = bottleneck.name,
      .queue_bytes =
          compute_queue_bytes(bottleneck.rate_mbps * kBitsPerMegabit, bottleneck.queue_ms),
      .robots_per_instance = bottleneck.robots_per_instance,
      .cross_traffic_bits_per_second =
          make_bottleneck_schedule(scenario, index, bottleneck.cross_traffic_mbps, kBitsPerMegabit,
                                   &BottleneckSettings::cross_traffic_mbps),
      .bulk_flow_count = make_bottleneck_schedule(scenario, index, bottleneck.bulk_flows, 1U,
                                                  &BottleneckSettings::bulk_flows),
  };
  for (const Direction direction : emulation::kDirections) {
    config.bits_per_second[direction] = make_bottleneck_schedule(
        scenario, index, bottleneck.rate_mbps, kBitsPerMegabit,
        [&](const BottleneckSettings& settings) { return settings.rate_mbps[direction]; });
  }
  return config;
}

}  // namespace

emulation::NetworkConfig make_network_config(const Scenario& scenario) {
  emulation::NetworkConfig config{.seed = scenario.seed,
                                  .robot_count = scenario.get_client_count(),
                                  .warmup = scenario.warmup,
                                  .duration = scenario.duration};
  for (std::uint32_t gateway = 0; gateway < scenario.gateway_count; ++gateway) {
    const Zone* const zone = scenario.find_zone(gateway);
    config.gateway_delays.push_back(zone == nullptr ? Duration{} : zone->delay);
  }
  for (std::size_t index = 0; index < scenario.bottlenecks.size(); ++index) {
    config.bottlenecks.push_back(make_bottleneck_config(scenario, index));
  }
  for (std::size_t index = 0; index < scenario.paths.size(); ++index) {
    const PathSpec& path = scenario.paths[index];
    config.paths.push_back({path.name, path.via});
    for (std::uint32_t robot = path.robots.begin; robot < path.robots.end; ++robot) {
      config.links.push_back(make_link_config(scenario, robot, index));
    }
  }
  return config;
}

}  // namespace mpdgram::scenario
