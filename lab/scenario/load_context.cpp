#include "lab/scenario/load_context.h"

#include <array>

#include "lab/emulation/trace.h"

namespace mpdgram::scenario {
namespace {

struct LinkKeySyntax {
  LinkKey key;
  std::string_view name;
  Limits limits;
};

constexpr Limits kPercentLimits{0, 100};

constexpr auto kLinkKeys = std::to_array<LinkKeySyntax>({
    {LinkKey::delay_ms, "delay_ms", kDelayLimitsMs},
    {LinkKey::jitter_ms, "jitter_ms", kDelayLimitsMs},
    {LinkKey::loss_percent, "loss_percent", kPercentLimits},
    {LinkKey::loss_burst, "loss_burst", {1, 1'000'000}},
    {LinkKey::rate_mbps, "rate_mbps", kRateLimitsMbps},
    {LinkKey::queue_ms, "queue_ms", kDelayLimitsMs},
    {LinkKey::shaper_burst_bytes, "shaper_burst_bytes", {0, 1e9}},
    {LinkKey::queue_report_ms, "queue_report_ms", {1, 1000}},
    {LinkKey::policer_mbps, "policer_mbps", {0.001, kRateLimitsMbps.max}},
    {LinkKey::policer_burst_bytes, "policer_burst_bytes", {68, 1e9}},
    {LinkKey::reorder_percent, "reorder_percent", kPercentLimits},
    {LinkKey::reorder_ms, "reorder_ms", kDelayLimitsMs},
    {LinkKey::duplicate_percent, "duplicate_percent", kPercentLimits},
    {LinkKey::corrupt_percent, "corrupt_percent", kPercentLimits},
    {LinkKey::replay_percent, "replay_percent", kPercentLimits},
    {LinkKey::forge_percent, "forge_percent", kPercentLimits},
    {LinkKey::nat_timeout_s, "nat_timeout_s", kTimeLimitsSeconds},
    {LinkKey::mtu_bytes, "mtu_bytes", {68, 65'535, true}},
    {LinkKey::replay_ms, "replay_ms", kDelayLimitsMs},
    {LinkKey::grant_interval_ms, "grant_interval_ms", kDelayLimitsMs},
    {LinkKey::grant_request_ms, "grant_request_ms", kDelayLimitsMs},
    {LinkKey::grant_timeout_ms, "grant_timeout_ms", kDelayLimitsMs},
    {LinkKey::harq_percent, "harq_percent", kPercentLimits},
    {LinkKey::harq_delay_ms, "harq_delay_ms", kDelayLimitsMs},
    {LinkKey::drx_cycle_ms, "drx_cycle_ms", {0, 10'240}},
    {LinkKey::drx_on_ms, "drx_on_ms", kDelayLimitsMs},
    {LinkKey::drx_inactivity_ms, "drx_inactivity_ms", kDelayLimitsMs},
    {LinkKey::idle_timeout_s, "idle_timeout_s", kTimeLimitsSeconds},
    {LinkKey::promotion_ms, "promotion_ms", kDelayLimitsMs},
    {LinkKey::handovers_per_minute, "handovers_per_minute", {0, 600}},
    {LinkKey::handover_ms, "handover_ms", kDelayLimitsMs},
    {LinkKey::cell_delay_ms, "cell_delay_ms", kDelayLimitsMs},
});

}  // namespace

LoadContext::LoadContext(std::filesystem::path directory, std::uint32_t file_robot_count,
                         std::uint32_t robot_count)
    : directory_(std::move(directory)),
      file_robot_count_(file_robot_count),
      robot_count_(robot_count) {}

RobotRange LoadContext::read_robots(TableReader& table) const {
  const RobotRange range = table.read_index_range("robots", file_robot_count_)
                               .value_or(RobotRange{0, file_robot_count_});
  return {rescale_count(range.begin), rescale_count(range.end)};
}

void LoadContext::read_link_settings(TableReader& table, LinkSettings& settings) {
  for (const auto& [key, name, limits] : kLinkKeys) {
    if (const auto interval = table.read_interval(name, limits)) {
      settings.numbers[key] = *interval;
    }
  }
  if (const auto state =
          table.read_enum<emulation::LinkState>("state", {"up", "blackhole", "down"})) {
    settings.state = state;
  }
  if (const auto location = table.read_enum<emulation::FailureLocation>(
          "failure_location", {"path", "robot", "gateway"})) {
    settings.failure_location = location;
  }
  if (const auto file_name = table.read_string("trace")) {
    if (!traces_.contains(*file_name)) {
      auto trace = emulation::load_trace(directory_ / *file_name);
      if (!trace) {
        table.reject_key("trace", trace.error().message);
      }
      traces_[*file_name] = std::make_shared<const emulation::Trace>(*std::move(trace));
    }
    settings.trace = traces_[*file_name];
  }
}

BottleneckSettings LoadContext::read_bottleneck_settings(TableReader& table,
                                                         const Bottleneck& bottleneck) const {
  const bool is_fleet_wide = bottleneck.robots_per_instance == 0;
  const auto read_rate = [&](std::string_view key, Limits limits) {
    const auto rate = table.read_number(key, limits);
    return rate && is_fleet_wide ? *rate * robot_count_ / file_robot_count_ : rate;
  };
  const auto rate_mbps = read_rate("rate_mbps", kRateLimitsMbps);
  const auto bulk_flows = table.read_count("bulk_flows", 0, kMaxBulkFlowCount);
  return {.rate_mbps = {rate_mbps, rate_mbps},
          .cross_traffic_mbps = read_rate("cross_traffic_mbps", kCrossTrafficLimitsMbps),
          .bulk_flows = bulk_flows && is_fleet_wide ? rescale_count(*bulk_flows) : bulk_flows};
}

std::uint32_t LoadContext::rescale_count(std::uint32_t count) const {
  return (std::uint64_t{count} * robot_count_ + file_robot_count_ - 1) / file_robot_count_;
}

}  // namespace mpdgram::scenario
