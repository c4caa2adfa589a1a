#include "runtime/io/packet_batch.h"

#include <netinet/udp.h>

#include <algorithm>
#include <cassert>

namespace mpdgram::io {
namespace {

/// Holds any UDP_GRO message. The excess keeps the buffers of a batch in different cache sets.
constexpr std::size_t kCoalescedMessageSize = (std::size_t{1} << 16U) + kMaxPacketSize;

}  // namespace

void set_source_address(msghdr& header, const SocketAddress& source) {
  header.msg_controllen = 0;
  switch (source.family) {
    case AddressFamily::unspecified:
      break;
    case AddressFamily::ipv4:
      append_control_message(header, IPPROTO_IP, IP_PKTINFO,
                             in_pktinfo{.ipi_spec_dst = to_native_address(source).ipv4.sin_addr});
      break;
    case AddressFamily::ipv6:
      append_control_message(header, IPPROTO_IPV6, IPV6_PKTINFO,
                             in6_pktinfo{.ipi6_addr = to_native_address(source).ipv6.sin6_addr});
      break;
  }
}

MessageArray::MessageArray(std::size_t capacity, std::size_t packet_size)
    : packet_size_(packet_size),
      buffers_(capacity * packet_size, boost::container::default_init),
      segments_(capacity),
      slots_(capacity),
      headers_(capacity) {
  for (std::size_t index = 0; index < capacity; ++index) {
    Slot& slot = slots_[index];
    segments_[index] = {.iov_base = get_buffer(index).data(), .iov_len = packet_size};
    headers_[index].msg_hdr = {.msg_name = &slot.address,
                               .msg_namelen = sizeof(slot.address),
                               .msg_iov = &segments_[index],
                               .msg_iovlen = 1,
                               .msg_control = slot.control.data(),
                               .msg_controllen = slot.control.size()};
  }
}

ReceiveBatch::ReceiveBatch(std::size_t capacity, std::size_t packet_size, std::size_t message_size)
    : messages_(capacity, message_size), packet_size_(packet_size) {
  packets_.reserve(capacity);
}

ReceiveBatch ReceiveBatch::make_for_coalescing(std::size_t capacity) {
  return {capacity, kMaxPacketSize, kCoalescedMessageSize};
}

void ReceiveBatch::split_message(const ReceivedPacket& message, std::size_t segment_size) {
  std::span<std::byte> remainder = message.bytes;
  do {
    const std::size_t size = std::min(remainder.size(), segment_size);
    packets_.emplace_back(message).bytes = remainder.first(std::min(size, packet_size_));
    remainder = remainder.subspan(size);
  } while (!remainder.empty());
}

void SendBatch::commit_packet(const Route& route, std::size_t size, bool may_coalesce) {
  assert(!is_full() && size <= get_buffer().size());
  transmits_[packet_count_] = {route, size, may_coalesce};
  NativeAddress& destination = messages_.get_address(packet_count_);
  destination = to_native_address(route.remote);
  msghdr& header = messages_.get_headers()[packet_count_++].msg_hdr;
  header.msg_namelen = destination.get_size();
  header.msg_iov->iov_len = size;
  set_source_address(header, route.local);
  has_burst_ |= continues_burst(packet_count_ - 1);
}

void SendBatch::append_packet(const Route& route, std::span<const std::byte> bytes,
                              bool may_coalesce) {
  assert(bytes.size() <= get_buffer().size());
  std::copy_n(bytes.begin(), bytes.size(), get_buffer().begin());
  commit_packet(route, bytes.size(), may_coalesce);
}

bool SendBatch::continues_burst(std::size_t index) const {
  if (index == 0 || index == packet_count_) {
    return false;
  }
  const Transmit& previous = transmits_[index - 1];
  const Transmit& current = transmits_[index];
  return previous.may_coalesce && current.may_coalesce && current.size <= previous.size &&
         current.route == previous.route;
}

std::span<mmsghdr> SendBatch::coalesce_pending_headers() {
  std::size_t header_count = 0;
  for (std::size_t index = first_index_; index < packet_count_;) {
    msghdr& header = coalesced_headers_[header_count++].msg_hdr;
    header = messages_.get_headers()[index].msg_hdr;
    const std::size_t segment_size = transmits_[index].size;
    // A traffic shaper may release a message as a whole. The first packet of a burst goes alone,
    // so that the spacing between it and the others still shows the shaper's rate.
    const bool is_first = !continues_burst(index);
    for (++index; !is_first && continues_burst(index) && header.msg_iovlen < kMaxSegmentCount &&
                  transmits_[index - 1].size == segment_size;
         ++index) {
      ++header.msg_iovlen;
    }
    if (header.msg_iovlen > 1) {
      append_control_message(header, SOL_UDP, UDP_SEGMENT,
                             static_cast<std::uint16_t>(segment_size));
    }
  }
  return std::span{coalesced_headers_}.first(header_count);
}

std::span<const std::byte> SendBatch::get_first_packet() {
  return messages_.get_buffer(first_index_)
      .first(get_pending_headers().front().msg_hdr.msg_iov->iov_len);
}

void SendBatch::remove_packets(std::size_t count) {
  first_index_ += count;
  if (first_index_ == packet_count_) {
    first_index_ = 0;
    packet_count_ = 0;
    has_burst_ = false;
  }
}

}  // namespace mpdgram::io
