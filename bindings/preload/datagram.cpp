#include "bindings/preload/datagram.h"

#include <sys/syscall.h>

#include <algorithm>
#include <cstring>

#include "bindings/preload/discard_history.h"
#include "bindings/preload/interposition.h"
#include "runtime/io/clock.h"

namespace mpdgram::preload {
namespace {

constexpr int kUdpGro = 104;  // Old headers lack UDP_GRO.
constexpr std::size_t kHeaderSize = sizeof(receipts::Header);

template <typename Value>
Value load_value(const std::byte* data) {
  Value value{};
  std::memcpy(&value, data, sizeof(value));
  return value;
}

/// Turns a conditional gap into a gap notice, or returns false if its condition does not hold.
bool resolve_conditional_gap(const receipts::Header& header, std::span<std::byte> payload) {
  constexpr std::size_t kTypeOffset = 1;
  constexpr std::byte kGapType{1};
  if ((header.flags & receipts::Header::kIsConditionalGap) == 0 || payload.size() <= kTypeOffset) {
    return true;
  }
  payload[kTypeOffset] = kGapType;
  return was_discarded(receipts::complement_token(header.token));
}

}  // namespace

bool Datagram::receive_from(int descriptor, int flags) {
  iovec buffer{data_.data(), data_.size()};
  message_ = {.msg_name = &source_,
              .msg_namelen = sizeof(source_),
              .msg_iov = &buffer,
              .msg_iovlen = 1,
              .msg_control = control_.data(),
              .msg_controllen = control_.size()};
  const long size =
      call_kernel(SYS_recvmsg, descriptor, &message_, (flags & ~MSG_TRUNC) | MSG_DONTWAIT);
  message_.msg_iov = nullptr;
  offset_ = segment_count_ = 0;
  size_ = std::max(size, 0L);
  return size >= 0;
}

bool Datagram::remove_headers(int descriptor, Duration margin) {
  const std::span data{data_.data(), size_};
  if (!receipts::decode_header(data)) {
    return true;
  }
  std::byte* const gro_data = find_control_data(message_, IPPROTO_UDP, kUdpGro);
  const std::size_t segment_size =
      gro_data == nullptr ? size_ : std::max<std::size_t>(load_value<int>(gro_data), kHeaderSize);
  offset_ = size_ = kHeaderSize;
  first_payload_size_ = std::min(segment_size, data.size()) - kHeaderSize;
  bool has_live_segment = false;
  for (std::size_t start = 0; start < data.size() && segment_count_ < kMaxSegmentCount;
       start += segment_size) {
    const auto segment = data.subspan(start, std::min(segment_size, data.size() - start));
    const auto header = receipts::decode_header(segment);
    // After another segment, an empty payload would be invisible to the program.
    if (!header || (has_live_segment && segment.size() == kHeaderSize)) {
      continue;
    }
    const Deadline deadline = compute_deadline(descriptor, message_, *header);
    const bool has_expired = io::read_host_time() >= deadline.subtract_margin(margin) ||
                             !resolve_conditional_gap(*header, segment.subspan(kHeaderSize));
    if (!has_expired) {
      const auto payload = segment.subspan(kHeaderSize);
      std::memmove(data_.data() + size_, payload.data(), payload.size());
      size_ += payload.size();
      has_live_segment = true;
    }
    segments_[segment_count_++] = {*header, deadline, has_expired, get_size()};
  }
  if (gro_data != nullptr) {
    const auto payload_size = static_cast<int>(segment_size - kHeaderSize);
    std::memcpy(gro_data, &payload_size, sizeof(payload_size));
  }
  return has_live_segment;
}

std::uint64_t Datagram::get_token_hash() const {
  return hash_token(segments_.front().header.token);
}

std::size_t Datagram::copy_to(mmsghdr& entry, int flags) const {
  msghdr& message = entry.msg_hdr;
  std::size_t copied_size = 0;
  for (const iovec& buffer : std::span{message.msg_iov, message.msg_iovlen}) {
    if (const std::size_t size = std::min(buffer.iov_len, get_size() - copied_size); size > 0) {
      std::memcpy(buffer.iov_base, data_.data() + offset_ + copied_size, size);
      copied_size += size;
    }
  }
  if (message.msg_name != nullptr) {
    std::memcpy(message.msg_name, &source_, std::min(message.msg_namelen, message_.msg_namelen));
    message.msg_namelen = message_.msg_namelen;
  }
  message.msg_flags = message_.msg_flags | (copied_size < get_size() ? MSG_TRUNC : 0);
  copy_control_messages(message);
  entry.msg_len = (flags & MSG_TRUNC) != 0 ? get_size() : copied_size;
  return copied_size;
}

void Datagram::copy_from(const msghdr& message, std::size_t size, socklen_t name_capacity) {
  offset_ = size_ = segment_count_ = 0;
  for (const iovec& buffer : std::span{message.msg_iov, message.msg_iovlen}) {
    const std::size_t part_size = std::min(buffer.iov_len, size - size_);
    std::copy_n(static_cast<const std::byte*>(buffer.iov_base), part_size, data_.data() + size_);
    size_ += part_size;
  }
  source_ = {};
  message_.msg_namelen = message.msg_name != nullptr ? message.msg_namelen : 0;
  std::copy_n(static_cast<const std::byte*>(message.msg_name),
              std::min(name_capacity, message_.msg_namelen),
              reinterpret_cast<std::byte*>(&source_));
  message_.msg_controllen = message.msg_controllen;
  std::copy_n(static_cast<const std::byte*>(message.msg_control), message.msg_controllen,
              control_.data());
  message_.msg_flags = message.msg_flags;
}

/// Truncates like the kernel's put_cmsg.
void Datagram::copy_control_messages(msghdr& message) const {
  auto* const output = static_cast<std::byte*>(message.msg_control);
  const std::size_t capacity = output == nullptr ? 0 : message.msg_controllen;
  std::size_t offset = 0;
  while (offset < message_.msg_controllen && capacity - offset >= sizeof(cmsghdr)) {
    auto header = load_value<cmsghdr>(&control_[offset]);
    const std::size_t padded_size = std::min(CMSG_ALIGN(header.cmsg_len), capacity - offset);
    if (header.cmsg_len > padded_size) {
      header.cmsg_len = padded_size;
      message.msg_flags |= MSG_CTRUNC;
    }
    std::memcpy(output + offset, &control_[offset], header.cmsg_len);
    std::memcpy(output + offset, &header, sizeof(header));
    offset += padded_size;
  }
  if (CMSG_ALIGN(offset) < message_.msg_controllen) {
    message.msg_flags |= MSG_CTRUNC;
  }
  message.msg_controllen = offset;
}

}  // namespace mpdgram::preload
