#include "lab/emulation/link_model.h"

#include <utility>

#include "core/wire/multipath_options.h"
#include "core/wire/packet.h"

namespace mpdgram::emulation {
namespace {

/// Far longer than a trace, so that the offset modulo the trace's length is uniform.
constexpr Duration kMaxTraceOffset = std::chrono::days{3650};

bool has_datagram(const Packet& packet) {
  const std::optional<wire::PacketView> view = wire::parse_packet(packet.bytes);
  return view && wire::find_datagram_sequence(*view);
}

}  // namespace

LinkModel::LinkModel(NetworkConfig config, TimePoint origin)
    : config_(std::move(config)),
      period_(config_.warmup, config_.duration),
      links_(config_.robot_count * config_.paths.size()),
      bottlenecks_(config_.bottlenecks.size()) {
  for (const LinkConfig& link : config_.links) {
    add_link(link, origin);
    for (const std::size_t index : config_.paths[link.path].bottlenecks) {
      add_bottleneck_instance(index, link.robot, origin);
    }
  }
}

bool LinkModel::has_link(std::uint32_t robot, std::size_t path) const {
  const std::size_t path_count = config_.paths.size();
  return robot < config_.robot_count && path < path_count && links_[robot * path_count + path];
}

bool LinkModel::enter_link(Packet& packet, NetworkStatistics& statistics) {
  const Flow& flow = packet.flow;
  Link& link = get_link(flow);
  const bool is_counted = packet.is_deferred;
  const auto queue_delay = link.access_stages[flow.direction].admit_packet(packet, link.modem);
  const bool is_admitted = queue_delay || packet.is_deferred;
  packet.remaining_bottleneck_count = config_.paths[flow.path].bottlenecks.size();
  if (is_counted) {
    return is_admitted;
  }

  PathUsage& usage = statistics.paths[flow.path];
  if (period_.is_measured(packet.send_time)) {
    usage.wire_bytes[flow.direction] += packet.get_wire_size();
    ++usage.packet_count[flow.direction];
    usage.datagram_count[flow.direction] += has_datagram(packet) ? 1 : 0;
  }
  if (const auto interval = period_.find_interval(packet.send_time)) {
    usage.wire_bytes_timeline[*interval] += packet.get_wire_size();
    if (queue_delay && flow.direction == Direction::up) {
      usage.queue.add_packet(*interval, *queue_delay);
    }
  }
  return is_admitted;
}

bool LinkModel::cross_bottleneck(Packet& packet, NetworkStatistics& statistics) {
  const Flow& flow = packet.flow;
  const auto& route = config_.paths[flow.path].bottlenecks;
  const std::size_t remaining_count = packet.remaining_bottleneck_count--;
  const bool is_uplink = flow.direction == Direction::up;
  const std::size_t index = route[is_uplink ? route.size() - remaining_count : remaining_count - 1];
  auto& instance = bottlenecks_[index][config_.bottlenecks[index].get_instance_index(flow.robot)];
  const TimePoint entry_time = packet.time;
  const auto queue_delay = instance[flow.direction]->admit_packet(packet);

  BottleneckUsage& usage = statistics.bottlenecks[index];
  if (is_uplink && period_.is_measured(entry_time)) {
    ++usage.arrived_packet_count;
    ++(queue_delay ? usage.queue_delay_histogram[get_delay_bucket(*queue_delay)]
                   : usage.dropped_packet_count);
  }
  if (const auto interval = period_.find_interval(entry_time);
      is_uplink && interval && queue_delay) {
    usage.queue.add_packet(*interval, *queue_delay);
  }
  return queue_delay.has_value();
}

bool LinkModel::leave_link(Packet& packet, BufferPool& pool, std::vector<Packet>& injected) {
  DelayStage& stage = get_link(packet.flow).delay_stages[packet.flow.direction];
  const std::size_t first_copy_index = injected.size();
  if (!stage.propagate_packet(packet, pool, injected)) {
    return false;
  }
  // This follows the stage, which keeps the link's order: a near zone need not wait for a far one.
  if (packet.flow.gateway < config_.gateway_delays.size()) {
    const Duration delay = config_.gateway_delays[packet.flow.gateway];
    packet.time += delay;
    for (Packet& copy : std::span{injected}.subspan(first_copy_index)) {
      copy.time += delay;
    }
  }
  return true;
}

void LinkModel::advance_bottlenecks(TimePoint now) {
  for (const auto& instances : bottlenecks_) {
    for (const BottleneckInstance& instance : instances) {
      if (instance.up) {
        instance.up->advance_time(now);
      }
    }
  }
}

void LinkModel::add_utilization(TimePoint now, NetworkStatistics& statistics) {
  for (std::size_t index = 0; index < bottlenecks_.size(); ++index) {
    for (const BottleneckInstance& instance : bottlenecks_[index]) {
      if (instance.up) {
        instance.up->add_utilization(now, statistics.bottlenecks[index]);
      }
    }
  }
}

void LinkModel::add_link(const LinkConfig& link, TimePoint origin) {
  RandomStream offset_random{config_.seed, RandomPurpose::trace_offset, {link.robot}};
  const TimePoint trace_origin = origin - offset_random.draw_duration(kMaxTraceOffset);
  const auto make_random = [&](RandomPurpose purpose, Direction direction) {
    return RandomStream{
        config_.seed, purpose, {link.robot, link.path, static_cast<std::uint64_t>(direction)}};
  };
  const std::uint64_t handover_seed = make_random(RandomPurpose::handover, {}).draw_integer();
  const LinkConditions up{link.parameters.up, period_, trace_origin, handover_seed};
  const LinkConditions down{link.parameters.down, period_, trace_origin, handover_seed};
  const Duration report_interval = link.parameters.up.initial.queue_report_interval;
  links_[link.robot * config_.paths.size() + link.path] = std::make_unique<Link>(Link{
      .nat = {link, period_},
      .modem = Modem{make_random(RandomPurpose::modem, {})},
      .access_stages = {{up, make_random(RandomPurpose::loss, Direction::up)},
                        {down, make_random(RandomPurpose::loss, Direction::down)}},
      .delay_stages = {{up, make_random(RandomPurpose::propagation, Direction::up)},
                       {down, make_random(RandomPurpose::propagation, Direction::down)}},
      .queue_reporter = report_interval > Duration{}
                            ? std::make_unique<QueueReporter>(up, report_interval)
                            : nullptr,
  });
}

void LinkModel::add_bottleneck_instance(std::size_t bottleneck_index, std::uint32_t robot,
                                        TimePoint origin) {
  const BottleneckConfig& config = config_.bottlenecks[bottleneck_index];
  auto& instances = bottlenecks_[bottleneck_index];
  instances.resize(config.get_instance_index(config_.robot_count - 1) + 1);
  const std::size_t index = config.get_instance_index(robot);
  if (instances[index].up) {
    return;
  }
  const double share = config.instance_shares.empty() ? 1 : config.instance_shares[index];
  const RandomStream random{config_.seed, RandomPurpose::cross_traffic, {bottleneck_index, index}};
  for (const Direction direction : kDirections) {
    instances[index][direction] =
        std::make_unique<Bottleneck>(config, direction, share, period_, origin, random);
  }
}

}  // namespace mpdgram::emulation
