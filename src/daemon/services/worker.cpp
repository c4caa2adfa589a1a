#include "daemon/services/worker.h"

#include "base/error.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kTimerToken = std::uint64_t{1} << 63U;
constexpr std::uint64_t kTaskToken = kTimerToken + 1;

/// A SnapshotWindow spans between one and two of these intervals.
constexpr Duration kBaselineInterval = 5s;

}  // namespace

Result<std::unique_ptr<Worker>> Worker::open() {
  auto poller = io::Poller::open();
  auto timer = io::Timer::open();
  auto tasks = Mailbox<Task>::open();
  return check_all(poller, timer, tasks)
      .and_then([&] {
        return check_all(poller->add_descriptor(timer->get_descriptor(), kTimerToken),
                         poller->add_descriptor((*tasks)->get_descriptor(), kTaskToken));
      })
      .map([&] {
        return std::make_unique<Worker>(std::move(*poller), std::move(*timer), std::move(*tasks));
      });
}

Worker::Worker(io::Poller poller, io::Timer timer, std::unique_ptr<Mailbox<Task>> tasks)
    : poller_(std::move(poller)), timer_(std::move(timer)), tasks_(std::move(tasks)) {}

void Worker::set_service(std::unique_ptr<Service> service) {
  service_ = std::move(service);
  next_baseline_ = std::make_shared<const Snapshot>(service_->get_snapshot(io::read_host_time()));
  window_ = {next_baseline_, next_baseline_};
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
  for (const std::uint64_t token : poller_.wait_for_events(io::kNoTimeout)) {
    if (token == kTimerToken) {
      is_tick_due = true;
    } else if (token == kTaskToken) {
      for (const Task& task : tasks_->take_messages()) {
        task();
      }
    } else {
      service_->handle_readable(token);
    }
  }
  if (is_tick_due) {
    handle_tick();
  }
}

void Worker::request_close() {
  post_task([this] { service_->close(); });
}

void Worker::request_snapshot(TimePoint min_time) {
  post_task([this, min_time] {
    if (window_.latest->time < min_time) {
      publish_snapshot(io::read_host_time());
    }
  });
}

SnapshotWindow Worker::wait_for_snapshot(TimePoint min_time,
                                         std::chrono::steady_clock::time_point deadline) {
  std::unique_lock lock{window_mutex_};
  window_changed_.wait_until(lock, deadline, [&] { return window_.latest->time >= min_time; });
  return window_;
}

void Worker::handle_tick() {
  const TimePoint now = io::read_host_time();
  timer_.set_expiry(now, now + Service::kTickInterval);
  service_->handle_tick(now);
  if (now >= next_baseline_->time + kBaselineInterval) {
    publish_snapshot(now);
  }
}

void Worker::publish_snapshot(TimePoint now) {
  Snapshot snapshot = service_->get_snapshot(now);
  track_removed_paths(*window_.latest, snapshot);
  SnapshotWindow window{window_.baseline, std::make_shared<const Snapshot>(std::move(snapshot))};
  if (now >= next_baseline_->time + kBaselineInterval) {
    window.baseline = std::exchange(next_baseline_, window.latest);
  }
  const std::scoped_lock lock{window_mutex_};
  std::swap(window_, window);
  window_changed_.notify_all();
}

}  // namespace mpdgram::daemon
