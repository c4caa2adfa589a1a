#include "api/client/worker_link.h"

#include "base/error.h"
#include "runtime/io/clock.h"

namespace mpdgram::api {
namespace {

/// Enough for a worker's largest backlog, so that a slow client does not fall behind for good.
constexpr int kMaxReadCount = 128;
/// A LossHint can follow the outcome.
constexpr Duration kMinTokenRetention = 2 * kMaxLifetime;
/// A running daemon reports Writable within this time. For a paused one, the client does.
constexpr Duration kMaxWritableDelay = std::chrono::seconds{1};

}  // namespace

WorkerLink::WorkerLink(io::FileDescriptor socket, ipc::ClaimTable claims,
                       const ClientConfig& config, ipc::PeerKind peer_kind, ClientState& state,
                       ipc::TransmissionTable transmissions)
    : stream_(std::move(socket)),
      claims_(std::make_shared<ipc::ClaimTable>(std::move(claims))),
      transmissions_(std::move(transmissions)),
      reply_timeout_(config.reply_timeout),
      peer_kind_(peer_kind),
      state_(state) {
  stream_.append_message<ipc::ClientMessage>(ipc::Subscription{config.channels, config.robots});
  stream_.flush_output();
}

Event WorkerLink::Route::make_event(EventDetail detail) const {
  if (connections.empty()) {
    return {announced_peer, 0, std::move(detail)};
  }
  return {connections.rbegin()->second, connections.rbegin()->first, std::move(detail)};
}

PeerId WorkerLink::Route::get_peer(Epoch epoch) const {
  const auto connection = connections.find(epoch);
  return connection != connections.end() ? connection->second : make_event().peer;
}

PeerId WorkerLink::get_default_peer() const {
  const auto worker_peer = find_worker_peer(kDefaultPeer);
  return worker_peer ? routes_.at(*worker_peer).make_event().peer : kDefaultPeer;
}

std::optional<PeerId> WorkerLink::find_worker_peer(PeerId peer) const {
  if (peer_kind_ == ipc::PeerKind::chosen_robots && peer == kDefaultPeer) {
    peer = state_.get_driven_robot();
  }
  if (!ipc::has_many_peers(peer_kind_) && !routes_.empty() &&
      (peer == kDefaultPeer ||
       (peer_kind_ == ipc::PeerKind::gateways && state_.is_gateway(peer)))) {
    return routes_.begin()->first;
  }
  const auto entry = worker_peers_.find(peer);
  return entry == worker_peers_.end() ? std::nullopt : std::optional{entry->second};
}

std::optional<std::pair<bool, Epoch>> WorkerLink::rank_route(PeerId peer) const {
  const auto worker_peer = find_worker_peer(peer);
  if (!worker_peer) {
    return std::nullopt;
  }
  const Route& route = routes_.at(*worker_peer);
  return std::pair{!route.connections.empty(), route.latest_epoch};
}

void WorkerLink::exchange_messages() {
  stream_.flush_output();
  const auto dispatch_message = [this](const auto& message) { handle_message(message); };
  for (int count = 0;
       count < kMaxReadCount && stream_.read_messages<ipc::DaemonMessage>(dispatch_message);
       ++count) {
  }
  while (!has_backlog() && !blocked_peers_.empty()) {
    Route& route = routes_.at(blocked_peers_.extract(blocked_peers_.begin()).value());
    add_event(route, route.make_event(Writable{}));
  }
}

std::optional<RefusalReason> WorkerLink::send_batch(PeerId peer, SendId first_send_id, Batch batch,
                                                    const SendOptions& options) {
  const PeerId worker_peer = find_worker_peer(peer).value_or(kDefaultPeer);
  stream_.flush_output();
  if (has_backlog()) {
    blocked_peers_.insert(worker_peer);
    await_writable(routes_.at(worker_peer));
    return RefusalReason::would_block;
  }
  const TimePoint now = io::read_host_time();
  if (!stream_.append_message<ipc::ClientMessage>(
          ipc::SendRequest{worker_peer,
                           first_send_id,
                           {options.channel, options.priority, options.lifetime,
                            options.capture_time.value_or(now), options.subchannel},
                           {batch.begin(), batch.end()}})) {
    return RefusalReason::too_large;
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    outstanding_sends_.emplace_hint(outstanding_sends_.end(), first_send_id + index, worker_peer);
  }
  add_tokens(now, first_send_id, batch.size(), options.token);
  wait_for_reply(reply_timeout_);
  return std::exchange(awaited_refusal_, std::nullopt);
}

SendRate WorkerLink::request_rate_share(PeerId peer, std::uint64_t max_bits_per_second) {
  const PeerId worker_peer = find_worker_peer(peer).value_or(kDefaultPeer);
  if (!has_backlog()) {
    stream_.append_message<ipc::ClientMessage>(ipc::RateRequest{worker_peer, max_bits_per_second});
    wait_for_reply(reply_timeout_);
  }
  return rates_[{worker_peer, max_bits_per_second > 0}];
}

std::optional<Result<void>> WorkerLink::request_control(const ipc::ClientMessage& request,
                                                        std::optional<Duration> timeout) {
  stream_.flush_output();
  if (timeout || !has_backlog()) {
    if (!stream_.append_message(request)) {
      return make_error("the name exceeds {} bytes", ipc::kMaxEncodedSize);
    }
    wait_for_reply(timeout.value_or(reply_timeout_), timeout.has_value());
  }
  return std::exchange(awaited_result_, std::nullopt);
}

void WorkerLink::wait_for_reply(Duration timeout, bool tolerates_stall) {
  ++request_count_;
  stream_.flush_output();
  if (timeout == Duration::zero()) {
    return;
  }
  if (tolerates_stall) {
    timed_out_request_ = 0;
  }
  awaited_request_ = request_count_;
  // A stalled worker costs the application one timeout, not one for each call.
  if (reply_count_ < timed_out_request_) {
    exchange_messages();
  }
  const TimePoint deadline = io::read_host_time() + timeout;
  while (reply_count_ >= timed_out_request_ && reply_count_ < request_count_ && !is_broken()) {
    const Duration remaining_time = deadline - io::read_host_time();
    if (remaining_time > Duration::zero()) {
      stream_.wait_until_ready(remaining_time);
    } else {
      timed_out_request_ = request_count_;
    }
    exchange_messages();
  }
  awaited_request_ = 0;
}

void WorkerLink::abandon_sends() {
  std::map<SendId, DatagramPosition> positions;
  if (!outstanding_sends_.empty()) {
    positions = transmissions_.read_entries();
  }
  for (const auto& [send_id, worker_peer] : std::exchange(outstanding_sends_, {})) {
    const Route& route = routes_.at(worker_peer);
    const DatagramPosition& position = positions[send_id];
    // In a failover, an operator's commands take the next gateway before the previous Reset.
    const bool has_outlived_epoch =
        (peer_kind_ == ipc::PeerKind::leased_robot || peer_kind_ == ipc::PeerKind::chosen_robots) &&
        position.epoch <= route.latest_epoch && !route.connections.contains(position.epoch);
    const Epoch epoch = position.sequence == kNoSequence || has_outlived_epoch
                            ? route.make_event().epoch
                            : position.epoch;
    add_range_events(route.get_peer(epoch), epoch,
                     OutcomeReport{send_id, 1, Outcome::unknown, position.sequence});
  }
  for (const auto& [worker_peer, route] : routes_) {
    if (route.is_leased) {
      state_.add_event(route.make_event(LeaseChange{}));
    }
    if (route.has_access) {
      state_.add_event(route.make_event(AccessChange{.error = "the client has left its daemon"}));
    }
    if (route.writable_deadline != kNever) {
      // The first precedes the Reset, as at an endpoint. The second tells when a send can succeed.
      state_.add_event(route.make_event(Writable{}));
      state_.defer_writable(ipc::has_many_peers(peer_kind_) ? route.announced_peer : kDefaultPeer);
    }
  }
}

void WorkerLink::await_writable(Route& route) {
  if (route.writable_deadline == kNever) {
    route.writable_deadline = io::read_host_time() + kMaxWritableDelay;
    next_timeout_ = std::min(next_timeout_, route.writable_deadline);
    ++blocked_route_count_;
  }
}

void WorkerLink::clear_writable_deadline(Route& route) {
  if (std::exchange(route.writable_deadline, kNever) != kNever && --blocked_route_count_ == 0) {
    next_timeout_ = kNever;
  }
}

void WorkerLink::handle_timeout(TimePoint now) {
  if (now < next_timeout_) {
    return;
  }
  next_timeout_ = kNever;
  for (auto& [worker_peer, route] : routes_) {
    if (now >= route.writable_deadline) {
      add_event(route, route.make_event(Writable{}));
    }
    next_timeout_ = std::min(next_timeout_, route.writable_deadline);
  }
}

void WorkerLink::add_event(Route& route, Event event) {
  if (std::holds_alternative<Reset>(event.detail)) {
    if (route.writable_deadline != kNever) {  // The worker knows nothing of a full socket.
      clear_writable_deadline(route);
      state_.add_event({event.peer, event.epoch, Writable{}});
    }
    route.connections.erase(event.epoch);
  } else if (std::holds_alternative<Writable>(event.detail)) {
    clear_writable_deadline(route);
  } else if (const auto* change = std::get_if<LeaseChange>(&event.detail)) {
    route.is_leased = !change->operator_name.empty();
  } else if (const auto* access = std::get_if<AccessChange>(&event.detail)) {
    route.has_access =
        access->lease != AccessState::none || access->observation != AccessState::none;
  }
  state_.add_event(std::move(event));
}

template <typename Detail>
void WorkerLink::add_range_events(PeerId peer, Epoch epoch, Detail detail) {
  while (detail.count > 0) {
    Detail part = detail;
    if (const auto next = tokens_.upper_bound(part.first_send_id); next != tokens_.end()) {
      const TokenRange& range = next->second;
      const bool has_token = range.first_send_id <= part.first_send_id;
      const SendId end = has_token ? next->first : range.first_send_id;
      part.count = std::min<std::uint64_t>(part.count, end - part.first_send_id);
      part.first_token =
          has_token ? advance_token(range.first_token, part.first_send_id - range.first_send_id)
                    : 0;
    }
    state_.add_event({peer, epoch, part});
    detail.first_send_id += part.count;
    detail.first_sequence += part.count;
    detail.count -= part.count;
  }
}

void WorkerLink::add_tokens(TimePoint now, SendId first_send_id, std::size_t count,
                            SendToken first_token) {
  // `outstanding_sends_` has at least the new batch.
  while (!tokens_.empty() && tokens_.begin()->first <= outstanding_sends_.begin()->first &&
         now > tokens_.begin()->second.send_time + kMinTokenRetention) {
    tokens_.erase(tokens_.begin());
  }
  if (first_token != 0) {
    tokens_.emplace_hint(tokens_.end(), first_send_id + count,
                         TokenRange{first_send_id, first_token, now});
  }
}

void WorkerLink::remove_outstanding_sends(SendId first_send_id, std::uint64_t count) {
  auto entry = outstanding_sends_.lower_bound(first_send_id);
  while (entry != outstanding_sends_.end() && entry->first - first_send_id < count) {
    entry = outstanding_sends_.erase(entry);
  }
}

WorkerLink::Route* WorkerLink::find_route(PeerId worker_peer) {
  const auto entry = routes_.find(worker_peer);
  if (entry == routes_.end()) {
    stream_.mark_broken();
    return nullptr;
  }
  return &entry->second;
}

void WorkerLink::handle_message(const ipc::SubscriptionReply& /*reply*/) { ++reply_count_; }

void WorkerLink::handle_message(const ipc::SendReply& reply) {
  const bool is_awaited = ++reply_count_ == awaited_request_;
  const auto send = outstanding_sends_.find(reply.first_send_id);
  if (reply.is_accepted || send == outstanding_sends_.end()) {
    return;
  }
  Route& route = routes_.at(send->second);
  if (reply.refusal_reason == RefusalReason::would_block) {
    await_writable(route);
  }
  if (is_awaited) {
    awaited_refusal_ = reply.refusal_reason;
  } else {
    const Event event = route.make_event();
    add_range_events(event.peer, event.epoch,
                     OutcomeReport{.first_send_id = reply.first_send_id,
                                   .count = reply.count,
                                   .outcome = Outcome::refused,
                                   .refusal_reason = reply.refusal_reason});
  }
  remove_outstanding_sends(reply.first_send_id, reply.count);
}

void WorkerLink::handle_message(const ipc::RateReply& reply) {
  ++reply_count_;
  rates_[{reply.request.peer, reply.request.max_bits_per_second > 0}] = reply.rate;
}

void WorkerLink::handle_message(const ipc::ControlReply& reply) {
  if (++reply_count_ == awaited_request_) {
    awaited_result_ = reply.error ? Result<void>{tl::unexpected{*reply.error}} : Result<void>{};
  }
}

void WorkerLink::handle_message(const ipc::PeerIdentity& message) {
  const PeerId peer = state_.add_peer(message.identity, peer_kind_ == ipc::PeerKind::gateways);
  routes_[message.peer].announced_peer = peer;
  worker_peers_.try_emplace(peer, message.peer);
}

void WorkerLink::handle_message(const ipc::DatagramOffer& offer) {
  if (const Route* const route = find_route(offer.source.peer)) {
    state_.add_datagram(route->get_peer(offer.source.epoch), offer, claims_);
  }
}

void WorkerLink::handle_message(Event event) {
  Route* const route = find_route(event.peer);
  if (route == nullptr) {
    return;
  }
  if (std::holds_alternative<Connected>(event.detail)) {
    route->connections[event.epoch] = route->announced_peer;
    route->latest_epoch = event.epoch;
    // The worker has several PeerId values for an identity that was renamed and restored.
    worker_peers_[route->announced_peer] = event.peer;
  }
  event.peer = std::holds_alternative<Rejected>(event.detail) ? route->announced_peer
                                                              : route->get_peer(event.epoch);
  if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    if (ipc::reports_would_block(*report)) {
      await_writable(*route);
    }
    remove_outstanding_sends(report->first_send_id, report->count);
    add_range_events(event.peer, event.epoch, *report);
  } else if (const auto* hint = std::get_if<LossHint>(&event.detail)) {
    add_range_events(event.peer, event.epoch, *hint);
  } else if (const auto* gap = std::get_if<Gap>(&event.detail);
             gap != nullptr && !is_subscribed()) {
    state_.add_initial_gap(event.peer, event.epoch, *gap);
  } else {
    add_event(*route, std::move(event));
  }
}

}  // namespace mpdgram::api
