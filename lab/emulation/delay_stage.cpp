#include "lab/emulation/delay_stage.h"

#include <algorithm>
#include <span>

#include "lab/emulation/tampering.h"

namespace mpdgram::emulation {
namespace {

Packet copy_packet(const Packet& packet, PacketOrigin origin, TimePoint arrival, BufferPool& pool) {
  Packet copy = pool.make_packet(packet.send_time, packet.flow, packet.bytes);
  copy.time = arrival;
  copy.serial = packet.serial;
  copy.origin = origin;
  return copy;
}

}  // namespace

bool DelayStage::propagate_packet(Packet& packet, BufferPool& pool, std::vector<Packet>& injected) {
  const auto sample = conditions_.get_sample(packet.time);
  const LinkParameters& parameters = sample.parameters;
  const Duration delay =
      std::max(sample.delay, kMinDelay) + random_.draw_duration(parameters.jitter);
  const bool is_reordered = random_.draw_bernoulli(parameters.reorder_ratio);
  packet.time = std::max(packet.time + delay, latest_arrival_) +
                (is_reordered ? parameters.reorder_delay : Duration{});
  if (!can_arrive(packet.flow.direction, packet.send_time, packet.time)) {
    return false;
  }
  if (!is_reordered) {
    latest_arrival_ = packet.time;
  }
  const std::size_t first_copy_index = injected.size();
  inject_copies(packet, parameters, pool, injected);
  if (random_.draw_bernoulli(parameters.corrupt_ratio)) {
    corrupt_packet(packet.bytes, random_);
    packet.origin = PacketOrigin::corrupted;
  } else {
    for (Packet& copy : std::span{injected}.subspan(first_copy_index)) {
      copy.is_redundant = true;
    }
  }
  return true;
}

bool DelayStage::can_arrive(Direction direction, TimePoint start, TimePoint arrival) const {
  return !conditions_.find_failure(FailureLocation::path, start, arrival) &&
         !conditions_.find_failure(get_destination(direction), arrival, arrival);
}

void DelayStage::inject_copies(const Packet& packet, const LinkParameters& parameters,
                               BufferPool& pool, std::vector<Packet>& injected) {
  if (random_.draw_bernoulli(parameters.duplicate_ratio)) {
    injected.push_back(copy_packet(packet, PacketOrigin::duplicated, packet.time, pool));
  }
  if (random_.draw_bernoulli(parameters.replay_ratio)) {
    const TimePoint arrival = packet.time + random_.draw_duration(parameters.max_replay_delay);
    if (can_arrive(packet.flow.direction, arrival, arrival)) {
      injected.push_back(copy_packet(packet, PacketOrigin::replayed, arrival, pool));
    }
  }
  if (random_.draw_bernoulli(parameters.forge_ratio)) {
    Packet forgery = copy_packet(packet, PacketOrigin::forged, packet.time, pool);
    if (forge_next_packet(forgery.bytes, random_)) {
      injected.push_back(std::move(forgery));
    }
  }
}

}  // namespace mpdgram::emulation
