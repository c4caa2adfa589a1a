#include "api/client/worker_link.h"

#include "runtime/io/clock.h"

namespace mpdgram::api {
namespace {

/// Enough for a worker's largest backlog, so that a slow client does not fall behind for good.
constexpr int kMaxReadCount = 128;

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
  const TimePoint capture_time = options.capture_time.value_or(io::read_host_time());
  if (!stream_.append_message<ipc::ClientMessage>(
          ipc::SendRequest{routes_.at(peer).worker_peer,
                           first_send_id,
                           {options.channel, options.priority, options.lifetime, capture_time},
                           {batch.begin(), batch.end()}})) {
    return RefusalReason::too_large;
  }
  for (std::size_t index = 0; index < batch.size(); ++index) {
    outstanding_sends_.emplace_hint(outstanding_sends_.end(), first_send_id + index, peer);
  }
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
    add_event(peer, OutcomeReport{send_id, 1, Outcome::unknown});
  }
}

void WorkerLink::add_event(PeerId peer, EventDetail detail) {
  state_.add_event({peer, routes_.at(peer).epoch, std::move(detail)});
}

void WorkerLink::remove_outstanding_sends(SendId first_send_id, std::uint64_t count) {
  outstanding_sends_.erase(outstanding_sends_.lower_bound(first_send_id),
                           outstanding_sends_.lower_bound(first_send_id + count));
}

void WorkerLink::handle_message(const ipc::SubscriptionReply& /*reply*/) { ++reply_count_; }

void WorkerLink::handle_message(const ipc::SendReply& reply) {
  const bool is_awaited = ++reply_count_ == awaited_request_;
  if (reply.is_accepted) {
    return;
  }
  if (is_awaited) {
    awaited_refusal_ = reply.refusal_reason;
  } else {
    add_event(outstanding_sends_.at(reply.first_send_id),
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
  state_.add_datagram(client_peers_.at(offer.source.peer), offer, claims_);
}

void WorkerLink::handle_message(Event event) {
  event.peer = client_peers_.at(event.peer);
  if (const auto* report = std::get_if<OutcomeReport>(&event.detail)) {
    remove_outstanding_sends(report->first_send_id, report->count);
  } else if (std::holds_alternative<Connected>(event.detail)) {
    routes_.at(event.peer).epoch = event.epoch;
  }
  state_.add_event(std::move(event));
}

}  // namespace mpdgram::api
