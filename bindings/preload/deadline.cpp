#include "bindings/preload/deadline.h"

#include <linux/net_tstamp.h>
#include <linux/sockios.h>
#include <sys/syscall.h>

#include <array>
#include <cstring>
#include <optional>

#include "bindings/preload/interposition.h"
#include "bindings/preload/process_settings.h"
#include "runtime/io/clock.h"

namespace mpdgram::preload {
namespace {

// Old headers lack these. With a 64-bit time_t, their messages have the layouts of the old options.
constexpr int kTimestampNew = 63;
constexpr int kTimestampNsNew = 64;
constexpr int kTimestampingNew = 65;

constexpr int kSoftwareTimestampFlags = SOF_TIMESTAMPING_RX_SOFTWARE | SOF_TIMESTAMPING_SOFTWARE;

/// The value of SO_TIMESTAMPING, and the variant of that option which the program has set.
struct TimestampingOption {
  explicit TimestampingOption(int descriptor) {
    for (const int candidate : {kTimestampingNew, SO_TIMESTAMPING}) {
      name = candidate;
      size = sizeof(value);
      if (getsockopt(descriptor, SOL_SOCKET, name, value.data(), &size) == 0 && value[0] != 0) {
        break;
      }
    }
  }

  int name = 0;
  std::array<int, 2> value{};  ///< The flags, and the index of a hardware clock.
  socklen_t size = 0;
};

/// Returns the arrival time on CLOCK_REALTIME, or 0 if the kernel has not reported it.
Duration read_arrival_time(int descriptor, msghdr& message) {
  timespec time{};
  for (const int type : {SO_TIMESTAMP, kTimestampNew, SO_TIMESTAMPNS, kTimestampNsNew,
                         SO_TIMESTAMPING, kTimestampingNew}) {
    if (const std::byte* const data = find_control_data(message, SOL_SOCKET, type)) {
      std::memcpy(&time, data, sizeof(time));
      time.tv_nsec *= type == SO_TIMESTAMP || type == kTimestampNew ? 1000 : 1;
      return io::to_duration(time);
    }
  }
  // With one of those flags, the socket keeps the time of an earlier datagram.
  if ((TimestampingOption{descriptor}.value[0] & kSoftwareTimestampFlags) == 0) {
    call_kernel(SYS_ioctl, descriptor, SIOCGSTAMPNS, &time);
  }
  return io::to_duration(time);
}

/// Makes the kernel report arrival times if the program's SO_TIMESTAMPING suppresses them.
void add_software_timestamps(int descriptor) {
  TimestampingOption option{descriptor};
  int& flags = option.value[0];
  if (flags != 0 && (flags & kSoftwareTimestampFlags) != kSoftwareTimestampFlags) {
    flags |= kSoftwareTimestampFlags;
    setsockopt(descriptor, SOL_SOCKET, option.name, option.value.data(), option.size);
    print_warning({"added software timestamps to the SO_TIMESTAMPING flags of ",
                   program_invocation_short_name, ", because the deadline check needs them"});
  }
}

std::optional<Duration> measure_queue_time(int descriptor, msghdr& message) {
  // For a packet without a timestamp, SIOCGSTAMPNS returns the time of its own call.
  const Duration now = io::read_system_clock(CLOCK_REALTIME);
  const Duration arrival_time = read_arrival_time(descriptor, message);
  if (arrival_time > Duration{} && arrival_time <= now) {
    return now - arrival_time;
  }
  static constinit std::atomic<bool> has_warned = false;
  if (!has_warned.exchange(true)) {
    print_warning(
        {"discarding datagrams whose age is unknown: their daemon has another clock, "
         "and the kernel reports no valid arrival time"});
  }
  add_software_timestamps(descriptor);
  return std::nullopt;
}

}  // namespace

void enable_arrival_times(int descriptor) {
  timespec time{};
  call_kernel(SYS_ioctl, descriptor, SIOCGSTAMPNS, &time);
}

Deadline compute_deadline(int descriptor, msghdr& message, const receipts::Header& header) {
  if ((header.flags & receipts::Header::kIsNotice) != 0) {
    return {kNever, {}};
  }
  const Duration lifetime = std::chrono::microseconds{header.remaining_us.value()};
  const TimePoint time{Duration{header.deadline_ns.value()}};
  const TimePoint now = io::read_host_time();
  // Clones of a virtual machine share an ID, but not a clock.
  if (is_own_clock(header.clock_id.value()) && time <= now + lifetime + kReadMargin) {
    return {time, lifetime};
  }
  const auto queue_time = measure_queue_time(descriptor, message);
  return {queue_time ? now - *queue_time + lifetime : now, lifetime};
}

std::byte* find_control_data(msghdr& message, int level, int type) {
  for (cmsghdr* item = CMSG_FIRSTHDR(&message); item != nullptr;
       item = CMSG_NXTHDR(&message, item)) {
    if (item->cmsg_level == level && item->cmsg_type == type) {
      return reinterpret_cast<std::byte*>(CMSG_DATA(item));
    }
  }
  return nullptr;
}

}  // namespace mpdgram::preload
