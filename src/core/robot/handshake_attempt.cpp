#include "core/robot/handshake_attempt.h"

#include <algorithm>

#include "core/subflow/sequence_state.h"

namespace mpdgram::robot {

HandshakeAttempt::HandshakeAttempt(const crypto::KeyPair& robot_key, const Peer& gateway,
                                   crypto::Cipher cipher, const path::TransferConfig& config,
                                   RandomSource& random, const RequestOptions& options)
    : config_(config),
      robot_key_(robot_key.get_public_key()),
      gateway_(gateway),
      request_id_(
          handshake::draw_connection_id(handshake::derive_steering_byte(robot_key_), random)),
      initial_number_(subflow::draw_initial_sequence_number(random)),
      noise_(cipher, handshake::make_prologue(request_id_), robot_key, gateway.public_key, random),
      features_(true, config.policy.congestion),
      gateway_mac_key_(handshake::derive_gateway_mac_key(gateway.public_key)) {
  random.fill_bytes(header_key_.bytes);
  content_.cipher = cipher;
  content_.message = handshake::seal_request(
      noise_, {config.epoch, config.policy.profile, config.policy.weight, header_key_,
               options.migration_offer, get_software_version(), options.is_epoch_unverified,
               wire::get_own_capabilities(), options.instance});
  if (!options.credential.empty()) {
    sealed_credential_ = handshake::seal_credential(header_key_, options.credential);
  }
}

void HandshakeAttempt::start_round(const LocalPaths& paths) {
  ++round_count_;
  queue_packets(paths, 0);
}

void HandshakeAttempt::start_round_on_path(const LocalPaths& paths, PathId path_id) {
  ++round_count_;
  for (const SocketAddress& address : get_gateway_addresses(paths.at(path_id), config_.peer)) {
    requests_.push_back({.route = {.path = path_id, .remote = address}});
  }
}

void HandshakeAttempt::queue_packets(const LocalPaths& paths, unsigned probe_round) {
  for (const auto& [path_id, path] : paths) {
    for (const SocketAddress& address : get_gateway_addresses(path, config_.peer)) {
      requests_.push_back(
          {.route = {.path = path_id, .remote = address}, .probe_round = probe_round});
    }
  }
}

std::optional<Transmit> HandshakeAttempt::poll_transmit(TimePoint now,
                                                        std::span<std::byte> buffer) {
  if (sent_count_ == requests_.size()) {
    return std::nullopt;
  }
  Request& request = requests_[sent_count_];
  request.send_time = now;
  return Transmit{request.route, encode_packet(request, initial_number_ + sent_count_++, buffer)};
}

std::size_t HandshakeAttempt::encode_packet(const Request& request, PacketNumber number,
                                            std::span<std::byte> buffer) {
  if (request.probe_round > 0) {
    const auto probe = handshake::encode_probe(request_id_, number);
    std::ranges::copy(probe, buffer.begin());
    return handshake::append_mac(header_key_, buffer, probe.size());
  }
  const auto cookie = cookies_.find({request.route.path, request.route.remote});
  content_.cookie = cookie != cookies_.end() ? std::optional{cookie->second} : std::nullopt;
  const auto header = handshake::encode_request(request_id_, number, features_, content_);
  std::ranges::copy(sealed_credential_, std::ranges::copy(header, buffer.begin()).out);
  const std::size_t size = header.size() + sealed_credential_.size();
  return handshake::append_mac(gateway_mac_key_, buffer,
                               handshake::append_mac(header_key_, buffer, size));
}

HandshakeAttempt::Reply HandshakeAttempt::handle_packet(const ReceivedPacket& packet,
                                                        const wire::PacketView& view) {
  using enum wire::PacketType;
  const wire::PacketType type = view.header.type;
  if (type != response && type != sync_ack && type != reset) {
    return DropReason::malformed;
  }
  const std::uint64_t index = view.header.acknowledgement_number - initial_number_;
  if (index >= sent_count_ || requests_[index].route.path != packet.route.path ||
      (requests_[index].probe_round > 0) != (type == sync_ack)) {
    return DropReason::sequence_invalid;
  }
  if (!handshake::has_valid_mac(header_key_, packet.bytes)) {
    return type == reset ? handle_unauthenticated_reset(requests_[index], view)
                         : DropReason::unauthenticated;
  }
  if (type == sync_ack) {
    return ProbeReply{requests_[index].probe_round, requests_[index].send_time};
  }
  if (type == response) {
    return handle_response(requests_[index], view);
  }
  if (const auto rejection = handshake::decode_rejection(view)) {
    return *rejection;
  }
  return DropReason::malformed;
}

HandshakeAttempt::Reply HandshakeAttempt::handle_response(const Request& request,
                                                          const wire::PacketView& view) {
  const auto content = handshake::decode_response(view);
  if (!content) {
    return DropReason::malformed;
  }
  subflow::FeatureNegotiation features = features_;
  if (features.handle_options(wire::PacketType::response, view.options)) {
    return RejectionHint{RejectionReason::unsupported_version};
  }
  if (!response_ || content->message != response_message_) {
    response_message_ = content->message;
    response_ = handshake::open_response(noise_, content->message);
  }
  if (!response_) {
    return DropReason::unauthenticated;
  }
  config_.connection_id = response_->payload.connection_id;
  const connection::ConnectionConfig config{
      .transfer = config_,
      .local_key = handshake::make_multipath_key(handshake::get_multipath_identifier(request_id_),
                                                 content_.message),
      .peer_key = handshake::make_multipath_key(content->multipath_identifier, content->message),
      .peer_capabilities = response_->payload.capabilities};
  const connection::FirstSubflow first_subflow{
      .route = request.route,
      .initial_sent = initial_number_,
      .greatest_sent = initial_number_ + sent_count_ - 1,
      .received = view.header.sequence_number,
      .send_time = request.send_time,
      .features = features,
      .init_cookie = {content->cookie.begin(), content->cookie.end()},
      .peer_time = path::make_timestamp(handshake::read_issue_time(content->cookie))};
  return Acceptance{{config, response_->secret, first_subflow, robot_key_, gateway_.public_key,
                     gateway_.name, response_->payload.software_version,
                     response_->payload.reset_token}};
}

HandshakeAttempt::Reply HandshakeAttempt::handle_unauthenticated_reset(
    Request request, const wire::PacketView& view) {
  if (const auto cookie = handshake::find_cookie(view)) {
    // Only a path's first cookie causes an extra Request, so that forged ones cause no flood.
    if (cookies_.insert_or_assign({request.route.path, request.route.remote}, *cookie).second) {
      requests_.push_back(request);
    }
    return CookieReceived{};
  }
  switch (view.header.reset.code) {
    case wire::ResetCode::option_error:
    case wire::ResetCode::mandatory_error:
    case wire::ResetCode::bad_service_code:
      return RejectionHint{RejectionReason::unsupported_version};
    case wire::ResetCode::connection_refused:
      return RejectionHint{RejectionReason::unauthorized};
    default:
      return DropReason::unauthenticated;
  }
}

}  // namespace mpdgram::robot
