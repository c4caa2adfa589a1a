#include "core/gateway/gateway_list_publisher.h"

#include <algorithm>

#include "core/crypto/hash.h"
#include "core/wire/byte_io.h"

namespace mpdgram::gateway {
namespace {

/// A ticket is its nonce, and then the sealed time, PeerId and header key.
constexpr std::size_t kTicketNonceSize = sizeof(std::uint64_t);
constexpr std::size_t kTicketSize =
    kTicketNonceSize + 8 + 4 + crypto::kSecretSize + crypto::kTagSize;
/// Enough for the largest list on a slow link.
constexpr Duration kTicketLifetime = std::chrono::minutes{10};
/// Per robot, and twice its own pace. This bounds what a replayed request or a stolen key can cost.
constexpr RateLimit kPartRequestLimit{.events_per_second = 20, .burst_size = 10};
constexpr std::size_t kMaxWindowCount = 256;

/// Returns a ticket's associated data. Parts go only to an address that has received the ticket.
crypto::Digest compute_ticket_binding(const SocketAddress& source, ConnectionId request_id) {
  return crypto::compute_sha256({std::array{static_cast<std::byte>(source.family)},
                                 std::as_bytes(std::span{source.ip}),
                                 crypto::to_big_endian(source.port),
                                 crypto::to_big_endian(static_cast<std::uint64_t>(request_id))});
}

}  // namespace

GatewayListPublisher::GatewayListPublisher(const PublicKey& current_key, RobotRegistry& robots,
                                           RandomSource& random)
    : current_key_(current_key), robots_(robots), random_(random) {}

void GatewayListPublisher::set_list(const membership::SignedList& list) {
  if (list.id != list_.id) {
    list_ = list;
    has_current_key_ = list.content.has_key(current_key_);
    windows_.clear();
  }
}

const crypto::Aead& GatewayListPublisher::get_ticket_key() {
  if (!ticket_key_) {
    crypto::Secret key;
    random_.fill_bytes(key.bytes);
    ticket_key_.emplace(crypto::Cipher::chacha20_poly1305, key);
  }
  return *ticket_key_;
}

handshake::ListOffer GatewayListPublisher::make_offer(TimePoint now, const ReceivedPacket& packet,
                                                      ConnectionId request_id, PeerId robot,
                                                      const crypto::Secret& header_key) {
  handshake::ListOffer offer{list_.id, static_cast<std::uint32_t>(list_.bytes.size()),
                             handshake::ListTicket(kTicketSize)};
  const std::span ticket{offer.ticket.data(), offer.ticket.size()};
  wire::ByteWriter writer{ticket};
  writer.write_integer<kTicketNonceSize>(ticket_count_);
  writer.write_integer<8>(now.time_since_epoch().count());
  writer.write_integer<4>(static_cast<std::uint32_t>(robot));
  writer.write_bytes(header_key.bytes);
  get_ticket_key().seal(ticket_count_++, compute_ticket_binding(packet.route.remote, request_id),
                        ticket.subspan(kTicketNonceSize));
  return offer;
}

std::optional<GatewayListPublisher::TicketContent> GatewayListPublisher::open_ticket(
    handshake::ListTicket ticket, const SocketAddress& source, ConnectionId request_id) {
  const std::span bytes{ticket.data(), ticket.size()};
  wire::ByteReader reader{bytes};
  if (bytes.size() != kTicketSize ||
      !get_ticket_key().open(reader.read_integer<std::uint64_t>(),
                             compute_ticket_binding(source, request_id),
                             bytes.subspan(kTicketNonceSize))) {
    return std::nullopt;
  }
  TicketContent content{
      TimePoint{Duration{static_cast<Duration::rep>(reader.read_integer<std::uint64_t>())}},
      static_cast<PeerId>(reader.read_integer<std::uint32_t>())};
  std::ranges::copy(reader.read_bytes(crypto::kSecretSize), content.header_key.bytes.begin());
  crypto::wipe_bytes(bytes);
  return content;
}

std::optional<DropReason> GatewayListPublisher::handle_part_request(TimePoint now,
                                                                    const ReceivedPacket& packet,
                                                                    const wire::PacketView& view) {
  const auto request = handshake::decode_part_request(view);
  if (!request) {
    return DropReason::malformed;
  }
  const auto ticket = open_ticket(request->ticket, packet.route.remote, view.header.connection_id);
  if (!ticket || now > ticket->issue_time + kTicketLifetime ||
      !handshake::has_valid_mac(ticket->header_key, packet.bytes)) {
    return DropReason::unauthenticated;
  }
  if (!robots_.is_authorized(ticket->robot)) {
    return DropReason::unauthorized_key;
  }
  RobotRecord& robot = robots_.find_or_create_record(ticket->robot);
  if (windows_.size() == kMaxWindowCount ||
      !robot.part_request_limiter.take_token(now, kPartRequestLimit)) {
    return DropReason::rate_limited;
  }
  query_count_ +=
      request->first_index == 0 && robots_.get_identity(ticket->robot).role == PeerRole::robot ? 1
                                                                                               : 0;
  // If the list has changed since the query, the robot's download times out, and it asks again.
  if (request->digest == list_.id.digest && request->parts.any()) {
    windows_.push_back({packet.route, view.header.connection_id,
                        handshake::derive_part_key(ticket->header_key, list_.id),
                        request->first_index, request->parts});
  }
  return std::nullopt;
}

std::optional<Transmit> GatewayListPublisher::poll_transmit(std::span<std::byte> buffer) {
  while (!windows_.empty()) {
    Window& window = windows_.front();
    const std::size_t index = window.next_index++;
    if (window.parts.none() || index * handshake::kListPartSize >= list_.bytes.size()) {
      windows_.pop_front();
    } else if (std::exchange(window.parts, window.parts >> 1U).test(0)) {
      return Transmit{window.route, handshake::encode_list_part(window.request_id, window.key,
                                                                list_.bytes, index, buffer)};
    }
  }
  return std::nullopt;
}

void GatewayListPublisher::complete_statistics(ConnectionStatistics& connection) const {
  if (has_current_key_ && connection.gateway_list_version == list_.id.version &&
      !connection.has_conflicting_gateway_list) {
    connection.uses_previous_key = false;
  }
}

}  // namespace mpdgram::gateway
