#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "lab/emulation/access_stage.h"
#include "lab/emulation/bottleneck.h"
#include "lab/emulation/delay_stage.h"
#include "lab/emulation/nat.h"
#include "lab/emulation/network_statistics.h"
#include "lab/emulation/queue_reporter.h"

namespace mpdgram::emulation {

/// The links and bottlenecks of a network, without I/O, clocks or stored packets. The simulator and
/// the real-time emulator both pass each packet through these stages:
///
///     uplink NAT, enter_link, cross_bottleneck for each one, leave_link, downlink NAT
///
/// Each stage advances `Packet::time`, or returns false to drop the packet. One stage of one link
/// must be used by one thread at a time; everything else may run concurrently.
class LinkModel {
 public:
  /// No packet may be sent before `origin`.
  LinkModel(NetworkConfig config, TimePoint origin);

  [[nodiscard]] const NetworkConfig& get_config() const { return config_; }
  [[nodiscard]] TrafficPeriod& get_period() { return period_; }

  /// The functions below require a link for which this returns true.
  [[nodiscard]] bool has_link(std::uint32_t robot, std::size_t path) const;
  /// Returns null unless the link has a `queue_report_interval`.
  [[nodiscard]] QueueReporter* find_queue_reporter(const Flow& flow) {
    return get_link(flow).queue_reporter.get();
  }
  [[nodiscard]] Nat& get_nat(const Flow& flow) { return get_link(flow).nat; }

  /// Call it in order of `packet.time` over both directions of a link, and again if it sets
  /// `packet.is_deferred`. `statistics`, from make_empty_statistics, belongs to the calling thread.
  [[nodiscard]] bool enter_link(Packet& packet, NetworkStatistics& statistics);
  /// Call it in order of `packet.time`, while `packet.remaining_bottleneck_count` is positive.
  [[nodiscard]] bool cross_bottleneck(Packet& packet, NetworkStatistics& statistics);
  /// Appends duplicates, replays and forgeries to `injected`.
  [[nodiscard]] bool leave_link(Packet& packet, BufferPool& pool, std::vector<Packet>& injected);

  /// Simulates background traffic until `now`, so that the next packet need not wait for that.
  void advance_bottlenecks(TimePoint now);
  /// Adds each bottleneck's capacity and carried bytes until `now` to `statistics`.
  void add_utilization(TimePoint now, NetworkStatistics& statistics);

 private:
  struct Link {
    Nat nat;
    Modem modem;
    PerDirection<AccessStage> access_stages;
    PerDirection<DelayStage> delay_stages;
    std::unique_ptr<QueueReporter> queue_reporter;
  };
  using BottleneckInstance = PerDirection<std::unique_ptr<Bottleneck>>;

  void add_link(const LinkConfig& link, TimePoint origin);
  void add_bottleneck_instance(std::size_t bottleneck_index, std::uint32_t robot, TimePoint origin);
  Link& get_link(const Flow& flow) {
    return *links_[flow.robot * config_.paths.size() + flow.path];
  }

  NetworkConfig config_;
  TrafficPeriod period_;
  /// By robot, then path. Null where the robot lacks the path.
  std::vector<std::unique_ptr<Link>> links_;
  /// By bottleneck, then instance. Null where no link crosses the instance.
  std::vector<std::vector<BottleneckInstance>> bottlenecks_;
};

}  // namespace mpdgram::emulation
