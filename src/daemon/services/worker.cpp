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

void Worker::start(Task handle_closed) {
  handle_closed_ = std::move(handle_closed);
  handle_tick();
}

bool Worker::wait_for_events(Duration timeout) {
  tokens_ = poller_.wait_for_events(timeout);
  return !tokens_.empty();
}

void Worker::handle_events() {
  bool is_tick_due = false;
  for (const std::uint64_t token : std::exchange(tokens_, {})) {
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
  check_closed();
}

void Worker::poll_endpoint(endpoint::TickMode tick_mode) {
  link_.tick_mode = tick_mode;
  link_.has_work = false;
  service_->poll_endpoint(tick_mode);
  check_closed();
}

void Worker::run_task_slice() {
  if (tasks_.front()()) {
    tasks_.pop_front();
  }
  check_closed();
}

void Worker::check_closed() {
  if (handle_closed_ && service_->is_closed()) {
    std::exchange(handle_closed_, nullptr)();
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
      snapshot->cpu_time = link_.read_cpu_time();
      snapshot->thread = std::this_thread::get_id();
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
