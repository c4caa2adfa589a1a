#include "lab/emulation/packet_queue.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace mpdgram::emulation {
namespace {

constexpr Duration kBucketWidth{1 << 16};

struct IsLater {
  static auto get_tie_break(const Packet& packet) {
    const Flow& flow = packet.flow;
    return std::tie(flow.robot, flow.path, flow.direction, packet.serial, packet.origin);
  }

  bool operator()(const Packet& left, const Packet& right) const {
    return left.time != right.time ? left.time > right.time
                                   : get_tie_break(left) > get_tie_break(right);
  }
};

}  // namespace

void PacketQueue::push_packet(Packet packet) {
  const std::int64_t index = packet.time.time_since_epoch() / kBucketWidth;
  if (!current_.empty() && index == current_index_) {
    const auto position = std::upper_bound(current_.begin(), current_.end(), packet, IsLater{});
    current_.insert(position, std::move(packet));
    return;
  }
  if (!current_.empty() && index < current_index_) {
    current_.swap(get_later_bucket(current_index_));
  }
  get_later_bucket(index).push_back(std::move(packet));
}

TimePoint PacketQueue::get_next_time() {
  if (current_.empty()) {
    if (later_buckets_.empty()) {
      return kNever;
    }
    const auto earliest = later_buckets_.begin();
    current_index_ = earliest->first;
    unused_buckets_.push_back(std::exchange(current_, std::move(earliest->second)));
    later_buckets_.erase(earliest);
    std::sort(current_.begin(), current_.end(), IsLater{});
  }
  return current_.back().time;
}

Packet PacketQueue::pop_packet() {
  Packet packet = std::move(current_.back());
  current_.pop_back();
  return packet;
}

PacketQueue::Bucket& PacketQueue::get_later_bucket(std::int64_t index) {
  const auto [position, is_new] = later_buckets_.try_emplace(index);
  if (is_new && !unused_buckets_.empty()) {
    position->second = std::move(unused_buckets_.back());
    unused_buckets_.pop_back();
  }
  return position->second;
}

}  // namespace mpdgram::emulation
