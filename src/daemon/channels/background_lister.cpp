#include "daemon/channels/background_lister.h"

#include <algorithm>
#include <random>
#include <system_error>

#include "base/duration_math.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

/// The thread pauses for about this many times the duration of a listing.
constexpr int kListerPauseFactor = 30;
constexpr Duration kMaxListerPause = 100ms;

}  // namespace

bool BackgroundLister::start_thread(const SocketInspector& inspector) {
  const std::scoped_lock lock{mutex_};
  if (!inspector_) {
    inspector_ = inspector.open_copy();
  }
  if (inspector_ && !thread_.joinable()) {
    try {
      thread_ = io::start_background_thread(
          [this](const std::stop_token& stop_token) { serve_requests(stop_token); });
    } catch (const std::system_error&) {
      return false;  // The process is at its limit of threads.
    }
  }
  return thread_.joinable();
}

std::optional<SocketListing> BackgroundLister::poll_listing(PortRange ports,
                                                            TimePoint min_start_time) {
  const std::scoped_lock lock{mutex_};
  if (!requested_ports_) {
    // The range never shrinks, so a listing also serves the workers that have not asked for it.
    requested_ports_ = listing_ ? listing_->ports : ports;
    condition_.notify_one();
  }
  requested_ports_ = merge_port_ranges(*requested_ports_, ports);
  const bool is_usable = listing_ && listing_->start_time > min_start_time &&
                         merge_port_ranges(listing_->ports, ports) == listing_->ports;
  return is_usable ? listing_ : std::nullopt;
}

void BackgroundLister::serve_requests(const std::stop_token& stop_token) {
  std::minstd_rand generator{
      static_cast<std::uint32_t>(io::read_host_time().time_since_epoch().count())};
  Duration previous_duration{};
  std::unique_lock lock{mutex_};
  while (condition_.wait(lock, stop_token, [&] { return requested_ports_.has_value(); })) {
    const PortRange ports = std::exchange(requested_ports_, std::nullopt).value_or(PortRange{});
    lock.unlock();
    const TimePoint start_time = io::read_host_time();
    auto sockets = inspector_->list_sockets(ports);
    const Duration duration = io::read_host_time() - start_time;
    lock.lock();
    if (sockets) {
      listing_ = SocketListing{start_time, duration, ports, std::move(*sockets)};
    }
    // The shorter of two listings counts, since the thread may have been preempted.
    const Duration min_duration = std::min(duration, std::exchange(previous_duration, duration));
    const Duration mean_pause = std::min(kListerPauseFactor * min_duration, kMaxListerPause);
    // At a fixed interval, the queue of a member that polls could always have the same size.
    const int percentage = std::uniform_int_distribution{50, 150}(generator);
    condition_.wait_for(lock, stop_token, mean_pause * percentage / 100, [] { return false; });
  }
}

}  // namespace mpdgram::daemon
