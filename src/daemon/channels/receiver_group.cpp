#include "daemon/channels/receiver_group.h"

#include <algorithm>

#include "daemon/channels/stall_timeout.h"

namespace mpdgram::daemon {
namespace {

/// A read that leaves at most this fraction of a queue has drained it, except for new datagrams.
constexpr std::size_t kDrainedQueueDivisor = 2;
/// A member whose reads no listing has shown for this long does not read at intervals.
constexpr Duration kReadIntervalRetention = 3s;

}  // namespace

void ReceiverGroup::Member::add_read(TimePoint now, Duration wait, bool is_drained) {
  // The waits of a member that is behind are its backlog, not its read interval.
  if (std::exchange(has_caught_up, is_drained) && is_drained) {
    stall_timeout.add_read(now, wait);
  }
  read_time = now;
  reads_at_intervals = std::max(wait, stall_timeout.get_timeout()) > kMinStallTimeout;
}

void ReceiverGroup::Member::update_queue(TimePoint now, TimePoint end_time,
                                         const ListedSocket& listed) {
  const SocketSample previous = std::exchange(socket, listed).sample;
  const std::size_t queue_size = listed.sample.queue_size;
  if (now > read_time + kReadIntervalRetention) {
    stall_timeout = StallTimeoutEstimator{kMinStallTimeout};
    reads_at_intervals = false;
  }
  if (queue_size < previous.queue_size) {
    add_read(now, listed_time - std::min(std::max(wait_time, read_time), listed_time),
             queue_size <= previous.queue_size / kDrainedQueueDivisor);
  }
  listed_time = now;
  if (queue_size != previous.queue_size) {
    change_time = end_time;
  }
  if (listed.sample.drop_count != previous.drop_count) {
    loss_time = end_time;
  }
  read_offset += previous.queue_size - std::min(queue_size, previous.queue_size);
  entries.push_back({now, read_offset + queue_size});
  while (!entries.empty() && entries.front().end_offset <= read_offset) {
    drain_time = entries.pop_front().time;
    wait_time = kNever;
  }
  wait_time = entries.empty() ? kNever : std::min(wait_time, entries.front().time);
  while (!entries.empty() && now > entries.front().time + kMaxStallTimeout) {
    entries.pop_front();
  }
}

void ReceiverGroup::update_members(TimePoint now, std::span<const ListedSocket> sockets,
                                   Duration duration) {
  const TimePoint end_time = now + duration;
  for (const ListedSocket& socket : sockets) {
    const auto [entry, is_new] = members_.try_emplace(socket.sample.cookie);
    entry->second.update_queue(now, end_time, socket);
    may_have_received_ |= socket.sample.may_have_received;
    join_time_ = is_new ? end_time : join_time_;
  }
  for (auto& [cookie, member] : members_) {
    if (member.listed_time == update_time_ && !member.is_closed) {
      member.loss_time = end_time;
    }
  }
  absl::erase_if(members_, [&](const auto& entry) {
    return entry.second.listed_time < now && now > entry.second.loss_time + kMaxStallTimeout;
  });
  update_time_ = now;
  drains_at_intervals_ =
      std::ranges::any_of(members_,
                          [](const auto& entry) { return entry.second.reads_at_intervals; }) &&
      std::ranges::all_of(members_, [](const auto& entry) { return entry.second.has_caught_up; });
  index_.clear();
  for (const auto& [cookie, member] : members_) {
    index_.emplace(member.socket.remote.port == 0 ? SocketAddress{} : member.socket.remote, cookie);
  }
}

void ReceiverGroup::handle_empty_queue(TimePoint start_time, TimePoint end_time,
                                       std::uint64_t cookie) {
  if (const auto entry = members_.find(cookie); entry != members_.end()) {
    entry->second.empty_start_time = start_time;
    entry->second.empty_end_time = end_time;
  }
}

void ReceiverGroup::handle_closure(TimePoint now, std::uint64_t cookie) {
  const auto entry = members_.find(cookie);
  if (entry == members_.end()) {
    closure_time_ = now;
  } else if (entry->second.listed_time == update_time_) {
    entry->second.loss_time = now;
    entry->second.is_closed = true;
  }
}

std::vector<std::uint64_t> ReceiverGroup::list_stalled_members(const SocketAddress& source,
                                                               Duration timeout) const {
  std::vector<std::uint64_t> cookies;
  bool has_other_member = false;
  for (const SocketAddress& remote : {SocketAddress{}, source}) {
    for (auto [entry, end] = index_.equal_range(remote); entry != end; ++entry) {
      const Member& member = members_.at(entry->second);
      if (member.listed_time != update_time_) {
        continue;
      }
      if (member.wait_time <=
          update_time_ - std::max(timeout, member.stall_timeout.get_timeout())) {
        cookies.push_back(entry->second);
      } else {
        has_other_member = true;
      }
    }
  }
  std::ranges::sort(cookies);
  return has_other_member ? cookies : std::vector<std::uint64_t>{};
}

Duration ReceiverGroup::get_stall_timeout(const SocketAddress& source) const {
  Duration timeout = kMinStallTimeout;
  for (const SocketAddress& remote : {SocketAddress{}, source}) {
    for (auto [entry, end] = index_.equal_range(remote); entry != end; ++entry) {
      timeout = std::max(timeout, members_.at(entry->second).stall_timeout.get_timeout());
    }
  }
  return timeout;
}

Proof ReceiverGroup::prove_drained(const Member& member, TimePoint send_time,
                                   TimePoint arrival_time) const {
  if (member.loss_time > send_time || update_time_ > send_time + kMaxStallTimeout) {
    return Proof::failed;
  }
  // The queue of a hung application is never empty, and would have grown with the datagram.
  const bool is_constant =
      member.change_time <= send_time && update_time_ >= member.change_time + kInitialStallTimeout;
  const bool was_empty =
      member.empty_start_time > send_time && member.empty_end_time < send_time + kMaxStallTimeout;
  return member.listed_time == update_time_ && !was_empty && member.drain_time <= arrival_time &&
                 !is_constant
             ? Proof::pending
             : Proof::complete;
}

Proof ReceiverGroup::prove_others_drained(std::uint64_t cookie, const SocketAddress& source,
                                          TimePoint send_time, Duration arrival_delay) const {
  const TimePoint arrival_time = send_time + arrival_delay;
  Proof proof = update_time_ > arrival_time ? Proof::complete : Proof::pending;
  for (const SocketAddress& remote : {SocketAddress{}, source}) {
    for (auto [entry, end] = index_.equal_range(remote); entry != end; ++entry) {
      if (entry->second != cookie) {
        proof = std::min(proof, prove_drained(members_.at(entry->second), send_time, arrival_time));
      }
    }
  }
  return proof;
}

}  // namespace mpdgram::daemon
