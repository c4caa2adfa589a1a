// A window has four phases, with a barrier after each of the first three:
//
// 1. The endpoints run. Each sent packet is posted to the shard of its robot.
// 2. Each shard passes the packets of its robots through their access stages.
// 3. One shard per direction passes the packets that reach a bottleneck in this window through it.
// 4. Each shard collects the packets that will arrive at its endpoints.
//
// No phase reads a mailbox that the same or an overlapping phase writes, so there are no locks.

#include "lab/emulation/virtual_network.h"

#include <algorithm>
#include <barrier>
#include <optional>
#include <tuple>
#include <utility>

#include "base/prefetch.h"
#include "lab/emulation/link_model.h"
#include "lab/emulation/packet_queue.h"

namespace mpdgram::emulation {
namespace {

constexpr Duration kMaxWindow = std::chrono::milliseconds{50};

/// What one shard hands to another.
struct alignas(kCacheLineSize) Mailbox {
  std::vector<Packet> sent;                          ///< Written in phase 1, read in 2.
  std::vector<BufferPool::Buffer> released_buffers;  ///< Written in phase 1, read in 2.
  std::vector<Packet> bottleneck_bound;              ///< Written in phase 2, read in 3.
  std::vector<Packet> arriving;                      ///< Written in phases 2 and 3, read in 4.
};

struct SharedState {
  SharedState(NetworkConfig config, ShardAssignment shard_assignment)
      : model(std::move(config), TimePoint{}),
        assignment(std::move(shard_assignment)),
        mailboxes(assignment.shard_count, std::vector<Mailbox>(assignment.shard_count)),
        barrier(static_cast<std::ptrdiff_t>(assignment.shard_count)) {}

  LinkModel model;
  ShardAssignment assignment;
  std::vector<std::vector<Mailbox>> mailboxes;  ///< By receiving shard, then sending shard.
  std::barrier<> barrier;
};

class alignas(kCacheLineSize) Shard final : public NetworkShard {
 public:
  Shard(SharedState& shared, std::uint16_t index)
      : shared_(shared),
        model_(shared.model),
        index_(index),
        pool_(index),
        remote_buffers_(shared.assignment.shard_count),
        statistics_(make_empty_statistics(model_.get_config())) {}

  void send(TimePoint now, const Flow& flow, std::span<const std::byte> bytes) override {
    if (!model_.has_link(flow.robot, flow.path) ||
        flow.gateway >= shared_.assignment.gateway_shards.size()) {
      return;
    }
    Packet packet = pool_.make_packet(now, flow, bytes);
    if (flow.direction == Direction::up) {
      packet.flow.mapping = model_.get_nat(flow).refresh_mapping(now);
      if (QueueReporter* const reporter = model_.find_queue_reporter(flow)) {
        reporter->add_packet(now, packet.get_wire_size());
      }
    }
    get_outbox(shared_.assignment.robot_shards[flow.robot]).sent.push_back(std::move(packet));
  }

  QueueReporter* find_queue_reporter(const Flow& flow) override {
    return model_.has_link(flow.robot, flow.path) ? model_.find_queue_reporter(flow) : nullptr;
  }

  void reset_mappings(std::uint32_t robot) override {
    for (Flow flow{.robot = robot}; flow.path < kMaxPathCount; ++flow.path) {
      if (model_.has_link(robot, flow.path)) {
        model_.get_nat(flow).discard_mapping();
      }
    }
  }

  void change_source_port(TimePoint now, std::uint32_t robot, std::uint8_t path) override {
    model_.get_nat({.robot = robot, .path = path}).add_mapping(now);
  }

  TimePoint get_next_arrival_time() override { return arrivals_.get_next_time(); }

  Packet* poll_arrival(TimePoint now) override {
    while (arrivals_.get_next_time() <= now) {
      Packet& packet = *poll_packet_in_flight();
      if (packet.flow.direction == Direction::up ||
          model_.get_nat(packet.flow).has_mapping(packet.time, packet.flow.mapping)) {
        return &packet;
      }
    }
    return nullptr;
  }

  Packet* poll_packet_in_flight() override {
    if (arrivals_.get_next_time() == kNever) {
      return nullptr;
    }
    if (polled_packet_) {
      release_packet(*polled_packet_);
    }
    return &polled_packet_.emplace(arrivals_.pop_packet());
  }

  void finish_window(TimePoint window_end) override {
    time_ = window_end;
    for (std::size_t shard = 0; shard < remote_buffers_.size(); ++shard) {
      remote_buffers_[shard].swap(get_outbox(shard).released_buffers);
    }
    shared_.barrier.arrive_and_wait();
    run_access_stages(window_end);
    shared_.barrier.arrive_and_wait();
    if (!model_.get_config().bottlenecks.empty()) {
      run_bottlenecks(window_end);
      shared_.barrier.arrive_and_wait();
    }
    collect_packets(&Mailbox::arriving, arrivals_);
  }

  [[nodiscard]] TimePoint get_time() const { return time_; }
  [[nodiscard]] const NetworkStatistics& get_statistics() const { return statistics_; }

 private:
  Mailbox& get_outbox(std::size_t shard) { return shared_.mailboxes[shard][index_]; }
  std::vector<Mailbox>& get_inboxes() { return shared_.mailboxes[index_]; }

  void collect_packets(std::vector<Packet> Mailbox::*packets, PacketQueue& queue) {
    for (Mailbox& inbox : get_inboxes()) {
      for (Packet& packet : inbox.*packets) {
        queue.push_packet(std::move(packet));
      }
      (inbox.*packets).clear();
    }
  }

  void run_access_stages(TimePoint window_end) {
    sent_packets_.clear();
    for (Mailbox& inbox : get_inboxes()) {
      for (BufferPool::Buffer& buffer : inbox.released_buffers) {
        pool_.release_buffer(std::move(buffer));
      }
      inbox.released_buffers.clear();
      for (Packet& packet : inbox.sent) {
        const int sender = packet.flow.direction == Direction::up ? -1 : packet.flow.gateway;
        sent_packets_.emplace_back(packet.time, sender, &packet);
      }
    }
    // A robot and several gateways share a link. One sender's packets are in one vector, in order.
    std::sort(sent_packets_.begin(), sent_packets_.end());
    for (const auto& [time, sender, packet] : sent_packets_) {
      retry_deferred_packets(time);
      enter_link(*packet);
    }
    retry_deferred_packets(window_end - Duration{1});
    for (Mailbox& inbox : get_inboxes()) {
      inbox.sent.clear();
    }
  }

  void retry_deferred_packets(TimePoint now) {
    while (deferred_packets_.get_next_time() <= now) {
      Packet packet = deferred_packets_.pop_packet();
      enter_link(packet);
    }
  }

  void enter_link(Packet& packet) {
    if (!model_.enter_link(packet, statistics_)) {
      release_packet(packet);
    } else if (packet.is_deferred) {
      deferred_packets_.push_packet(std::move(packet));
    } else if (packet.remaining_bottleneck_count == 0) {
      leave_link(packet);
    } else {
      const auto shard =
          static_cast<std::size_t>(packet.flow.direction) % shared_.assignment.shard_count;
      get_outbox(shard).bottleneck_bound.push_back(std::move(packet));
    }
  }

  void run_bottlenecks(TimePoint window_end) {
    collect_packets(&Mailbox::bottleneck_bound, bottleneck_entries_);
    while (bottleneck_entries_.get_next_time() < window_end) {
      Packet packet = bottleneck_entries_.pop_packet();
      if (!model_.cross_bottleneck(packet, statistics_)) {
        release_packet(packet);
      } else if (packet.remaining_bottleneck_count == 0) {
        leave_link(packet);
      } else {
        bottleneck_entries_.push_packet(std::move(packet));
      }
    }
  }

  void leave_link(Packet& packet) {
    injected_packets_.clear();
    if (!model_.leave_link(packet, pool_, injected_packets_)) {
      release_packet(packet);
      return;
    }
    const Flow& flow = packet.flow;
    const ShardAssignment& assignment = shared_.assignment;
    Mailbox& outbox =
        get_outbox(flow.direction == Direction::up ? assignment.gateway_shards[flow.gateway]
                                                   : assignment.robot_shards[flow.robot]);
    outbox.arriving.push_back(std::move(packet));
    std::ranges::move(injected_packets_, std::back_inserter(outbox.arriving));
  }

  /// A buffer returns to the pool that it came from, since robots send far more than they receive.
  void release_packet(Packet& packet) {
    if (packet.pool_index == index_) {
      pool_.release_buffer(std::move(packet.bytes));
    } else {
      remote_buffers_[packet.pool_index].push_back(std::move(packet.bytes));
    }
  }

  SharedState& shared_;
  LinkModel& model_;
  std::uint16_t index_;
  TimePoint time_;
  BufferPool pool_;
  std::vector<std::vector<BufferPool::Buffer>> remote_buffers_;  ///< By pool index.
  NetworkStatistics statistics_;
  PacketQueue deferred_packets_;
  PacketQueue bottleneck_entries_;
  PacketQueue arrivals_;
  std::optional<Packet> polled_packet_;
  std::vector<std::tuple<TimePoint, int, Packet*>> sent_packets_;
  std::vector<Packet> injected_packets_;
};

Duration get_min_delay(const LinkParameters& parameters) {
  return parameters.trace ? parameters.trace->get_min_delay().value_or(parameters.delay)
                          : parameters.delay;
}

Duration compute_max_window(const NetworkConfig& config) {
  Duration window = kMaxWindow;
  for (const LinkConfig& link : config.links) {
    for (const Direction direction : kDirections) {
      window = std::min(window, get_min_delay(link.parameters[direction].initial));
      for (const auto& change : link.parameters[direction].changes) {
        window = std::min(window, get_min_delay(change.value));
      }
    }
  }
  return std::max(window, kMinDelay);
}

class ShardedNetwork final : public VirtualNetwork {
 public:
  ShardedNetwork(NetworkConfig config, ShardAssignment assignment)
      : max_window_(compute_max_window(config)), shared_(std::move(config), std::move(assignment)) {
    for (std::size_t index = 0; index < shared_.assignment.shard_count; ++index) {
      shards_.push_back(std::make_unique<Shard>(shared_, index));
    }
  }

  Duration get_max_window() const override { return max_window_; }
  NetworkShard& get_shard(std::size_t index) override { return *shards_[index]; }
  void start_traffic(TimePoint start_time) override {
    shared_.model.get_period().set_start(start_time);
  }

  NetworkStatistics get_statistics() override {
    NetworkStatistics total;
    for (const auto& shard : shards_) {
      merge_statistics(total, shard->get_statistics());
    }
    shared_.model.add_utilization(shards_[0]->get_time(), total);
    return total;
  }

 private:
  Duration max_window_;
  SharedState shared_;
  std::vector<std::unique_ptr<Shard>> shards_;
};

}  // namespace

std::unique_ptr<VirtualNetwork> make_virtual_network(NetworkConfig config,
                                                     ShardAssignment assignment) {
  return std::make_unique<ShardedNetwork>(std::move(config), std::move(assignment));
}

}  // namespace mpdgram::emulation
