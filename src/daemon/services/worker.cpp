#include "daemon/services/worker.h"

#include "base/error.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

constexpr std::uint64_t kTimerToken = std::uint64_t{1} << 63U;
constexpr std::uint64_t kTaskToken = kTimerToken + 1;

}  // namespace

Result<std::unique_ptr<Worker>> Worker::open() {
  auto poller = io::Poller::open();
  auto timer = io::Timer::open();
  auto tasks = Mailbox<SlicedTask>::open();
  return check_all(poller, timer, tasks)
      .and_then([&] {
        return check_all(poller->add_descriptor(timer->get_descriptor(), kTimerToken),
                         poller->add_descriptor((*tasks)->get_descriptor(), kTaskToken));
      })
      .map([&] {
        return std::make_unique<Worker>(std::move(*poller), std::move(*timer), std::move(*tasks));
      });
}

Worker::Worker(io::Poller poller, io::Timer timer, std::unique_ptr<Mailbox<SlicedTask>> mailbox)
    : poller_(std::move(poller)), timer_(std::move(timer)), mailbox_(std::move(mailbox)) {}

Snapshot Worker::take_first_snapshot() {
  // A service has no connection yet, so one slice covers it.
  return service_->poll_snapshot(io::read_host_time()).value();
}

void Worker::run_loop(const std::stop_token& stop_token, Task handle_closed) {
  const std::stop_callback interrupt_wait{stop_token, [this] { post_task([] {}); }};
  handle_tick();
  while (!stop_token.stop_requested()) {
    handle_events();
    if (handle_closed && service_->is_closed()) {
      std::exchange(handle_closed, nullptr)();
    }
  }
}

void Worker::handle_events() {
  bool is_tick_due = false;
  for (const std::uint64_t token :
       poller_.wait_for_events(tasks_.empty() ? io::kNoTimeout : Duration::zero())) {
    if (token == kTimerToken) {
      is_tick_due = true;
    } else if (token == kTaskToken) {
      std::ranges::copy(mailbox_->take_messages(), std::back_inserter(tasks_));
    } else {
      service_->handle_readable(token);
    }
  }
  if (is_tick_due) {
    handle_tick();
  }
  if (!tasks_.empty() && tasks_.front()()) {
    tasks_.pop_front();
  }
}

void Worker::post_task(const Task& task) {
  post_sliced_task([task] {
    task();
    return true;
  });
}

void Worker::request_close() {
  post_task([this] { service_->close(); });
}

std::future<Snapshot> Worker::request_snapshot() {
  const auto promise = std::make_shared<std::promise<Snapshot>>();
  std::future<Snapshot> future = promise->get_future();
  post_sliced_task([this, promise] {
    std::optional<Snapshot> snapshot = service_->poll_snapshot(io::read_host_time());
    const bool is_complete = snapshot.has_value();
    if (is_complete) {
      snapshot->cpu_time = io::read_system_clock(CLOCK_THREAD_CPUTIME_ID);
      promise->set_value(std::move(*snapshot));
    }
    return is_complete;
  });
  return future;
}

void Worker::handle_tick() {
  const TimePoint now = io::read_host_time();
  timer_.set_expiry(now, now + Service::kTickInterval);
  service_->handle_tick(now);
}

}  // namespace mpdgram::daemon
