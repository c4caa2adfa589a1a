#include "takeover/stream/robot_stream.h"

#include <algorithm>

#include "takeover/stream/stream_sender.h"

namespace mpdgram::takeover {
namespace {

/// Longer than an operator repeats a closure, and the robot its progress.
constexpr Duration kLeaseRetention = std::chrono::minutes{2};

}  // namespace

RobotStream::RobotStream(std::string robot_name, DeliveryHandler handle_delivery,
                         GapHandler handle_gap)
    : robot_name_(std::move(robot_name)),
      handle_delivery_(std::move(handle_delivery)),
      handle_gap_(std::move(handle_gap)),
      uplink_(std::bind_front(handle_delivery_, Direction::uplink),
              std::bind_front(handle_gap_, Direction::uplink)) {}

void RobotStream::handle_status(TimePoint now, const LeaseStatus& status,
                                const ChannelSet& expected_channels,
                                const ChannelSet& expected_command_channels, bool is_holder) {
  if (const StreamId id = get_stream_id(robot_name_, status.identity.instance);
      std::exchange(id_, id) != id) {
    start_instance(status);
  }
  uplink_.handle_progress(now, status.progress, expected_channels, is_holder);
  const std::uint64_t command_term = std::uint64_t{status.term} + 1;
  if ((expected_command_channels & ~std::exchange(command_channels_, expected_command_channels))
          .any()) {
    subscription_term_ = std::max(subscription_term_, command_term);
  }
  if (command_channels_.none()) {
    return;
  }
  if (!status.closed_lease_digest) {
    find_or_add_commands(now, command_term)
        .handle_progress(now, status.command_progress, command_channels_);
  }
  for (const LeaseProgress& lease : status.lease_progress) {
    if (std::ranges::count(excluded_digests_, lease.lease_id_digest) > 0) {
      continue;
    }
    LeaseCommands& commands = find_or_add_commands(now, std::uint64_t{lease.term} + 1);
    commands.lease_id_digest = lease.lease_id_digest;
    if (lease.has_unknown_start) {
      commands.early_channels = command_channels_;
    } else {
      commands.handle_progress(now, lease.progress, command_channels_,
                               commands.early_channels == command_channels_);
    }
  }
}

/// A lease that outlasts the robot's process keeps its indices, and so its gaps.
void RobotStream::start_instance(const LeaseStatus& status) {
  uplink_.reset_stream({});
  for (auto previous = std::exchange(commands_, {}); !previous.empty();) {
    auto node = previous.extract(previous.begin());
    const auto lease = std::ranges::find(status.lease_progress, node.mapped().lease_id_digest,
                                         &LeaseProgress::lease_id_digest);
    if (lease != status.lease_progress.end()) {
      node.key() = std::uint64_t{lease->term} + 1;
      commands_.insert(std::move(node));
    } else {
      node.mapped().reset_stream({});
    }
  }
  arrival_term_ = subscription_term_ = 0;
  command_channels_.reset();
}

void RobotStream::unsubscribe_channels(Direction direction, const ChannelSet& channels) {
  if (direction == Direction::uplink) {
    uplink_.unsubscribe_channels(channels);
    return;
  }
  command_channels_ &= ~channels;
  for (auto& [command_term, commands] : commands_) {
    commands.unsubscribe_channels(channels);
  }
}

void RobotStream::exclude_lease(LeaseId lease_id) {
  if (excluded_digests_.size() == kMaxLeaseCount) {
    excluded_digests_.erase(excluded_digests_.begin());
  }
  excluded_digests_.push_back(get_lease_id_digest(lease_id));
}

bool RobotStream::handle_datagram(TimePoint now, const Delivery& delivery,
                                  const RelayedDatagram& datagram) {
  if (datagram.stream != id_) {
    return false;
  }
  Delivery unwrapped = delivery;
  unwrapped.payload = datagram.payload;
  if (datagram.command_term == 0) {
    uplink_.insert_datagram(now, datagram.header, std::move(unwrapped));
  } else if (datagram.command_term >= arrival_term_) {
    if (const auto previous = commands_.find(std::exchange(arrival_term_, datagram.command_term));
        previous != commands_.end() && previous->first != arrival_term_) {
      previous->second.flush_datagrams(now);
    }
    find_or_add_commands(now, arrival_term_)
        .insert_datagram(now, datagram.header, std::move(unwrapped));
  }
  return true;
}

void RobotStream::release_datagrams(TimePoint now, TimePoint horizon) {
  uplink_.release_datagrams(now, horizon);
  if (const auto entry = commands_.find(arrival_term_); entry != commands_.end()) {
    entry->second.release_datagrams(now, horizon);
  }
}

TimePoint RobotStream::get_next_timeout() const {
  const auto entry = commands_.find(arrival_term_);
  return std::min(uplink_.get_next_timeout(),
                  entry != commands_.end() ? entry->second.get_next_timeout() : kNever);
}

RobotStream::LeaseCommands& RobotStream::find_or_add_commands(TimePoint now,
                                                              std::uint64_t command_term) {
  if (const auto entry = commands_.find(command_term); entry != commands_.end()) {
    entry->second.update_time = now;
    return entry->second;
  }
  while (commands_.size() == kMaxLeaseCount ||
         (!commands_.empty() && commands_.begin()->second.update_time + kLeaseRetention < now)) {
    subscription_term_ = std::max(subscription_term_, commands_.begin()->first);
    commands_.erase(commands_.begin());
  }
  LeaseCommands& commands =
      commands_
          .try_emplace(command_term, std::bind_front(handle_delivery_, Direction::commands),
                       std::bind_front(handle_gap_, Direction::commands))
          .first->second;
  commands.update_time = now;
  commands.share_output(uplink_);
  commands.reset_stream(command_term > subscription_term_ ? command_channels_ : ChannelSet{});
  return commands;
}

}  // namespace mpdgram::takeover
