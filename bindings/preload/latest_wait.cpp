#include "bindings/preload/latest_wait.h"

#include <algorithm>
#include <cerrno>

#include "runtime/io/clock.h"

namespace mpdgram::preload {
namespace {

/// From the revocation, also if the program's wait has ended. Commands are rarely further apart.
constexpr Duration kMinReplacementTimeout = std::chrono::milliseconds{100};

constinit thread_local Wait latest_wait{kDistantPast};

}  // namespace

void Wait::add_request(int descriptor, short events) {
  if (request_count_ < requests_.size()) {
    requests_[request_count_++] = {descriptor, events, 0};
  } else {
    end_time_ = kDistantPast;
  }
}

void Wait::record_as_latest() const { latest_wait = *this; }

bool Wait::resume_latest(const UdpSocket& socket, TimePoint max_end_time) {
  // FIONREAD says nothing of how long the program would wait.
  Wait wait = socket.get_report().is_description() ? Wait{kDistantPast} : latest_wait;
  const std::span requests{wait.requests_.data(), wait.request_count_};
  requests.front() = {socket.get_descriptor(), POLLIN, 0};
  const TimePoint min_end_time = socket.get_state().revocation_time.load() + kMinReplacementTimeout;
  return wait_for_first_request(requests.first(1), std::min(min_end_time, max_end_time)) ||
         (errno == EAGAIN &&
          wait_for_first_request(requests, std::min(wait.end_time_, max_end_time)));
}

bool wait_for_first_request(std::span<pollfd> requests, TimePoint end_time) {
  for (TimePoint now = io::read_host_time(); now < end_time; now = io::read_host_time()) {
    const timespec timeout = io::to_timespec(end_time == kNever ? Duration{} : end_time - now);
    if (call_original_ppoll(requests.data(), requests.size(),
                            end_time == kNever ? nullptr : &timeout) < 0) {
      return false;
    }
    // The socket is among the other requests too, and may become readable during their scan.
    if (requests.front().revents != 0 ||
        call_original_ppoll(requests.data(), 1, std::array{timespec{}}.data()) > 0) {
      return true;
    }
    for (pollfd& request : requests) {
      if (request.revents == POLLNVAL) {
        request.fd = -1;
      } else if (request.revents != 0) {
        end_time = now;
      }
    }
  }
  errno = EAGAIN;
  return false;
}

}  // namespace mpdgram::preload
