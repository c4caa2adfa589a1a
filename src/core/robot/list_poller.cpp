#include "core/robot/list_poller.h"

#include <algorithm>

namespace mpdgram::robot {
namespace {

/// A query or a request for parts is sent this often, at this interval, until it makes progress.
constexpr unsigned kQueryRoundCount = 6;
constexpr Duration kQueryRoundInterval = std::chrono::milliseconds{400};
/// Keeps a download under 0.8 Mbit/s, so that it does not delay a driver's commands.
constexpr Duration kMinWindowInterval = std::chrono::milliseconds{100};
/// Spreads the downloads of a whole fleet. A download that must wait for another checks this often.
constexpr Duration kDownloadDelay = std::chrono::milliseconds{250};
/// The pause after a failed download from one gateway doubles from the first value to the second.
constexpr Duration kMinDownloadBackoff = std::chrono::seconds{1};
constexpr Duration kMaxDownloadBackoff = std::chrono::seconds{60};
/// The bytes of failed downloads from one gateway. The last download may exceed it.
constexpr RateLimit kWastedByteLimit{.events_per_second = 10,
                                     .burst_size = membership::kMaxSignedListSize};

}  // namespace

ListPoller::ListPoller(const RobotCoreConfig& config, const LocalPaths& paths,
                       const std::vector<GatewayAddress>& gateways, RandomSource& random)
    : config_(config),
      paths_(paths),
      gateways_(gateways),
      random_(random),
      key_pair_(config.private_key),
      schedule_(key_pair_.get_public_key(), config.membership ? random.draw_integer() : 0) {}

void ListPoller::set_gateways(TimePoint now, const std::map<GatewayAddress, PeerId>& peers) {
  schedule_.set_gateways(now, *config_.membership, peers);
  update_timeout();
}

void ListPoller::set_connected_gateway(TimePoint now, std::optional<PeerId> gateway) {
  schedule_.set_connected_gateway(now, gateway);
  update_timeout();
}

void ListPoller::handle_announcement(TimePoint now, PeerId gateway,
                                     const wire::GatewayListId& list_id) {
  record_claim(gateway, list_id, now + random_.draw_duration(kDownloadDelay));
  update_timeout();
}

void ListPoller::record_claim(PeerId gateway, const wire::GatewayListId& list_id,
                              TimePoint download_time) {
  config_.membership->handle_announcement(list_id);
  if (config_.membership->needs_list(list_id) || sources_.contains(gateway)) {
    Source& source = sources_[gateway];
    source.list_id = list_id;
    source.download_time =
        std::max(source.backoff_end, std::min(source.download_time, download_time));
  }
}

bool ListPoller::handle_packet(TimePoint now, const ReceivedPacket& packet,
                               const wire::PacketView& view) {
  const auto entry = std::ranges::find_if(queries_, [&](const auto& element) {
    return element.second.attempt.get_request_id() == view.header.connection_id;
  });
  if (entry == queries_.end()) {
    return false;
  }
  Query& query = entry->second;
  if (query.download) {
    if (handshake::is_list_transfer(view) && query.download->handle_part(packet, view)) {
      handle_new_part(now, entry);
    }
  } else if (const auto reply = query.attempt.handle_packet(packet, view);
             const auto* rejection = std::get_if<handshake::Rejection>(&reply)) {
    query.route = {.path = packet.route.path, .remote = packet.route.remote};
    answered_path_ = packet.route.path;
    if (rejection->code == handshake::RejectionCode::list_query) {
      handle_offer(now, entry, rejection->list_offer);
    } else {
      finish_query(now, entry, true);
    }
  }
  update_timeout();
  return true;
}

void ListPoller::handle_offer(TimePoint now, QueryIterator entry,
                              const handshake::ListOffer& offer) {
  auto& [gateway, query] = *entry;
  config_.membership->handle_answer(gateways_[static_cast<std::size_t>(gateway)]);
  record_claim(gateway, offer.id, now);
  const bool is_valid = config_.membership->needs_list(offer.id) && offer.size > 0 &&
                        offer.size <= membership::kMaxSignedListSize;
  if (is_valid && !query.reservation_time && now >= sources_[gateway].backoff_end &&
      config_.membership->reserve_download(now)) {
    query.reservation_time = now;
  }
  if (!is_valid || !query.reservation_time) {
    send_part_request(query, {.ticket = offer.ticket});
    finish_query(now, entry, true);
    return;
  }
  query.download.emplace(query.attempt.get_header_key(), offer);
  query.round_count = 0;
  start_round(now, query);
}

void ListPoller::handle_new_part(TimePoint now, QueryIterator entry) {
  auto& [gateway, query] = *entry;
  if (query.download->is_complete()) {
    finish_query(now, entry,
                 !config_.membership->handle_list(gateways_[static_cast<std::size_t>(gateway)],
                                                  query.download->get_bytes()));
    return;
  }
  query.round_count = 0;
  query.round_time = query.download->is_request_answered()
                         ? std::max(now, query.request_time + kMinWindowInterval)
                         : now + kQueryRoundInterval;
}

void ListPoller::finish_query(TimePoint now, QueryIterator entry, bool has_failed) {
  const auto& [gateway, query] = *entry;
  if (query.reservation_time) {
    config_.membership->release_download(*query.reservation_time);
    Source& source = sources_[gateway];
    if (has_failed) {
      source.wasted_bytes.charge_tokens(
          now, kWastedByteLimit,
          query.download ? static_cast<int>(query.download->get_received_size()) : 0);
      const Duration backoff = kMinDownloadBackoff * (1 << std::min(source.failure_count++, 8U));
      source.backoff_end = std::max(now + std::min(backoff, kMaxDownloadBackoff),
                                    source.wasted_bytes.get_token_time(kWastedByteLimit));
    } else {
      source.failure_count = 0;
    }
    source.download_time = std::max(now, source.backoff_end);
  }
  queries_.erase(entry);
}

void ListPoller::handle_timeout(TimePoint now) {
  if (now < timeout_) {
    return;
  }
  for (auto next_entry = queries_.begin(); next_entry != queries_.end();) {
    const auto entry = next_entry++;
    Query& query = entry->second;
    if (now < query.round_time) {
      continue;
    }
    if (query.round_count == kQueryRoundCount) {
      schedule_.handle_unanswered_query(now, entry->first);
      finish_query(now, entry, true);
    } else if (query.download && !config_.membership->needs_list(query.download->get_list_id())) {
      finish_query(now, entry, true);
    } else {
      start_round(now, query);
    }
  }
  start_due_download(now);
  while (const auto gateway = schedule_.poll_gateway(now)) {
    if (!queries_.contains(*gateway)) {
      start_query(now, *gateway);
    }
  }
  update_timeout();
}

/// The gateway with the fewest failures comes first, so that a thief cannot starve the others.
void ListPoller::start_due_download(TimePoint now) {
  std::optional<std::pair<unsigned, PeerId>> best_source;
  for (auto& [gateway, source] : sources_) {
    if (!config_.membership->needs_list(source.list_id)) {
      source.download_time = kNever;
    } else if (now >= source.download_time) {
      source.download_time = now + kDownloadDelay;
      if (const std::pair candidate{source.failure_count, gateway}; !queries_.contains(gateway)) {
        best_source = std::min(candidate, best_source.value_or(candidate));
      }
    }
  }
  if (best_source && config_.membership->reserve_download(now)) {
    start_query(now, best_source->second).reservation_time = now;
  }
}

ListPoller::Query& ListPoller::start_query(TimePoint now, PeerId gateway) {
  const auto& [public_key, address] = gateways_[static_cast<std::size_t>(gateway)];
  HandshakeAttempt attempt{key_pair_,
                           Peer{address, public_key},
                           config_.get_cipher(),
                           {.peer = gateway, .epoch = handshake::kListQueryEpoch},
                           random_,
                           {.credential = config_.credential}};
  Query& query = queries_.emplace(gateway, Query{std::move(attempt)}).first->second;
  start_round(now, query);
  return query;
}

void ListPoller::start_round(TimePoint now, Query& query) {
  if (query.download) {
    query.request_time = now;
    send_part_request(query, query.download->make_request());
  } else if (const auto path_id = select_path(query)) {
    query.attempt.start_round_on_path(paths_, *path_id);
  }
  ++query.round_count;
  query.round_time = now + kQueryRoundInterval;
}

std::optional<PathId> ListPoller::select_path(const Query& query) const {
  const PeerId gateway = query.attempt.get_gateway();
  std::vector<std::tuple<bool, bool, PathId>> ranking;
  for (const auto& [path_id, path] : paths_) {
    if (find_gateway_address(path, gateway)) {
      ranking.emplace_back(path.is_metered, path_id != answered_path_, path_id);
    }
  }
  if (ranking.empty()) {
    return std::nullopt;
  }
  std::ranges::sort(ranking);
  // A path that carries queries but no parts must not be the first of every retry.
  const auto source = sources_.find(gateway);
  const unsigned offset = source == sources_.end() ? 0 : source->second.failure_count;
  return std::get<PathId>(ranking[(offset + query.round_count) % ranking.size()]);
}

void ListPoller::send_part_request(const Query& query, const handshake::PartRequest& request) {
  part_requests_.emplace_back(
      query.route, handshake::encode_part_request(query.attempt.get_request_id(),
                                                  query.attempt.get_header_key(), request));
}

std::optional<Transmit> ListPoller::poll_transmit(TimePoint now, std::span<std::byte> buffer) {
  for (auto& [gateway, query] : queries_) {
    if (auto transmit = query.attempt.poll_transmit(now, buffer)) {
      return transmit;
    }
  }
  while (!part_requests_.empty()) {
    const auto [route, packet] = part_requests_.front();
    part_requests_.pop_front();
    if (const auto path = paths_.find(route.path);
        path != paths_.end() && path->second.link_state == LinkState::up) {
      std::ranges::copy(packet, buffer.begin());
      return Transmit{route, packet.size()};
    }
  }
  return std::nullopt;
}

void ListPoller::update_timeout() {
  timeout_ = schedule_.get_next_timeout();
  for (const auto& [gateway, query] : queries_) {
    timeout_ = std::min(timeout_, query.round_time);
  }
  for (const auto& [gateway, source] : sources_) {
    timeout_ = std::min(timeout_, source.download_time);
  }
}

}  // namespace mpdgram::robot
