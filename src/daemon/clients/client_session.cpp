#include "daemon/clients/client_session.h"

#include <map>

#include "base/gap_accumulator.h"
#include "base/software_version.h"
#include "daemon/common/logging.h"

namespace mpdgram::daemon {
namespace {

/// The clients of a worker have equal parts of this for unsent datagrams.
constexpr std::size_t kBacklogBudget = std::size_t{32} << 20U;
/// 30 ms of the traffic of 1,000 robots.
constexpr std::size_t kMaxBacklog = std::size_t{8} << 20U;
/// Events cannot be dropped, so a client that exceeds its part by more than this is detached.
constexpr std::size_t kEventAllowance = std::size_t{2} << 20U;
/// A datagram is written at once if it would otherwise have less time left than this.
constexpr Duration kMinRemainingLifetime = 25ms;
constexpr Duration kSuspendedWriteInterval = 20ms;

}  // namespace

ClientSession::ClientSession(ClientLink link, ipc::ClaimTable claims, SessionContext& context,
                             io::PollerRegistration registration,
                             ipc::TransmissionTable transmissions)
    : record_(std::move(link.record)),
      stream_(std::move(link.descriptors.socket)),
      registration_(std::move(registration)),
      claims_(std::move(claims)),
      transmissions_(std::move(transmissions)),
      context_(context) {
  ++context_.session_count;
}

ClientSession::~ClientSession() {
  if (const auto& error = stream_.get_decode_error()) {
    log_message(LogLevel::warning, "{}: detached: mpdgram {} cannot decode its request, because {}",
                record_->name, format_version(get_software_version()),
                wire::describe_error(*error));
  }
  settle_claims(kNever);
  record_->suspending_worker_count -= is_suspended() ? 1 : 0;
  --context_.session_count;
  ++context_.routing_version;
}

ClientSnapshot ClientSession::get_snapshot() const {
  return {.process_id = record_->process_id,
          .user_id = record_->user_id,
          .channels = list_channels(channels_),
          .is_stalled = record_->is_stalled(),
          .sent = record_->sent_count,
          .delivered = record_->delivered_count,
          .expired = record_->expired_count};
}

bool ClientSession::set_subscription(const ipc::Subscription& subscription) {
  if (std::exchange(is_subscribed_, true)) {
    stream_.mark_broken();
    return false;
  }
  for (const ChannelId channel : subscription.channels) {
    channels_.set(channel);
  }
  capabilities_ = subscription.capabilities;
  robot_names_ = {subscription.robots.begin(), subscription.robots.end()};
  ++context_.routing_version;
  return true;
}

void ClientSession::add_peer(PeerId peer, const Peer& identity) {
  if (is_subscribed_ && (has_all_peers() || robot_names_.contains(identity.name))) {
    peers_.insert(peer);
    write_message(ipc::PeerIdentity{peer, identity});
  }
}

void ClientSession::write_delivery(const Delivery& delivery) {
  if (stream_.get_backlog_size() > get_backlog_limit()) {
    stream_.flush_output();
  }
  if (stream_.get_backlog_size() > get_backlog_limit() ||
      open_claims_.size() == ipc::ClaimTable::kSlotCount) {
    suspend_deliveries();
    context_.ports.get_counters(delivery.peer).count_drops(ChannelDropReason::application_stalled);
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
  if (delivery.priority == Priority::high ||
      delivery.deadline <
          std::max(write_due_time_, context_.batch_end_time) + kMinRemainingLifetime) {
    write_due_time_ = kDistantPast;
  }
}

void ClientSession::write_event(const Event& event) {
  if (!has_peer(event.peer) ||
      (std::holds_alternative<Writable>(event.detail) && blocked_peers_.erase(event.peer) == 0)) {
    return;
  }
  if (const auto* report = std::get_if<OutcomeReport>(&event.detail);
      report != nullptr && ipc::reports_would_block(*report)) {
    await_writable(event.peer);
  }
  const auto* gap = std::get_if<Gap>(&event.detail);
  if (is_suspended()) {
    const std::pair connection{event.peer, event.epoch};
    if (gap != nullptr && gap->first_sequence >= get_suspension_start(connection)) {
      return;
    }
    if (const auto position = context_.positions.find(connection);
        position != context_.positions.end() && std::holds_alternative<Reset>(event.detail)) {
      write_suspension_gap(connection, position->second);
    }
  } else if (gap == nullptr && !std::holds_alternative<OutcomeReport>(event.detail)) {
    write_due_time_ = kDistantPast;
  }
  write_message(event);
}

void ClientSession::write_reply(const ipc::DaemonMessage& message) {
  write_message(message);
  write_due_time_ = kDistantPast;
}

void ClientSession::withdraw_confirmed_copies(const std::set<PeerId>& peers) {
  for (std::size_t index = 0; index < open_claims_.size(); ++index) {
    if (OpenClaim& claim = open_claims_[index];
        (!claim.receipt.is_pending() || (has_missed_latest_ && !claim.receipt.is_only_copy())) &&
        peers.contains(claim.peer)) {
      claims_.release_claim(first_open_claim_ + index);
      claim.receipt = {};
    }
  }
}

void ClientSession::flush(TimePoint now) {
  if (!is_write_due(now)) {
    return;
  }
  const bool has_output = stream_.get_backlog_size() > 0;
  stream_.flush_output();
  const bool is_blocked = stream_.get_backlog_size() > 0;
  const bool has_missed_deadline = settle_claims(now);
  if (!is_suspended() && is_blocked &&
      (has_missed_deadline || stream_.get_backlog_size() > get_backlog_limit() + kEventAllowance)) {
    suspend_deliveries();
  } else if (is_suspended() && !is_blocked &&
             open_claims_.size() <= ipc::ClaimTable::kSlotCount / 2) {
    resume_deliveries();
  }
  if (const std::size_t size = stream_.get_backlog_size();
      size > get_backlog_limit() + kEventAllowance) {
    stream_.mark_broken();
    log_message(LogLevel::warning, "{}: detaching it, because it has left {} MiB of events unread",
                record_->name, size >> 20U);
  }
  if (is_suspended()) {
    write_due_time_ = now + kSuspendedWriteInterval;
  } else if (has_output) {
    const Duration interval = context_.write_interval;
    write_due_time_ = interval == 0s ? now : get_next_multiple(now, interval);
  } else {
    write_due_time_ = now;
  }
}

std::size_t ClientSession::get_backlog_limit() const {
  return std::min(kMaxBacklog, kBacklogBudget / context_.session_count);
}

bool ClientSession::settle_claims(TimePoint now) {
  std::uint64_t delivered_count = 0;
  std::uint64_t expired_count = 0;
  bool has_missed_deadline = false;
  while (!open_claims_.empty()) {
    bool is_taken = claims_.is_taken(first_open_claim_);
    if (!is_taken) {
      if (now > open_claims_.front().deadline) {
        has_missed_deadline = true;
      } else if (!claims_.is_released(first_open_claim_)) {
        break;  // The client takes its claims in order.
      }
      is_taken = !claims_.revoke_claim(first_open_claim_);
    }
    has_missed_latest_ = !is_taken;
    ++first_open_claim_;
    const OpenClaim claim = open_claims_.pop_front();
    ChannelCounters& counters = context_.ports.get_counters(claim.peer);
    if (is_taken) {
      claim.receipt.confirm();
      ++counters.forwarded;
      ++delivered_count;
    } else {
      counters.count_drops(ChannelDropReason::expired);
      ++expired_count;
    }
  }
  if (delivered_count > 0) {
    record_->delivered_count += delivered_count;
  }
  if (expired_count > 0) {
    record_->expired_count += expired_count;
    log_message(LogLevel::warning, "{}: did not receive a datagram within its lifetime",
                record_->name);
  }
  return has_missed_deadline;
}

void ClientSession::suspend_deliveries() {
  withdraw_datagrams();
  suspension_ = context_.positions;
  ++context_.routing_version;
  ++record_->suspending_worker_count;
  log_message(LogLevel::warning, "{}: stalled; it gets no datagrams until it reads", record_->name);
}

void ClientSession::resume_deliveries() {
  for (const auto& [connection, end] : context_.positions) {
    if (has_peer(connection.first)) {
      write_suspension_gap(connection, end);
    }
  }
  suspension_.reset();
  ++context_.routing_version;
  --record_->suspending_worker_count;
}

void ClientSession::withdraw_datagrams() {
  std::map<std::pair<PeerId, Epoch>, GapAccumulator> gaps;
  const auto write_gaps = [&] {
    for (auto& [connection, accumulator] : std::exchange(gaps, {})) {
      while (const auto gap = accumulator.pop_gap()) {
        write_message(Event{connection.first, connection.second, *gap});
      }
    }
  };
  stream_.withdraw_backlog<ipc::DaemonMessage>([&](const ipc::DaemonMessage& message) {
    if (const auto* offer = std::get_if<ipc::DatagramOffer>(&message)) {
      gaps[{offer->source.peer, offer->source.epoch}].add_gap({offer->source.sequence, 1});
      if (offer->claim >= first_open_claim_) {
        open_claims_[offer->claim - first_open_claim_].deadline = kDistantPast;
      }
      return;
    }
    if (const auto* event = std::get_if<Event>(&message);
        event != nullptr && std::holds_alternative<Reset>(event->detail)) {
      write_gaps();
    }
    write_message(message);
  });
  write_gaps();
}

SequenceNumber ClientSession::get_suspension_start(std::pair<PeerId, Epoch> connection) const {
  const auto start = suspension_->find(connection);
  return start == suspension_->end() ? SequenceNumber{0} : start->second;
}

void ClientSession::write_suspension_gap(std::pair<PeerId, Epoch> connection, SequenceNumber end) {
  if (const SequenceNumber start = get_suspension_start(connection); start < end) {
    write_message(Event{connection.first, connection.second, Gap{start, end - start}});
  }
}

}  // namespace mpdgram::daemon
