#include "core/gateway/listener.h"

#include "core/subflow/sequence_state.h"

#include "base/peer_name.h"

namespace mpdgram::gateway {
namespace {

using wire::PacketType;
using wire::ResetCode;

/// Stateless resets and unauthenticated rejections together.
constexpr RateLimit kUnauthenticatedReplyLimit{.events_per_second = 20'000, .burst_size = 512};
/// Enough for the rounds of FailoverEvidence on every path.
constexpr RateLimit kHalfOpenPacketLimit{.events_per_second = 500, .burst_size = 128};
/// While packets wait in the socket, pings must take little of the sessions' time.
constexpr RateLimit kLaggingPingLimit{.events_per_second = 2000, .burst_size = 512};
constexpr RateLimit kRobotHandshakeLimit{.events_per_second = 10, .burst_size = 10};
/// Forged Requests can exhaust that limit. A host that returns a cookie may have this many more.
constexpr std::size_t kMaxHandshakesPerHost = 4;
/// Two signatures cost about as much as two handshakes. So these take at most 30% of a worker.
constexpr int kCredentialRequestCost = 4;
/// A robot whose clock is right, and which connects this soon after its start, needs no new epoch.
constexpr Epoch kMaxFirstEpochAgeMs = 500;
/// A robot without coverage consumes this many epochs in over four days.
constexpr Epoch kMaxEpochMargin = Epoch{1} << 20U;

/// Returns a bound on the epochs that other gateways have accepted from a robot since this one
/// accepted `highest_epoch`. The clock is one only after it has passed that. Until then, the margin
/// at most doubles the lead, for whose duration the robot depends on its disk.
Epoch bound_later_epochs(Epoch highest_epoch, Epoch clock_epoch) {
  if (highest_epoch <= clock_epoch) {
    return clock_epoch;
  }
  const Epoch margin = std::min<Epoch>(highest_epoch - clock_epoch, kMaxEpochMargin);
  return std::min<Epoch>(highest_epoch + margin, handshake::kMaxRememberedEpoch);
}

/// A Request ends with the MAC under the header key, and then the one under the gateway's MAC key.
bool has_authentic_header(const crypto::Secret& header_key, crypto::ByteView request) {
  return handshake::has_valid_mac(header_key, request.first(request.size() - crypto::kTagSize));
}

/// Returns the address that the cookie of a Response proves. It has no port, because the robot or a
/// NAT may change that before the Ack.
SocketAddress get_source_host(const ReceivedPacket& packet) {
  SocketAddress address = packet.route.remote;
  address.port = 0;
  return address;
}

}  // namespace

Listener::Listener(const GatewayCoreConfig& config, RobotRegistry& robots,
                   endpoint::SessionTable& sessions, load::LoadController& load,
                   Rebalancer& rebalancer, GatewayListPublisher& publisher, RandomSource& random)
    : robots_(robots),
      sessions_(sessions),
      load_(load),
      rebalancer_(rebalancer),
      publisher_(publisher),
      random_(random),
      epoch_history_(config.epoch_history),
      keys_(config.private_keys.begin(), config.private_keys.end()),
      advertised_addresses_(config.advertised_addresses),
      policy_(config.policy),
      max_connections_(config.max_connections),
      worker_index_(config.worker_index),
      worker_count_(config.worker_count),
      cookies_(random) {}

std::optional<DropReason> Listener::handle_packet(TimePoint now, const ReceivedPacket& packet,
                                                  const wire::PacketView& view) {
  const wire::PacketHeader& header = view.header;
  // Another worker may have this connection, whose reset token must stay secret.
  if (handshake::get_steering_byte(header.connection_id) % worker_count_ != worker_index_) {
    return DropReason::unknown_connection;
  }
  half_open_.remove_expired_handshakes(now);
  const Input input{now, packet, view};
  if (HalfOpenHandshake* handshake = half_open_.find_by_connection_id(header.connection_id)) {
    return handle_confirmation(input, *handshake);
  }
  if (header.type == PacketType::request && header.source_port == wire::kFirstSubflowId) {
    return handle_request(input);
  }
  if (handshake::is_probe(view)) {
    return handle_probe(input);
  }
  if (handshake::is_ping(view)) {
    return handle_ping(input);
  }
  if (handshake::is_list_transfer(view)) {
    return publisher_.handle_part_request(now, packet, view);
  }
  if (header.type != PacketType::reset) {
    send_stateless_reset(input);
  }
  return DropReason::unknown_connection;
}

void Listener::handle_timeout(TimePoint now, DatagramCounters& counters) {
  half_open_.remove_expired_handshakes(now);
  for (load::RequestPacer* const pacer : {&load_.get_request_pacer(), &credential_pacer_}) {
    while (auto request = pacer->poll_request(now)) {
      const ReceivedPacket packet{request->route, now, request->bytes};
      if (const auto reason =
              handle_request({now, packet, *wire::parse_packet(packet.bytes), true})) {
        ++counters.dropped[static_cast<std::size_t>(*reason)];
      }
    }
  }
}

TimePoint Listener::get_next_timeout() const {
  return std::min({half_open_.get_next_expiry_time(), load_.get_request_pacer().get_next_timeout(),
                   credential_pacer_.get_next_timeout()});
}

void Listener::set_searched(PeerId robot, bool is_searched) {
  const auto entry = query_ids_.find(robot);
  if (is_searched && entry == query_ids_.end()) {
    const ConnectionId id =
        handshake::derive_operator_query_id(robots_.get_identity(robot).public_key);
    query_ids_.emplace(robot, id);
    searched_ids_.insert(id);
  } else if (!is_searched && entry != query_ids_.end()) {
    searched_ids_.erase(searched_ids_.find(entry->second));
    query_ids_.erase(entry);
  }
}

void Listener::stop_accepting() {
  is_accepting_ = false;
  half_open_.remove_expired_handshakes(kNever);
}

std::optional<DropReason> Listener::handle_request(const Input& input) {
  HalfOpenHandshake* handshake = half_open_.find_by_request_id(input.view.header.connection_id);
  return handshake != nullptr ? handle_repeated_request(input, *handshake)
                              : handle_new_request(input);
}

std::optional<DropReason> Listener::handle_new_request(const Input& input) {
  const wire::PacketHeader& header = input.view.header;
  if (!input.is_deferred && load_.should_drop_request(input.now)) {
    return DropReason::rate_limited;  // Even a cookie would take time from the sessions.
  }
  // Versions come first, because another version may authenticate differently.
  subflow::FeatureNegotiation features{false, policy_.congestion};
  const auto cause = header.service_code == wire::kServiceCode
                         ? features.handle_options(PacketType::request, input.view.options)
                         : wire::ResetCause{ResetCode::bad_service_code};
  if (cause) {
    send_unauthenticated_reply(input, handshake::encode_reset(header, *cause));
    return subflow::is_version_mismatch(*cause) ? DropReason::unsupported_version
                                                : DropReason::malformed;
  }
  const auto content = handshake::decode_request(input.view);
  if (!content) {
    const wire::ResetCause error{ResetCode::option_error,
                                 {static_cast<std::uint8_t>(wire::OptionType::handshake)}};
    send_unauthenticated_reply(input, handshake::encode_reset(header, error));
    return DropReason::unsupported_version;
  }
  const auto key = std::ranges::find_if(keys_, [&](const handshake::GatewayKey& candidate) {
    return handshake::has_valid_mac(candidate.mac_key, input.packet.bytes);
  });
  if (key == keys_.end()) {
    send_unauthenticated_reply(
        input, handshake::encode_rejection(header, {handshake::RejectionCode::unauthorized}));
    return DropReason::unauthenticated;
  }
  const Limiters limiters = select_limiters(input);
  if (!input.is_deferred && !charge_budget(input, limiters)) {
    return DropReason::rate_limited;
  }
  if (!input.is_deferred && limiters.pacer.is_busy(input.now)) {
    return limiters.pacer.defer_request(input.packet) ? std::nullopt
                                                      : std::optional{DropReason::rate_limited};
  }
  limiters.pacer.charge_handshake(input.now, limiters.cost);
  load_.record_handshake(input.now);
  crypto::NoiseResponder noise{content->cipher, handshake::make_prologue(header.connection_id),
                               key->key_pair};
  const auto opened = handshake::open_request(noise, content->message);
  if (!opened || !has_authentic_header(opened->payload.header_key, input.packet.bytes)) {
    return DropReason::unauthenticated;
  }
  if (handshake::get_steering_byte(header.connection_id) !=
      handshake::derive_steering_byte(opened->robot_key)) {
    return DropReason::malformed;
  }
  return admit_robot(input, {*key, features, noise, *opened});
}

std::optional<DropReason> Listener::handle_repeated_request(const Input& input,
                                                            HalfOpenHandshake& handshake) {
  if (!has_authentic_header(handshake.header_key, input.packet.bytes)) {
    return DropReason::unauthenticated;
  }
  if (!handshake.packet_limiter.take_token(input.now, kHalfOpenPacketLimit)) {
    return DropReason::rate_limited;
  }
  ++handshake.setup.first_subflow.greatest_sent;
  send_response(input, handshake);
  return std::nullopt;
}

std::optional<DropReason> Listener::handle_probe(const Input& input) {
  HalfOpenHandshake* handshake = half_open_.find_by_request_id(input.view.header.connection_id);
  if (handshake == nullptr) {
    return DropReason::unknown_connection;
  }
  if (!handshake::has_valid_mac(handshake->header_key, input.packet.bytes)) {
    return DropReason::unauthenticated;
  }
  if (!handshake->packet_limiter.take_token(input.now, kHalfOpenPacketLimit)) {
    return DropReason::rate_limited;
  }
  auto reply = handshake::encode_probe_reply(input.view.header);
  handshake::append_mac(handshake->header_key, reply);
  replies_.push_reply(input.packet, reply);
  return std::nullopt;
}

/// A draining gateway stays silent, so that a searching robot prefers the others.
std::optional<DropReason> Listener::handle_ping(const Input& input) {
  if (handshake::is_operator_query(input.view) &&
      !searched_ids_.contains(input.view.header.connection_id)) {
    return std::nullopt;
  }
  if (load_.get_request_pacer().is_lagging(input.now) &&
      !ping_limiter_.take_token(input.now, kLaggingPingLimit)) {
    return DropReason::rate_limited;
  }
  if (is_accepting_) {
    replies_.push_reply(
        input.packet,
        handshake::encode_ping_reply(input.view.header, input.now - input.packet.arrival_time));
  }
  return std::nullopt;
}

Listener::Limiters Listener::select_limiters(const Input& input) {
  if (handshake::find_sealed_credential(input.packet.bytes, input.view).empty()) {
    return {load_.get_handshake_budget(), load_.get_request_pacer()};
  }
  if (!credential_budget_) {
    credential_budget_.emplace(random_);
  }
  if (load_.get_request_pacer().is_lagging(input.now)) {
    credential_pacer_.handle_lag(input.now);
  }
  return {*credential_budget_, credential_pacer_, kCredentialRequestCost};
}

bool Listener::charge_budget(const Input& input, const Limiters& limiters) {
  const SocketAddress& source = input.packet.route.remote;
  const bool has_valid_cookie = cookies_.verify_cookie(input.now, source, input.view).has_value();
  const auto decision = limiters.budget.admit_request(
      input.now, source, has_valid_cookie, limiters.pacer.get_queue_size(), limiters.cost);
  if (decision == load::HandshakeBudget::Decision::demand_cookie) {
    demand_cookie(input);
  }
  return decision == load::HandshakeBudget::Decision::process;
}

/// Not rate-limited, or a flood from forged addresses would deny robots their cookies.
void Listener::demand_cookie(const Input& input) {
  const handshake::Cookie cookie =
      cookies_.make_cookie(input.now, input.packet.route.remote, input.view.header.connection_id);
  replies_.push_reply(input.packet, handshake::encode_reset(
                                        input.view.header, {ResetCode::bad_init_cookie},
                                        {.type = wire::OptionType::init_cookie, .body = cookie}));
}

Result<PeerId, handshake::Rejection> Listener::authorize_sender(const Input& input,
                                                                AuthenticatedRequest& request) {
  const PublicKey& key = request.content.robot_key;
  if (const auto peer = robots_.find_by_key(key)) {
    return *peer;
  }
  const auto sealed_credential = handshake::find_sealed_credential(input.packet.bytes, input.view);
  if (sealed_credential.empty()) {
    return tl::unexpected{handshake::Rejection{handshake::RejectionCode::unauthorized}};
  }
  auto grant = robots_.get_holders().verify_credential(
      handshake::open_credential(request.content.payload.header_key, sealed_credential), key);
  if (!grant) {
    return tl::unexpected{handshake::Rejection{.grant_error = grant.error()}};
  }
  if (robots_.find_by_key(grant->holder_key)) {  // A listed key cannot delegate its grant either.
    return tl::unexpected{handshake::Rejection{handshake::RejectionCode::unauthorized}};
  }
  request.grant = std::move(*grant);
  if (const auto peer = robots_.get_holders().find_or_add_holder(input.now, *request.grant, key)) {
    return *peer;
  }
  return tl::unexpected{handshake::Rejection{handshake::RejectionCode::full}};
}

std::optional<DropReason> Listener::admit_robot(const Input& input, AuthenticatedRequest request) {
  const handshake::RequestPayload& payload = request.content.payload;
  const auto send_rejection = [&](const handshake::Rejection& rejection) {
    handshake::HandshakePacket reply = handshake::encode_rejection(input.view.header, rejection);
    handshake::append_mac(payload.header_key, reply);
    replies_.push_reply(input.packet, reply);
  };
  const auto robot = authorize_sender(input, request);
  if (!robot) {
    send_rejection(robot.error());
    return robot.error().code == handshake::RejectionCode::full ? DropReason::gateway_full
                                                                : DropReason::unauthorized_key;
  }
  if (!request.content.is_supported) {
    send_rejection({handshake::RejectionCode::unsupported});
    return DropReason::unsupported_version;
  }
  if (payload.epoch == handshake::kListQueryEpoch) {
    send_rejection({.code = handshake::RejectionCode::list_query,
                    .list_offer = publisher_.make_offer(input.now, input.packet,
                                                        input.view.header.connection_id, *robot,
                                                        payload.header_key)});
    return std::nullopt;
  }
  const bool can_accept = is_accepting_ && has_capacity(*robot);
  if (payload.migration_offer &&
      !(can_accept && rebalancer_.admit_offer(input.now, *payload.migration_offer))) {
    send_rejection({handshake::RejectionCode::declined});
    return std::nullopt;
  }
  if (!can_accept) {
    send_rejection(
        {is_accepting_ ? handshake::RejectionCode::full : handshake::RejectionCode::draining});
    return DropReason::gateway_full;
  }
  const RobotRecord& record = robots_.find_or_create_record(*robot);
  if (const auto epoch = find_epoch_to_exceed(*robot, payload)) {
    send_rejection({handshake::RejectionCode::stale_epoch, *epoch});
    // An epoch is also behind the clock if the robot has merely waited for a link.
    return payload.epoch <= record.highest_epoch ? std::optional{DropReason::stale_epoch}
                                                 : std::nullopt;
  }
  if (const auto rejection = check_instance(input, record, payload.instance)) {
    send_rejection(*rejection);
    return std::nullopt;
  }
  return limit_handshakes(input, request, *robot);
}

std::optional<DropReason> Listener::limit_handshakes(const Input& input,
                                                     const AuthenticatedRequest& request,
                                                     PeerId robot) {
  const handshake::RequestPayload& payload = request.content.payload;
  RobotRecord& record = robots_.find_or_create_record(robot);
  const Freshness freshness =
      payload.epoch > record.highest_requested_epoch ? Freshness::fresh : Freshness::overtaken;
  RateLimiter& limiter = record.handshake_limiters[static_cast<std::size_t>(freshness)];
  SocketAddress validated_host;
  if (!limiter.take_token(input.now, kRobotHandshakeLimit)) {
    if (!cookies_.verify_cookie(input.now, input.packet.route.remote, input.view)) {
      demand_cookie(input);
      return DropReason::rate_limited;
    }
    validated_host = load::get_host(input.packet.route.remote);
    if (half_open_.count_handshakes(robot, validated_host) >= kMaxHandshakesPerHost) {
      return DropReason::rate_limited;
    }
  }
  record.highest_requested_epoch = std::max(record.highest_requested_epoch, payload.epoch);
  accept_request(input, request, robot, validated_host);
  return std::nullopt;
}

/// A standby carries no datagram, so any process may replace it.
std::optional<handshake::Rejection> Listener::check_instance(const Input& input,
                                                             const RobotRecord& robot,
                                                             std::uint64_t instance) {
  const endpoint::Session* current = sessions_.find_session(robot.destination.connection_id);
  if (current == nullptr || current->get_peer_instance() == instance) {
    return std::nullopt;
  }
  endpoint::DuplicateDetector::Verdict verdict;
  sessions_.modify_session(input.now, current->get_id(), [&](endpoint::Session& session) {
    verdict = session.get_duplicate_detector().handle_request(input.now, input.packet.arrival_time,
                                                              instance);
  });
  if (verdict.is_duplicate) {
    return handshake::Rejection{handshake::RejectionCode::duplicate_key};
  }
  if (verdict.remaining_time == Duration{}) {
    return std::nullopt;
  }
  const auto delay = std::chrono::ceil<std::chrono::milliseconds>(verdict.remaining_time);
  return handshake::Rejection{.code = handshake::RejectionCode::retry,
                              .retry_delay_ms = static_cast<std::uint16_t>(
                                  std::min<std::int64_t>(delay.count(), UINT16_MAX))};
}

std::optional<Epoch> Listener::find_epoch_to_exceed(PeerId peer,
                                                    const handshake::RequestPayload& payload) {
  RobotRecord& robot = robots_.find_or_create_record(peer);
  Epoch clock_epoch = 0;
  if (epoch_history_ != nullptr) {
    if (!GrantHolders::is_holder_id(peer)) {
      robot.highest_epoch =
          epoch_history_->get_highest_epoch(robots_.get_identity(peer).public_key);
    }
    clock_epoch = payload.is_epoch_unverified ? epoch_history_->read_clock_epoch() : Epoch{};
  }
  if (payload.epoch > robot.highest_epoch && payload.epoch + kMaxFirstEpochAgeMs >= clock_epoch) {
    return std::nullopt;
  }
  return clock_epoch == 0 ? robot.highest_epoch
                          : bound_later_epochs(robot.highest_epoch, clock_epoch);
}

/// An unconfirmed handshake reserves a connection, so that its confirmation cannot be refused.
bool Listener::has_capacity(PeerId robot) const {
  return sessions_.get_live_count() + half_open_.get_unconfirmed_count() < max_connections_ ||
         half_open_.has_unconfirmed_handshake(robot) ||
         sessions_.find_session(robots_[robot].destination.connection_id) != nullptr ||
         sessions_.find_session(robots_[robot].standby_id) != nullptr;
}

void Listener::accept_request(const Input& input, const AuthenticatedRequest& request, PeerId robot,
                              const SocketAddress& validated_host) {
  const wire::PacketHeader& header = input.view.header;
  const handshake::RequestPayload& payload = request.content.payload;
  // The robot must not choose it: anybody can obtain the reset token of an unused identifier.
  ConnectionId id{};
  do {
    id = handshake::draw_connection_id(handshake::get_steering_byte(header.connection_id), random_);
  } while (sessions_.contains(id) || half_open_.find_by_connection_id(id) != nullptr);

  handshake::ResponsePayload answer{id, request.key.compute_reset_token(id)};
  answer.capabilities[wire::kGrantCapability] = request.grant.has_value();
  handshake::NoiseMessage response{};
  const auto secret = handshake::seal_response(request.noise, answer, response, random_);
  connection::ConnectionConfig config{
      .transfer = {.peer = robot,
                   .epoch = payload.epoch,
                   .connection_id = id,
                   .policy = policy_,
                   .random_seed = random_.draw_integer()},
      .local_key = handshake::make_multipath_key(handshake::get_multipath_identifier(id), response),
      .peer_key = *wire::find_multipath_option<wire::MpKey>(input.view.options),
      .peer_capabilities = payload.capabilities};
  config.transfer.policy.profile = payload.profile;
  config.transfer.policy.weight = payload.weight;
  const PacketNumber number = subflow::draw_initial_sequence_number(random_);
  const connection::FirstSubflow subflow{.initial_sent = number,
                                         .greatest_sent = number,
                                         .received = header.sequence_number,
                                         .features = request.features};
  const Peer& identity = robots_.get_identity(robot);
  endpoint::SessionSetup setup{config,
                               secret,
                               subflow,
                               identity.public_key,
                               request.key.key_pair.get_public_key(),
                               get_qualified_name(identity),
                               payload.software_version};
  setup.uses_previous_key = &request.key != &keys_.front();
  setup.peer_instance = payload.instance;
  setup.is_operator = identity.role != PeerRole::robot;
  setup.config.transfer.is_relay_leg = setup.is_operator;
  send_response(
      input, half_open_.add_handshake(input.now, {header.connection_id, setup, payload.header_key,
                                                  response, validated_host, request.grant}));
}

void Listener::send_response(const Input& input, const HalfOpenHandshake& handshake) {
  const ConnectionId id = handshake.setup.config.transfer.connection_id;
  const connection::FirstSubflow& subflow = handshake.setup.first_subflow;
  const handshake::Cookie cookie =
      cookies_.make_cookie(input.now, get_source_host(input.packet), id);
  auto reply = handshake::encode_response(
      input.view.header, subflow.greatest_sent, subflow.features,
      {handshake::get_multipath_identifier(id), handshake.response, cookie});
  handshake::append_mac(handshake.header_key, reply);
  replies_.push_reply(input.packet, reply);
}

std::optional<DropReason> Listener::handle_confirmation(const Input& input,
                                                        HalfOpenHandshake& handshake) {
  const TimePoint now = input.now;
  const auto response_time = cookies_.verify_cookie(now, get_source_host(input.packet), input.view);
  if (!response_time) {
    return DropReason::unauthenticated;
  }
  if (!handshake.packet_limiter.take_token(now, kHalfOpenPacketLimit)) {
    return DropReason::rate_limited;
  }
  endpoint::SessionSetup& setup = handshake.setup;
  setup.first_subflow.route = input.packet.route;
  setup.first_subflow.send_time = *response_time;
  const ConnectionId id = setup.config.transfer.connection_id;
  endpoint::Session& session = sessions_.create_session(now, setup);
  connection::Connection& connection = session.get_connection();
  const auto drop_reason = connection.handle_packet(now, input.packet, input.view);
  if (!connection.is_established()) {
    // The connection has sent nothing, so a later one with the same keys repeats no nonce.
    sessions_.discard_session(id);
    return drop_reason;
  }
  // The robot has the new keys, so its Request was neither replayed nor forged.
  RobotRecord& robot = robots_.find_or_create_record(setup.config.transfer.peer);
  if (handshake.grant) {
    robots_.get_holders().set_grant(now, setup.config.transfer.peer, *handshake.grant);
  }
  record_epoch(setup.config.transfer.peer, setup.config.transfer.epoch);
  sessions_.abort_session(now, std::exchange(robot.standby_id, id), ResetReason::superseded);
  arrived_peers_.insert(setup.config.transfer.peer);
  connection.advertise_addresses(now, advertised_addresses_);
  publisher_.announce_list(session);
  sessions_.commit_session(now, id);
  half_open_.confirm_handshake(handshake);
  return std::nullopt;
}

void Listener::record_epoch(PeerId peer, Epoch epoch) {
  RobotRecord& robot = robots_.find_or_create_record(peer);
  robot.highest_requested_epoch = epoch;
  if (epoch > handshake::kMaxRememberedEpoch) {
    return;
  }
  robot.highest_epoch = epoch;
  // The history would grow with every page of a console. The clock covers a lost counter.
  if (epoch_history_ != nullptr && !GrantHolders::is_holder_id(peer)) {
    epoch_history_->record_epoch(robots_.get_identity(peer).public_key, epoch);
  }
}

void Listener::send_stateless_reset(const Input& input) {
  if (!reply_limiter_.has_token(input.now, kUnauthenticatedReplyLimit)) {
    return;
  }
  // The connection may have used any key. One token keeps the Reset smaller than the packet that it
  // answers, and the robot's next packets try the other keys.
  const handshake::GatewayKey& key = keys_[random_.draw_integer() % keys_.size()];
  const crypto::Tag token = key.compute_reset_token(input.view.header.connection_id);
  send_unauthenticated_reply(
      input, handshake::encode_reset(input.view.header, {ResetCode::no_connection},
                                     {.type = wire::OptionType::reset_token, .body = token}));
}

void Listener::send_unauthenticated_reply(const Input& input,
                                          const handshake::HandshakePacket& reply) {
  if (reply_limiter_.take_token(input.now, kUnauthenticatedReplyLimit)) {
    replies_.push_reply(input.packet, reply);
  }
}

}  // namespace mpdgram::gateway
