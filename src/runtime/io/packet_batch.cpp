#include "runtime/io/packet_batch.h"

#include <algorithm>
#include <cassert>

namespace mpdgram::io {
namespace {

void set_source_address(msghdr& header, const SocketAddress& source) {
  switch (source.family) {
    case AddressFamily::unspecified:
      header.msg_controllen = 0;
      break;
    case AddressFamily::ipv4:
      set_control_message(header, IPPROTO_IP, IP_PKTINFO,
                          in_pktinfo{.ipi_spec_dst = to_native_address(source).ipv4.sin_addr});
      break;
    case AddressFamily::ipv6:
      set_control_message(header, IPPROTO_IPV6, IPV6_PKTINFO,
                          in6_pktinfo{.ipi6_addr = to_native_address(source).ipv6.sin6_addr});
      break;
  }
}

}  // namespace

MessageArray::MessageArray(std::size_t capacity, std::size_t packet_size)
    : packet_size_(packet_size),
      buffers_(capacity * packet_size),
      slots_(capacity),
      headers_(capacity) {
  for (std::size_t index = 0; index < capacity; ++index) {
    Slot& slot = slots_[index];
    slot.segment = {.iov_base = get_buffer(index).data(), .iov_len = packet_size};
    headers_[index].msg_hdr = {.msg_name = &slot.address,
                               .msg_namelen = sizeof(slot.address),
                               .msg_iov = &slot.segment,
                               .msg_iovlen = 1,
                               .msg_control = slot.control.data(),
                               .msg_controllen = slot.control.size()};
  }
}

void SendBatch::commit_packet(const Route& route, std::size_t size) {
  assert(!is_full() && size <= get_buffer().size());
  NativeAddress& destination = messages_.get_address(packet_count_);
  destination = to_native_address(route.remote);
  msghdr& header = messages_.get_headers()[packet_count_++].msg_hdr;
  header.msg_namelen = destination.get_size();
  header.msg_iov->iov_len = size;
  set_source_address(header, route.local);
}

void SendBatch::append_packet(const Route& route, std::span<const std::byte> bytes) {
  assert(bytes.size() <= get_buffer().size());
  std::ranges::copy(bytes, get_buffer().begin());
  commit_packet(route, bytes.size());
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
  }
}

}  // namespace mpdgram::io
