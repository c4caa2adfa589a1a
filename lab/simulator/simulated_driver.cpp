#include "lab/simulator/simulated_driver.h"

#include <algorithm>

#include "base/duration_math.h"
#include "core/handshake/handshake_packets.h"
#include "lab/emulation/virtual_address.h"
#include "runtime/driver/path_binder.h"
#include "runtime/driver/worker_sockets.h"

namespace mpdgram::simulator {
namespace {

/// A scenario scales a gateway down with its fleet. A worker with less than this capacity, which is
/// that of a real one, has a receive buffer that is smaller in proportion.
constexpr double kRealCapacityPps = 200'000;
/// What Linux charges to a receive buffer for a packet, whatever its length, on drivers that
/// allocate for a full MTU. Linux doubles the requested buffer size to allow for this.
constexpr std::size_t kPacketMemorySize = 2304;
/// The processing time of one round of reading, and the cost of a discard in packets.
constexpr double kReadSeconds = 0.005;
constexpr double kDiscardCost = 0.25;
/// What a real worker spends on a key exchange (journal/handshake-admission.md).
constexpr Duration kHandshakeDuration = std::chrono::microseconds{220};

}  // namespace

void SimulatedDriver::process() {
  const TimePoint now = get_time();
  update_wall_clock();
  if (queue_report_time_ <= shard_.now) {
    report_queues(now);
  }
  read_packets(now);
  while (disk_.get_next_commit_time() <= shard_.now) {
    const bool is_durable = !conditions_.is_disk_full;
    core_.handle_log_commit(now, disk_.complete_commit(is_durable), is_durable);
  }
  if (core_.get_next_timeout() <= now) {
    core_.handle_timeout(now);
  }
  if (robot_ != nullptr) {
    for (const PathId path : robot_->take_throttled_paths(now)) {
      shard_.network.change_source_port(TimePoint{shard_.now}, process_.index,
                                        static_cast<std::uint8_t>(path));
    }
  }
  flush();
}

void SimulatedDriver::flush() {
  if (!is_connected_) {
    return;
  }
  const TimePoint now = get_time();
  while (const std::optional<Transmit> transmit = core_.poll_transmit(now, shard_.packet_buffer)) {
    send_packet(*transmit);
  }
  while (core_.poll_log_batch(now, shard_.log_batch)) {
    disk_.submit_batch(shard_.now, shard_.log_batch);
  }
}

void SimulatedDriver::enqueue_packet(emulation::Packet& packet, bool is_paused) {
  if (loss_stream_.draw_bernoulli(conditions_.loss_ratio.up)) {
    last_drop_time_ = shard_.now;
    return;
  }
  QueuedPacket queued{{emulation::get_arrival_route(packet),
                       clock_.to_local_time(packet.time.time_since_epoch()), packet.bytes}};
  if (is_paused || conditions_.capacity_pps != emulation::kUnlimitedRate ||
      idle_time_ > shard_.now) {
    const double buffer_size = process_.role != history::ProcessRole::gateway
                                   ? driver::kPathReceiveBufferSize
                                   : driver::kWorkerReceiveBufferSize *
                                         std::min(conditions_.capacity_pps / kRealCapacityPps, 1.0);
    if ((receive_buffer_.size() + 1) * kPacketMemorySize > 2 * buffer_size) {
      count_drop();
      return;
    }
    queued.copy = packet.bytes;
    queued.packet.bytes = queued.copy;
  }
  receive_buffer_.push_back(std::move(queued));
}

history::TrueTime SimulatedDriver::get_wake_time() const {
  if (core_.has_application_output() || !receive_buffer_.empty()) {
    return shard_.now;
  }
  return std::min({clock_.to_true_time(core_.get_next_timeout()), disk_.get_next_commit_time(),
                   queue_report_time_});
}

void SimulatedDriver::update_wall_clock() {
  core_.set_wall_clock_offset(get_time(),
                              clock_.to_wall_time(shard_.now) - get_time().time_since_epoch());
}

void SimulatedDriver::read_packets(TimePoint now) {
  for (std::size_t count = 0;
       count < kReadSeconds * conditions_.capacity_pps && !receive_buffer_.empty(); ++count) {
    const QueuedPacket queued = receive_buffer_.pop_front();
    if (core_.admit_packet(now, queued.packet)) {
      core_.handle_packet(now, queued.packet);
      charge_processor(1);
    } else {
      count_drop();
      charge_processor(kDiscardCost);
    }
  }
  core_.get_load_monitor().finish_read(now, now, !receive_buffer_.empty(),
                                       [this] { return counters_; });
}

void SimulatedDriver::report_queues(TimePoint now) {
  queue_report_time_ = history::kEndOfTime;
  for (emulation::Flow flow{.robot = process_.index}; flow.path < emulation::kMaxPathCount;
       ++flow.path) {
    if (emulation::QueueReporter* const reporter = shard_.network.find_queue_reporter(flow)) {
      if (const auto queued_bytes = reporter->poll_report(TimePoint{shard_.now})) {
        robot_->report_path_queue(now, PathId{flow.path}, *queued_bytes);
      }
      queue_report_time_ =
          std::min(queue_report_time_, reporter->get_report_time().time_since_epoch());
    }
  }
}

void SimulatedDriver::count_drop() {
  ++counters_.socket_drop_count;
  last_drop_time_ = shard_.now;
}

void SimulatedDriver::charge_processor(double cost) {
  const Duration duration = from_seconds(cost / conditions_.capacity_pps);
  idle_time_ = std::max(idle_time_, shard_.now) + duration;
  counters_.cpu_time += duration;
}

bool SimulatedDriver::record_key_exchange(std::span<const std::byte> bytes) {
  const std::optional<wire::PacketView> view = wire::parse_packet(bytes);
  if (!view || wire::has_datagram(view->header.type)) {
    return false;
  }
  if (handshake::decode_response(*view)) {  // A gateway repeats a Response from its state.
    return answered_requests_.insert(view->header.connection_id).second;
  }
  const auto rejection = handshake::decode_rejection(*view);
  return view->header.type == wire::PacketType::reset && rejection &&
         rejection->code != handshake::RejectionCode::unauthorized;
}

void SimulatedDriver::send_packet(const Transmit& transmit) {
  const bool is_gateway = process_.role == history::ProcessRole::gateway;
  std::optional<emulation::Flow> flow =
      is_gateway ? emulation::find_downlink_flow(process_.index, transmit.route)
                 : emulation::find_uplink_flow(process_.index, transmit.route);
  if (flow && process_.role == history::ProcessRole::operator_station) {
    flow->robot += flow->gateway;
  }
  if (flow) {
    charge_processor(1);
    const auto bytes = std::span{shard_.packet_buffer}.first(transmit.size);
    if (conditions_.capacity_pps != emulation::kUnlimitedRate && record_key_exchange(bytes)) {
      charge_processor(to_seconds(kHandshakeDuration) * conditions_.capacity_pps);
    }
    shard_.wire_tap.observe_packet(flow->robot,
                                   is_gateway ? process_.role : history::ProcessRole::robot, bytes);
    if (!loss_stream_.draw_bernoulli(conditions_.loss_ratio.down)) {
      shard_.network.send(TimePoint{shard_.now}, *flow, bytes);
    }
  }
}

}  // namespace mpdgram::simulator
