#include "api/client/worker_link.h"

#include "runtime/io/clock.h"

namespace mpdgram::api {
namespace {

/// Enough for a worker's largest backlog, so that a slow client does not fall behind for good.
constexpr int kMaxReadCount = 128;
/// A LossHint can follow the outcome.
constexpr Duration kMinTokenRetention = 2 * kMaxLifetime;

}  // namespace

WorkerLink::WorkerLink(io::FileDescriptor socket, ipc::ClaimTable claims,
                       const ClientConfig& config, bool has_default_peer, ClientState& state)
    : stream_(std::move(socket)),
      claims_(std::make_shared<ipc::ClaimTable>(std::move(claims))),
      reply_timeout_(config.reply_timeout),
      has_default_peer_(has_default_peer),
      state_(state) {
  stream_.append_message<ipc::ClientMessage>(ipc::Subscription{config.channels, config.robots});
  stream_.flush_output();
}

std::optional<std::pair<bool, Epoch>> WorkerLink::rank_route(PeerId peer) const {
  const auto route = routes_.find(peer);
  if (route == routes_.end()) {
    return std::nullopt;
  }
  return std::pair{route->second.is_connected, route->second.epoch};
}

void WorkerLink::exchange_messages() {
  stream_.flush_output();
  const auto dispatch_message = [this](const auto& message) { handle_message(message); };
  for (int count = 0;
       count < kMaxReadCount && stream_.read_messages<ipc::DaemonMessage>(dispatch_message);
       ++count) {
  }
  while (!has_backlog() && !blocked_peers_.empty()) {
    add_event(blocked_peers_.extract(blocked_peers_.begin()).value(), Writable{});
  }
}

std::optional<RefusalReason> WorkerLink::send_batch(PeerId peer, SendId first_send_id, Batch batch,
                                                    const SendOptions& options) {
  stream_.flush_output();
  if (has_backlog()) {
    blocked_peers_.insert(peer);
    return RefusalReason::would_block;
  }
  const TimePoint now = io::read_host_time();
  if (!stream_.append_message<ipc::ClientMessage>(
          ipc::SendRequest{routes_.at(peer).worker_peer,
                           first_send_id,
                           {options.channel, options.priority, options.lifetime,
                            options.capture_time.value_or(now), options.subchannel},
                           {batch.begin(), batch.end()}})) {
    return RefusalReason::too_large;
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    outstanding_sends_.emplace_hint(outstanding_sends_.end(), first_send_id + index, peer);
  }
  add_tokens(now, first_send_id, batch.size(), options.token);
  wait_for_reply();
  return std::exchange(awaited_refusal_, std::nullopt);
}

SendRate WorkerLink::request_rate_share(PeerId peer, std::uint64_t max_bits_per_second) {
  const PeerId worker_peer = routes_.at(peer).worker_peer;
  if (!has_backlog()) {
    stream_.append_message<ipc::ClientMessage>(ipc::RateRequest{worker_peer, max_bits_per_second});
    wait_for_reply();
  }
  return rates_[{worker_peer, max_bits_per_second > 0}];
}

void WorkerLink::wait_for_reply() {
  ++request_count_;
  stream_.flush_output();
  if (reply_timeout_ == Duration::zero()) {
    return;
  }
  awaited_request_ = request_count_;
  // A stalled worker costs the application one timeout, not one for each call.
  if (reply_count_ < timed_out_request_) {
    exchange_messages();
  }
  const TimePoint deadline = io::read_host_time() + reply_timeout_;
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
  for (const auto& [send_id, peer] : std::exchange(outstanding_sends_, {})) {
    add_range_events(peer, routes_.at(peer).epoch, OutcomeReport{send_id, 1, Outcome::unknown});
  }
}

void WorkerLink::add_event(PeerId peer, EventDetail detail) {
  state_.add_event({peer, routes_.at(peer).epoch, std::move(detail)});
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

std::optional<PeerId> WorkerLink::find_client_peer(PeerId worker_peer) {
  const auto entry = client_peers_.find(worker_peer);
  if (entry == client_peers_.end()) {
    stream_.mark_broken();
    return std::nullopt;
  }
  return entry->second;
}

void WorkerLink::handle_message(const ipc::SubscriptionReply& /*reply*/) { ++reply_count_; }

void WorkerLink::handle_message(const ipc::SendReply& reply) {
  const bool is_awaited = ++reply_count_ == awaited_request_;
  if (reply.is_accepted) {
    return;
  }
  if (is_awaited) {
    awaited_refusal_ = reply.refusal_reason;
  } else if (const auto send = outstanding_sends_.find(reply.first_send_id);
             send != outstanding_sends_.end()) {
    const PeerId peer = send->second;
    add_range_events(peer, routes_.at(peer).epoch,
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

void WorkerLink::handle_message(const ipc::PeerIdentity& message) {
  const PeerId peer = has_default_peer_ ? state_.set_only_peer(message.identity)
                                        : state_.add_peer(message.identity);
  client_peers_[message.peer] = peer;
  routes_.try_emplace(peer, Route{message.peer});
}

void WorkerLink::handle_message(const ipc::DatagramOffer& offer) {
  if (const auto peer = find_client_peer(offer.source.peer)) {
    state_.add_datagram(*peer, offer, claims_);
  }
}

void WorkerLink::handle_message(Event event) {
  const auto peer = find_client_peer(event.peer);
  if (!peer) {
    return;
  }
  event.peer = *peer;
  if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    remove_outstanding_sends(report->first_send_id, report->count);
    add_range_events(event.peer, event.epoch, *report);
    return;
  }
  if (const auto* hint = std::get_if<LossHint>(&event.detail)) {
    add_range_events(event.peer, event.epoch, *hint);
    return;
  }
  Route& route = routes_.at(event.peer);
  if (std::holds_alternative<Connected>(event.detail)) {
    route.epoch = event.epoch;
    route.is_connected = true;
  } else if (std::holds_alternative<Reset>(event.detail) && event.epoch == route.epoch) {
    route.is_connected = false;
  }
  state_.add_event(std::move(event));
}

}  // namespace mpdgram::api
