#pragma once

// The download of a gateway list. It needs no connection and no state at the gateway, so it also
// works with a revoked, full or draining one. After one query, it costs no public-key operation.

#include <bitset>
#include <vector>

#include "base/packet_io.h"
#include "core/crypto/aead.h"
#include "core/handshake/handshake_packets.h"

namespace mpdgram::handshake {

/// With its headers, a part fits the MTU of 576 bytes.
inline constexpr std::size_t kListPartSize = 480;
/// The most parts that one PartRequest returns.
inline constexpr std::size_t kListWindowSize = 16;

struct PartRequest {
  ListTicket ticket;
  std::array<std::byte, 16> digest{};  ///< Of the list's identifier.
  std::uint32_t first_index = 0;
  /// Counted from `first_index`. Without any, the request only confirms the answer to the query.
  std::bitset<kListWindowSize> parts;

  using Fields =
      wire::FieldList<wire::Field<1, &PartRequest::ticket>, wire::Field<2, &PartRequest::digest>,
                      wire::Field<3, &PartRequest::first_index>,
                      wire::Field<4, &PartRequest::parts>>;
};

/// Returns true if `view` is a PartRequest or a part.
[[nodiscard]] bool is_list_transfer(const wire::PacketView& view);
[[nodiscard]] HandshakePacket encode_part_request(ConnectionId request_id,
                                                  const crypto::Secret& header_key,
                                                  const PartRequest& request);
/// The caller checks the MAC, with the key in the ticket.
[[nodiscard]] std::optional<PartRequest> decode_part_request(const wire::PacketView& view);

/// Returns the key that encrypts the parts of the list `list_id` for one query.
[[nodiscard]] crypto::Aead derive_part_key(const crypto::Secret& header_key,
                                           const wire::GatewayListId& list_id);
/// Writes the packet with the part `index` of `list` to `buffer`, and returns its size.
[[nodiscard]] std::size_t encode_list_part(ConnectionId request_id, const crypto::Aead& key,
                                           crypto::ByteView list, std::size_t index,
                                           std::span<std::byte> buffer);

/// Collects the parts of one list.
class ListDownload {
 public:
  /// It allocates `offer.size` bytes.
  ListDownload(const crypto::Secret& header_key, const ListOffer& offer);

  /// Returns the request for the next missing parts.
  [[nodiscard]] PartRequest make_request();
  /// Returns true if the packet is an authentic part that was missing.
  bool handle_part(const ReceivedPacket& packet, const wire::PacketView& view);

  /// Returns true if all parts of the latest request have arrived.
  [[nodiscard]] bool is_request_answered() const;
  [[nodiscard]] bool is_complete() const { return received_size_ == bytes_.size(); }
  [[nodiscard]] std::size_t get_received_size() const { return received_size_; }
  [[nodiscard]] crypto::ByteView get_bytes() const { return bytes_; }
  [[nodiscard]] const wire::GatewayListId& get_list_id() const { return offer_.id; }

 private:
  ListOffer offer_;
  crypto::Aead key_;
  std::vector<std::byte> bytes_;
  std::vector<bool> is_part_received_;
  std::size_t received_size_ = 0;
  std::size_t requested_end_ = 0;  ///< The index after the parts of the latest request.
};

}  // namespace mpdgram::handshake
