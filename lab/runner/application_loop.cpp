#include "lab/runner/application_loop.h"

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/error.h"

namespace mpdgram::runner {
namespace {

/// Endpoints outlive the run by this time, so that no application records their final resets.
constexpr Duration kTeardownDelay = std::chrono::milliseconds{300};

// Handlers, unlike a signalfd, take effect before a resumed thread executes anything else.
std::atomic<unsigned> resume_count;
std::atomic<bool> is_termination_requested;

}  // namespace

void install_application_signal_handlers() {
  std::signal(SIGCONT, [](int /*signal_number*/) { ++resume_count; });
  std::signal(SIGTERM, [](int /*signal_number*/) { is_termination_requested = true; });
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

ApplicationLoop::ApplicationLoop(const SharedStatus& status)
    : status_(status), poller_(get_or_throw(io::Poller::open())) {}

void ApplicationLoop::add_application(HostedApplication application) {
  get_or_throw(
      poller_.add_descriptor(application.endpoint->get_descriptor(), applications_.size()));
  application.status->is_open = true;
  applications_.push_back(std::move(application));
  due_times_.emplace_back();
}

void ApplicationLoop::run_applications() {
  for (history::TrueTime now = read_true_time(); now < status_.get_end_time() && !is_closed();
       now = read_true_time()) {
    const history::TrueTime wake_time =
        std::min({std::ranges::min(due_times_), status_.get_end_time(), now + kStatusPollInterval});
    for (const std::uint64_t index : poller_.wait_for_events(std::max(wake_time, now) - now)) {
      due_times_[index] = {};
    }
    apply_notifications();
    run_due_applications();
  }
  for (const HostedApplication& hosted : applications_) {
    hosted.application->run_once();
    hosted.application->finish_run();
  }
  if (!is_closing_) {
    std::this_thread::sleep_for(kTeardownDelay);
  }
}

void ApplicationLoop::apply_notifications() {
  const unsigned current_resume_count = resume_count;
  const bool has_resumed =
      std::exchange(handled_resume_count_, current_resume_count) != current_resume_count;
  const bool must_start = !has_traffic_start_ && status_.get_traffic_start() != history::kEndOfTime;
  const bool must_close = !is_closing_ && is_termination_requested;
  if (!has_resumed && !must_start && !must_close) {
    return;
  }
  has_traffic_start_ |= must_start;
  is_closing_ |= must_close;
  for (const HostedApplication& hosted : applications_) {
    if (has_resumed) {
      hosted.application->handle_resume();
    }
    if (must_start) {
      hosted.application->start_traffic(status_.get_traffic_start());
    }
    if (must_close) {
      hosted.application->start_shutdown(*hosted.endpoint);
    }
  }
  std::ranges::fill(due_times_, history::TrueTime{});
}

void ApplicationLoop::run_due_applications() {
  const history::TrueTime now = read_true_time();
  for (std::size_t index = 0; index < applications_.size(); ++index) {
    if (due_times_[index] <= now) {
      application::TestApplication& application = *applications_[index].application;
      application.run_once();
      due_times_[index] = application.get_next_timeout();
      applications_[index].status->is_connected.store(application.has_connection(),
                                                      std::memory_order_relaxed);
    }
  }
}

bool ApplicationLoop::is_closed() const {
  return is_closing_ &&
         std::ranges::all_of(applications_, &Endpoint::is_closed, &HostedApplication::endpoint);
}

}  // namespace mpdgram::runner
