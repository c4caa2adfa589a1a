#include "takeover/lease/link_reporter.h"

#include "takeover/host.h"

namespace mpdgram::takeover {
namespace {

constexpr Duration kLinkReportInterval = std::chrono::milliseconds{500};
/// Three of an observer's requests.
constexpr Duration kSubscriberTimeout = std::chrono::milliseconds{1500};

}  // namespace

std::optional<LinkQuality> LinkReporter::poll_report(const Robot& robot, Epoch epoch) {
  const TimePoint now = robot.get_time();
  if (now > request_time_ + kSubscriberTimeout) {
    return std::nullopt;
  }
  Statistics statistics = robot.get_statistics();
  const auto current =
      std::ranges::find(statistics.connections, epoch, &ConnectionStatistics::epoch);
  if (current == statistics.connections.end()) {
    return std::nullopt;
  }
  std::ranges::move(statistics.unconnected_paths, std::back_inserter(current->paths));
  LinkQuality quality{.bits_per_second = current->send_rate.bits_per_second};
  std::vector<bool> outages;
  for (const PathStatistics& path : current->paths) {
    const PathStatus status = endpoint::get_two_way_status(path);
    quality.paths.push_back({path.name, status, path.smoothed_rtt, path.loss_ratio});
    outages.push_back(status == PathStatus::failed || path.smoothed_rtt == Duration{});
    if (!outages.back() &&
        (quality.robot_rtt == Duration{} || path.smoothed_rtt < quality.robot_rtt)) {
      quality.robot_rtt = path.smoothed_rtt;
    }
  }
  const bool has_changed = std::exchange(outages_, outages) != outages;
  if (!has_changed && now < report_time_ - kTickInterval / 2) {
    return std::nullopt;
  }
  // A change is repeated, because the failing path may lose its report.
  report_time_ = now + (has_changed ? kTickInterval : kLinkReportInterval);
  return quality;
}

}  // namespace mpdgram::takeover
