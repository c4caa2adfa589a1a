#include "daemon/services/exit_guard.h"

#include <csignal>
#include <cstdlib>

#include "base/error.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

/// Covers a drain of 6 s, and a last log commit that takes its whole timeout of 10 s.
constexpr Duration kShutdownTimeout = std::chrono::seconds{20};
/// Suffices to reset the connections, and to write the log and the messages if nothing blocks.
constexpr Duration kExitTimeout = std::chrono::seconds{1};

ExitGuard*& get_exit_guard() {
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables): signals are per process.
  static ExitGuard* guard = nullptr;
  return guard;
}

}  // namespace

void block_hangup_signal() {
  sigset_t mask;
  sigemptyset(&mask);
  sigaddset(&mask, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &mask, nullptr);
}

void limit_exit_duration(int exit_status) {
  if (ExitGuard* guard = get_exit_guard()) {
    guard->set_exit_timeout(kExitTimeout, exit_status);
  }
}

Result<ExitGuard*> ExitGuard::start(bool stops_on_hangup) {
  auto signals = io::SignalReader::open({SIGTERM, SIGINT, SIGHUP});
  auto poller = io::Poller::open();
  auto timer = io::Timer::open();
  auto notifier = io::Notifier::open();
  return check_all(signals, poller, timer, notifier)
      .and_then([&] {
        return check_all(poller->add_descriptor(signals->get_descriptor(), 0),
                         poller->add_descriptor(timer->get_descriptor(), 0));
      })
      .map([&] {
        auto* guard = new ExitGuard{std::move(*signals), std::move(*poller), std::move(*timer),
                                    std::move(*notifier)};
        get_exit_guard() = guard;
        io::start_background_thread([=] { guard->read_signals(stops_on_hangup); }).detach();
        return guard;
      });
}

ExitGuard::ExitGuard(io::SignalReader signals, io::Poller poller, io::Timer timer,
                     io::Notifier notifier)
    : signals_(std::move(signals)),
      poller_(std::move(poller)),
      timer_(std::move(timer)),
      notifier_(std::move(notifier)) {}

ExitGuard::Requests ExitGuard::take_requests() {
  notifier_.clear();
  return {stop_count_, has_reload_.exchange(false)};
}

void ExitGuard::handle_shutdown() { set_exit_timeout(kShutdownTimeout, EXIT_FAILURE); }

void ExitGuard::set_exit_timeout(Duration timeout, int exit_status) {
  const std::scoped_lock lock{mutex_};
  if (const TimePoint now = io::read_host_time(); now + timeout < exit_time_) {
    exit_time_ = now + timeout;
    exit_status_ = exit_status;
    timer_.set_expiry(now, exit_time_);
  }
}

void ExitGuard::read_signals(bool stops_on_hangup) {
  while (true) {
    (void)poller_.wait_for_events(io::kNoTimeout);
    while (const auto signal_number = signals_.poll_signal()) {
      if (*signal_number == SIGHUP && !stops_on_hangup) {
        has_reload_ = true;
      } else if (++stop_count_ == 1) {
        handle_shutdown();
      } else {
        set_exit_timeout(kExitTimeout, EXIT_SUCCESS);
      }
      notifier_.notify();
    }
    const std::scoped_lock lock{mutex_};
    if (io::read_host_time() >= exit_time_) {
      std::_Exit(exit_status_);
    }
  }
}

}  // namespace mpdgram::daemon
