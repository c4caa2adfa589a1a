// Every label value is the name of an enumerator or, on a robot, of one of its own paths. No peer
// can add a series, and a gateway has the same series for 3 robots and for 3,000.

#include "daemon/status/metrics.h"

#include <map>

#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>

#include "base/duration_math.h"
#include "base/error.h"
#include "base/software_version.h"
#include "daemon/common/logging.h"
#include "daemon/status/membership_report.h"

namespace mpdgram::daemon {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

class FamilyList {
 public:
  /// Starts a family: a counter if `name` ends with "_total", and otherwise a gauge.
  FamilyList& add_family(std::string_view name, std::string_view help) {
    families_.push_back({.name = fmt::format("mpdgram_{}", name),
                         .help = std::string{help},
                         .type = name.ends_with("_total") ? prometheus::MetricType::Counter
                                                          : prometheus::MetricType::Gauge});
    return *this;
  }

  template <typename Number>
  void add_sample(Number value, Labels labels = {}) {
    families_.back().metric.push_back({.label = std::move(labels),
                                       .counter = {static_cast<double>(value)},
                                       .gauge = {static_cast<double>(value)}});
  }

  /// Adds one sample for each value of `Enum`, which indexes `counts`.
  template <typename Enum, typename Counts>
  void add_samples(const std::string& label, const Counts& counts) {
    for (std::size_t index = 0; index < counts.size(); ++index) {
      add_sample(counts[index], {{label, std::string{to_string(static_cast<Enum>(index))}}});
    }
  }

  /// Returns a visitor of base/statistics_table.h that adds a family for each statistic.
  auto make_statistic_writer(std::string_view prefix) {
    return [this, prefix](const Statistic& statistic, std::uint64_t value) {
      const std::string_view suffix = statistic.kind == Statistic::Kind::counter ? "_total" : "";
      add_family(fmt::format("{}{}{}", prefix, statistic.name, suffix), statistic.description)
          .add_sample(value);
    };
  }

  std::vector<prometheus::MetricFamily> take_families() { return std::move(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
};

void add_datagram_families(FamilyList& list, const StatusReport& report) {
  const DatagramCounters& datagrams = report.totals.datagrams;
  visit_datagram_statistics(list.make_statistic_writer("datagrams_"), datagrams);
  list.add_family("datagrams_refused_total", "Datagrams offered but never transmitted.")
      .add_samples<RefusalReason>("reason", datagrams.refused);
  list.add_family("packets_dropped_total", "Received packets that were discarded.")
      .add_samples<DropReason>("reason", datagrams.dropped);
  list.add_family("channel_received_total", "Datagrams read from UDP applications.")
      .add_sample(report.channel_totals.received);
  list.add_family("channel_forwarded_total", "Datagrams sent to UDP applications.")
      .add_sample(report.channel_totals.forwarded);
  list.add_family("channel_dropped_total", "Datagrams discarded by the UDP channels.")
      .add_samples<ChannelDropReason>("reason", report.channel_totals.dropped);
}

void add_peer_families(FamilyList& list, const StatusReport& report) {
  std::array<std::size_t, kHealthCount> peer_counts{};
  std::array<std::size_t, kPathStatusCount> path_counts{};
  std::size_t bottleneck_count = 0;
  std::size_t lease_count = 0;
  for (const PeerReport& peer : report.peers) {
    ++peer_counts[static_cast<std::size_t>(peer.health)];
    lease_count += peer.snapshot->operator_name.empty() ? 0 : 1;
    for (const PathStatistics& path : peer.snapshot->connection.paths) {
      ++path_counts[static_cast<std::size_t>(get_two_way_status(path))];
      bottleneck_count += path.has_shared_bottleneck ? 1 : 0;
    }
  }
  list.add_family("peers", "Peers by health.").add_samples<Health>("health", peer_counts);
  list.add_family("paths", "Paths by status.").add_samples<PathStatus>("status", path_counts);
  list.add_family("shared_bottleneck_paths", "Paths that share a congested queue.")
      .add_sample(bottleneck_count);
  list.add_family("operator_leases", "Robots that an operator holds.").add_sample(lease_count);
  list.add_family("connection_resets_total", "Connections that ended.")
      .add_samples<ResetReason>("reason", report.totals.resets);
}

void add_membership_families(FamilyList& list, const StatusReport& report) {
  const MembershipReport membership = build_membership_report(report);
  list.add_family("outdated_gateway_list_peers", "Peers with an older gateway list.")
      .add_sample(membership.peers_with_older_list.size());
  list.add_family("previous_key_peers", "Peers that know this gateway only by a previous key.")
      .add_sample(membership.peers_with_previous_key.size());
}

void add_host_families(FamilyList& list, const StatusReport& report) {
  const Statistics& totals = report.totals;
  list.add_family("info", "The role of the daemon.")
      .add_sample(1, {{"role", std::string{to_string(report.identity.role)}},
                      {"version", format_version(get_software_version())}});
  visit_endpoint_statistics(list.make_statistic_writer(""), totals);
  list.add_family("log_delay_seconds", "How long the oldest log record has waited for the disk.")
      .add_sample(to_seconds(totals.log_delay));
  list.add_family("reload_failed", "1 if the robots, operators or gateways file is not in use.")
      .add_sample(!report.file_errors.reload.empty());
  list.add_family("snapshot_age_seconds", "Time since the slowest worker published statistics.")
      .add_sample(to_seconds(report.snapshot_age));
}

void add_path_families(FamilyList& list, std::span<const PathStatistics> paths) {
  // While a path rejoins it can have two subflows, and a series must not appear twice.
  std::map<std::string, const PathStatistics*> paths_by_name;
  for (const PathStatistics& path : paths) {
    paths_by_name.emplace(escape_text(path.name), &path);
  }
  const auto add_family = [&](std::string_view name, std::string_view help, auto get_value) {
    list.add_family(name, help);
    for (const auto& [path_name, path] : paths_by_name) {
      list.add_sample(std::invoke(get_value, *path), {{"path", path_name}});
    }
  };
  add_family("path_usable", "1 unless the path is faulty.",
             [](const PathStatistics& path) { return !is_faulty(path); });
  add_family("path_rtt_seconds", "Smoothed round-trip time.",
             [](const PathStatistics& path) { return to_seconds(path.smoothed_rtt); });
  add_family("path_loss_ratio", "Uplink packet loss.", &PathStatistics::loss_ratio);
  add_family("path_sent_bytes_total", "IP bytes sent.", &PathStatistics::bytes_sent);
  add_family("path_received_bytes_total", "IP bytes received.", &PathStatistics::bytes_received);
}

class ReportCollectable final : public prometheus::Collectable {
 public:
  explicit ReportCollectable(std::function<StatusReport()> get_report)
      : get_report_(std::move(get_report)) {}

  [[nodiscard]] std::vector<prometheus::MetricFamily> Collect() const override {
    const StatusReport report = get_report_();
    FamilyList list;
    add_host_families(list, report);
    add_peer_families(list, report);
    add_membership_families(list, report);
    add_datagram_families(list, report);
    if (report.identity.role == DaemonRole::robot) {
      const ConnectionStatistics& connection = report.peers.front().snapshot->connection;
      list.add_family("send_rate_bytes_per_second", "The sustainable payload rate.")
          .add_sample(connection.send_rate.bits_per_second / 8);
      add_path_families(list, connection.paths);
    }
    return list.take_families();
  }

 private:
  std::function<StatusReport()> get_report_;
};

}  // namespace

class MetricsServer {
 public:
  MetricsServer(SocketAddress address, std::function<StatusReport()> get_report)
      : collectable_(std::make_shared<ReportCollectable>(std::move(get_report))),
        // The timeout keeps a silent client from occupying a thread for long.
        exposer_(std::vector<std::string>{"listening_ports", to_string(address), "num_threads", "2",
                                          "request_timeout_ms", "2000"}) {
    exposer_.RegisterCollectable(collectable_);
    address.port = static_cast<std::uint16_t>(exposer_.GetListeningPorts().front());
    log_message(LogLevel::info, "metrics at http://{}/metrics", to_string(address));
  }

 private:
  std::shared_ptr<prometheus::Collectable> collectable_;
  prometheus::Exposer exposer_;
};

Result<std::shared_ptr<MetricsServer>> open_metrics_server(
    const SocketAddress& address, std::function<StatusReport()> get_report) {
  try {
    return std::make_shared<MetricsServer>(address, std::move(get_report));
  } catch (const std::runtime_error&) {
    return make_error(
        "cannot serve metrics at {}: the TCP port is in use or not permitted, or the "
        "address is not local",
        to_string(address));
  }
}

}  // namespace mpdgram::daemon
