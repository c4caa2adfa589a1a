#include "daemon/clients/client_session.h"

#include "daemon/common/logging.h"

namespace mpdgram::daemon {
namespace {

/// 30 ms of the traffic of 1,000 robots. Above it, datagrams are dropped.
constexpr std::size_t kMaxDatagramBacklog = std::size_t{8} << 20U;
/// Events cannot be dropped, so above this the client is detached.
constexpr std::size_t kMaxBacklog = 2 * kMaxDatagramBacklog;

void extend_gap(Gap& gap, SequenceNumber end) {
  gap.count = std::max<std::uint64_t>(gap.count, end - gap.first_sequence);
}

}  // namespace

ClientSession::ClientSession(ClientLink link, ipc::ClaimTable claims, PortSet& ports)
    : name_(std::move(link.name)),
      stream_(std::move(link.descriptors.socket)),
      claims_(std::move(claims)),
      ports_(ports) {}

void ClientSession::set_subscription(const ipc::Subscription& subscription) {
  is_subscribed_ = true;
  for (const ChannelId channel : subscription.channels) {
    channels_.set(channel);
  }
  robot_names_ = {subscription.robots.begin(), subscription.robots.end()};
}

void ClientSession::add_peer(PeerId peer, const Peer& identity) {
  if (is_subscribed_ && (robot_names_.empty() || robot_names_.contains(identity.name))) {
    peers_.insert(peer);
    write_message(ipc::PeerIdentity{peer, identity});
  }
}

void ClientSession::write_delivery(const Delivery& delivery) {
  if (!pending_gaps_.empty() || stream_.get_backlog_size() > kMaxDatagramBacklog ||
      open_claims_.size() == ipc::ClaimTable::kSlotCount) {
    const auto entry =
        pending_gaps_.try_emplace({delivery.peer, delivery.epoch}, Gap{delivery.sequence}).first;
    extend_gap(entry->second, delivery.sequence + 1);
    ports_.get_counters(delivery.peer).count_drops(ChannelDropReason::expired);
    return;
  }
  const ipc::ClaimNumber claim = first_open_claim_ + open_claims_.size();
  claims_.open_claim(claim);
  open_claims_.push_back({delivery.receipt, delivery.peer, delivery.deadline});
  write_message(
      ipc::DatagramOffer{claim,
                         {delivery.peer,
                          delivery.epoch,
                          delivery.sequence,
                          delivery.channel,
                          {delivery.priority, delivery.starts_batch, delivery.ends_batch}},
                         delivery.capture_time,
                         delivery.deadline,
                         delivery.payload});
}

void ClientSession::write_event(const Event& event) {
  if (!has_peer(event.peer) ||
      (std::holds_alternative<Writable>(event.detail) && blocked_peers_.erase(event.peer) == 0)) {
    return;
  }
  if (const auto pending = pending_gaps_.find({event.peer, event.epoch});
      pending != pending_gaps_.end()) {
    const auto* gap = std::get_if<Gap>(&event.detail);
    if (gap != nullptr && gap->first_sequence > pending->second.first_sequence) {
      extend_gap(pending->second, gap->first_sequence + gap->count);
      return;
    }
    if (std::holds_alternative<Reset>(event.detail)) {
      write_message(Event{event.peer, event.epoch, pending_gaps_.extract(pending).mapped()});
    }
  }
  write_message(event);
}

void ClientSession::flush(TimePoint now) {
  stream_.flush_output();
  settle_claims(now);
  if (stream_.get_backlog_size() <= kMaxDatagramBacklog / 2) {
    write_pending_gaps();
  } else if (stream_.get_backlog_size() > kMaxBacklog) {
    has_overflowed_ = true;
    log_message(LogLevel::warning, "{}: detaching it, because it has left {} MiB unread", *name_,
                kMaxBacklog >> 20U);
  }
}

void ClientSession::settle_claims(TimePoint now) {
  while (!open_claims_.empty()) {
    bool is_taken = claims_.is_taken(first_open_claim_);
    if (!is_taken) {
      if (now <= open_claims_.front().deadline) {
        return;  // The client takes its claims in order.
      }
      is_taken = !claims_.revoke_claim(first_open_claim_);
    }
    ++first_open_claim_;
    const OpenClaim claim = open_claims_.pop_front();
    ChannelCounters& counters = ports_.get_counters(claim.peer);
    if (is_taken) {
      claim.receipt.confirm();
      ++counters.forwarded;
    } else {
      counters.count_drops(ChannelDropReason::expired);
      log_message(LogLevel::warning, "{}: did not receive a datagram within its lifetime", *name_);
    }
  }
}

void ClientSession::write_pending_gaps() {
  for (const auto& [connection, gap] : pending_gaps_) {
    write_message(Event{connection.first, connection.second, gap});
  }
  pending_gaps_.clear();
}

}  // namespace mpdgram::daemon
