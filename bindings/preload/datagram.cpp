#include "bindings/preload/datagram.h"

#include <linux/sockios.h>
#include <sys/syscall.h>

#include <algorithm>
#include <cstring>

#include "bindings/preload/interposition.h"
#include "bindings/preload/process_settings.h"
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

}  // namespace

void enable_arrival_times(int descriptor) {
  timespec time{};
  call_kernel(SYS_ioctl, descriptor, SIOCGSTAMPNS, &time);
}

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

std::byte* Datagram::find_control_data(int level, int type) {
  for (cmsghdr* item = CMSG_FIRSTHDR(&message_); item != nullptr;
       item = CMSG_NXTHDR(&message_, item)) {
    if (item->cmsg_level == level && item->cmsg_type == type) {
      return reinterpret_cast<std::byte*>(CMSG_DATA(item));
    }
  }
  return nullptr;
}

Duration Datagram::measure_queue_time(int descriptor) {
  // The kernel does not store the time in the socket if the program has asked for it.
  timespec time{};
  if (const std::byte* const data = find_control_data(SOL_SOCKET, SCM_TIMESTAMP)) {
    const auto coarse_time = load_value<timeval>(data);
    time = {coarse_time.tv_sec, coarse_time.tv_usec * 1000};
  } else if (const std::byte* const exact = find_control_data(SOL_SOCKET, SCM_TIMESTAMPNS)) {
    time = load_value<timespec>(exact);
  } else if (const std::byte* const times = find_control_data(SOL_SOCKET, SCM_TIMESTAMPING)) {
    time = load_value<timespec>(times);
  } else {
    call_kernel(SYS_ioctl, descriptor, SIOCGSTAMPNS, &time);
  }
  const Duration queue_time = io::read_system_clock(CLOCK_REALTIME) - io::to_duration(time);
  return time.tv_sec == 0 ? Duration{} : std::max(queue_time, Duration{});
}

bool Datagram::is_expired(int descriptor, const receipts::Header& header, Duration margin) {
  if ((header.flags & receipts::Header::kIsNotice) != 0) {
    return false;
  }
  const Duration lifetime = std::chrono::microseconds{header.remaining_us.value()};
  margin = std::min(margin, lifetime / 2);
  if (const std::uint64_t clock_id = header.clock_id.value();
      clock_id != 0 && clock_id == get_settings().clock_id) {
    return io::read_host_time() + margin >= TimePoint{Duration{header.deadline_ns.value()}};
  }
  return measure_queue_time(descriptor) + margin >= lifetime;
}

bool Datagram::remove_headers(int descriptor, Duration margin) {
  const std::span data{data_.data(), size_};
  if (!receipts::decode_header(data)) {
    return true;
  }
  std::byte* const gro_data = find_control_data(IPPROTO_UDP, kUdpGro);
  const std::size_t segment_size =
      gro_data == nullptr ? size_ : std::max<std::size_t>(load_value<int>(gro_data), kHeaderSize);
  offset_ = size_ = kHeaderSize;
  bool has_live_segment = false;
  for (std::size_t start = 0; start < data.size() && segment_count_ < kMaxSegmentCount;
       start += segment_size) {
    const auto segment = data.subspan(start, std::min(segment_size, data.size() - start));
    const auto header = receipts::decode_header(segment);
    // After another segment, an empty payload would be invisible to the program.
    if (!header || (has_live_segment && segment.size() == kHeaderSize)) {
      continue;
    }
    const bool has_expired = is_expired(descriptor, *header, margin);
    if (!has_expired) {
      const auto payload = segment.subspan(kHeaderSize);
      std::memmove(data_.data() + size_, payload.data(), payload.size());
      size_ += payload.size();
      has_live_segment = true;
    }
    segments_[segment_count_++] = {*header, has_expired, get_size()};
  }
  if (gro_data != nullptr) {
    const auto payload_size = static_cast<int>(segment_size - kHeaderSize);
    std::memcpy(gro_data, &payload_size, sizeof(payload_size));
  }
  return has_live_segment;
}

std::uint64_t Datagram::get_token_prefix() const {
  const std::byte* const token = segments_.front().header.token.data();
  return load_value<std::uint64_t>(token) ^ load_value<std::uint64_t>(token + 8);
}

std::size_t Datagram::copy_to(msghdr& message) const {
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
  return copied_size;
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
