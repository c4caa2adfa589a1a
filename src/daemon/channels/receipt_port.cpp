#include "daemon/channels/receipt_port.h"

#include "base/error.h"
#include "core/wire/byte_io.h"
#include "daemon/channels/receipt_tracker.h"

namespace mpdgram::daemon {
namespace {

/// Bounds the time that receipts take from the worker's traffic at once.
constexpr std::size_t kMaxReceiptReadCount = 4096;

}  // namespace

Result<void> ReceiptPort::open_socket(absl::FunctionRef<bool(std::uint16_t)> is_reserved) {
  if (socket_) {
    return {};
  }
  AddressFamily family = AddressFamily::ipv6;  // It carries IPv4 too.
  for (std::uint16_t port = kFirstPort; port <= kLastPort;) {
    auto socket = is_reserved(port) ? make_error(ErrorCode::address_in_use, "reserved")
                                    : host_.open_receipt_socket({.port = port, .family = family},
                                                                secret_, kPollerToken);
    if (socket) {
      socket_ = std::move(*socket);
      return {};
    }
    if (socket.error().code == ErrorCode::address_in_use) {
      ++port;
    } else if (std::exchange(family, AddressFamily::ipv4) == AddressFamily::ipv4) {
      return tl::unexpected{socket.error()};
    }
  }
  return make_error(ErrorCode::address_in_use, "receipts need a free UDP port from {} to {}",
                    kFirstPort, kLastPort);
}

bool ReceiptPort::read_receipts() {
  bool has_more = socket_ != nullptr;
  for (std::size_t count = 0; has_more && count < kMaxReceiptReadCount;) {
    std::span<const ReceivedPacket> packets;
    std::tie(packets, has_more) = socket_->receive();
    count += packets.size();
    for (const ReceivedPacket& packet : packets) {
      receipts::decode_receipt(packet.bytes, [&](receipts::ReceiptType type, const auto& token) {
        wire::ByteReader reader{token};
        const bool has_secret = reader.read_integer<std::uint32_t>() == secret_;
        const auto tracker = trackers_.find(reader.read_integer<std::uint32_t>());
        const auto index = reader.read_integer<std::uint32_t>();
        if (has_secret && tracker != trackers_.end()) {
          tracker->second->handle_receipt(packet.arrival_time, type, index,
                                          reader.read_integer<std::uint32_t>());
        }
      });
    }
  }
  return !has_more;
}

bool ReceiptPort::is_receipt(std::span<const std::byte> datagram) const {
  if (!socket_) {
    return false;
  }
  bool has_secret = false;
  receipts::decode_receipt(datagram, [&](receipts::ReceiptType /*type*/, const auto& token) {
    has_secret |= wire::ByteReader{token}.read_integer<std::uint32_t>() == secret_;
  });
  return has_secret;
}

std::uint32_t ReceiptPort::add_tracker(ReceiptTracker& tracker) {
  while (!trackers_.try_emplace(++next_tracker_id_, &tracker).second) {
  }
  return next_tracker_id_;
}

receipts::Header ReceiptPort::make_header(std::uint8_t flags) const {
  receipts::Header header{.flags = flags};
  header.receipt_port = socket_->get_local_address().port;
  header.clock_id = host_.get_clock_id();
  return header;
}

receipts::Token ReceiptPort::make_token(std::uint32_t tracker_id, std::uint32_t index,
                                        std::uint32_t nonce) const {
  receipts::Token token{};
  wire::ByteWriter writer{token};
  for (const std::uint32_t field : {secret_, tracker_id, index, nonce}) {
    writer.write_integer<4>(field);
  }
  return token;
}

}  // namespace mpdgram::daemon
