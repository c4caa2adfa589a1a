#include "core/handshake/list_transfer.h"

#include <algorithm>

#include "core/crypto/hash.h"
#include "core/wire/field_codec.h"

namespace mpdgram::handshake {
namespace {

/// Returns the range of the part `index` in `list`.
template <typename Byte>
std::span<Byte> select_part(std::span<Byte> list, std::size_t index) {
  const std::size_t offset = index * kListPartSize;
  return list.subspan(offset, std::min(kListPartSize, list.size() - offset));
}

/// Writes the header of a Data packet with the handshake option `body`, and returns its size.
std::size_t encode_transfer_header(wire::PacketHeader header, crypto::ByteView body,
                                   std::span<std::byte> buffer) {
  header.type = wire::PacketType::data;
  wire::ByteWriter writer{buffer};
  wire::begin_header(header, writer);
  wire::begin_option(wire::OptionType::handshake, body.size(), writer);
  writer.write_bytes(body);
  return wire::finish_header(buffer, writer);
}

}  // namespace

bool is_list_transfer(const wire::PacketView& view) {
  return view.header.type == wire::PacketType::data &&
         wire::find_option(view.options, wire::OptionType::handshake);
}

HandshakePacket encode_part_request(ConnectionId request_id, const crypto::Secret& header_key,
                                    const PartRequest& request) {
  HandshakePacket packet(kMaxHandshakePacketSize);
  packet.resize(encode_transfer_header({.source_port = wire::kFirstSubflowId,
                                        .destination_port = wire::kGatewayPort,
                                        .connection_id = request_id},
                                       wire::encode_fields(request),
                                       {packet.data(), packet.size()}));
  append_mac(header_key, packet);
  return packet;
}

std::optional<PartRequest> decode_part_request(const wire::PacketView& view) {
  const auto body = wire::find_option(view.options, wire::OptionType::handshake);
  const auto request = wire::decode_fields<PartRequest>(body.value_or(crypto::ByteView{}));
  return request ? std::optional{*request} : std::nullopt;
}

crypto::Aead derive_part_key(const crypto::Secret& header_key, const wire::GatewayListId& list_id) {
  // A part's nonce is its index, so each list needs a key of its own.
  return {crypto::Cipher::chacha20_poly1305,
          crypto::compute_hmac(header_key.bytes,
                               {crypto::to_bytes("mpdgram list part"), list_id.digest})};
}

std::size_t encode_list_part(ConnectionId request_id, const crypto::Aead& key,
                             crypto::ByteView list, std::size_t index,
                             std::span<std::byte> buffer) {
  const std::size_t header_size = encode_transfer_header({.source_port = wire::kGatewayPort,
                                                          .destination_port = wire::kFirstSubflowId,
                                                          .connection_id = request_id,
                                                          .sequence_number = index},
                                                         {}, buffer);
  const crypto::ByteView part = select_part(list, index);
  const auto message = buffer.subspan(header_size, part.size() + crypto::kTagSize);
  std::ranges::copy(part, message.begin());
  key.seal(index, {}, message);
  return header_size + message.size();
}

ListDownload::ListDownload(const crypto::Secret& header_key, const ListOffer& offer)
    : offer_(offer),
      key_(derive_part_key(header_key, offer.id)),
      bytes_(offer.size),
      is_part_received_((offer.size + kListPartSize - 1) / kListPartSize) {}

PartRequest ListDownload::make_request() {
  std::size_t first_index = 0;
  while (first_index < is_part_received_.size() && is_part_received_[first_index]) {
    ++first_index;
  }
  requested_end_ = std::min(first_index + kListWindowSize, is_part_received_.size());
  PartRequest request{offer_.ticket, offer_.id.digest, static_cast<std::uint32_t>(first_index)};
  for (std::size_t index = first_index; index < requested_end_; ++index) {
    request.parts[index - first_index] = !is_part_received_[index];
  }
  return request;
}

bool ListDownload::handle_part(const ReceivedPacket& packet, const wire::PacketView& view) {
  const std::uint64_t index = view.header.sequence_number;
  if (index >= requested_end_ || is_part_received_[index]) {
    return false;
  }
  const std::span<std::byte> part = select_part(std::span{bytes_}, index);
  const crypto::ByteView payload = packet.bytes.subspan(view.header_size);
  std::vector<std::byte> message{payload.begin(), payload.end()};
  if (message.size() != part.size() + crypto::kTagSize || !key_.open(index, {}, message)) {
    return false;
  }
  std::copy_n(message.begin(), part.size(), part.begin());
  is_part_received_[index] = true;
  received_size_ += part.size();
  return true;
}

bool ListDownload::is_request_answered() const {
  return std::all_of(is_part_received_.begin(),
                     is_part_received_.begin() + static_cast<std::ptrdiff_t>(requested_end_),
                     std::identity{});
}

}  // namespace mpdgram::handshake
