#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <stop_token>

#include "daemon/common/mailbox.h"
#include "daemon/services/service.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {

/// The event loop of one packet thread. Other threads only post tasks and read published
/// snapshots, so they never touch the service.
class Worker {
 public:
  using Task = std::function<void()>;

  [[nodiscard]] static Result<std::unique_ptr<Worker>> open();
  Worker(io::Poller poller, io::Timer timer, std::unique_ptr<Mailbox<Task>> tasks);

  [[nodiscard]] io::Poller& get_poller() { return poller_; }
  /// Must be called once, before the other functions below.
  void set_service(std::unique_ptr<Service> service);
  /// Runs until a request through `stop_token`. Calls `handle_closed` when the service has closed.
  void run_loop(const std::stop_token& stop_token, Task handle_closed);

  // Thread-safe.
  void post_task(const Task& task) { tasks_->post_message(task); }
  void request_close();
  /// Makes the worker publish a snapshot, unless it has one from `min_time` or later.
  void request_snapshot(TimePoint min_time);
  /// Returns an older snapshot if the worker has published none from `min_time` by `deadline`.
  [[nodiscard]] SnapshotWindow wait_for_snapshot(TimePoint min_time,
                                                 std::chrono::steady_clock::time_point deadline);

 private:
  void handle_events();
  void handle_tick();
  void publish_snapshot(TimePoint now);

  io::Poller poller_;
  io::Timer timer_;
  std::unique_ptr<Mailbox<Task>> tasks_;
  std::unique_ptr<Service> service_;
  std::shared_ptr<const Snapshot> next_baseline_;
  std::mutex window_mutex_;
  std::condition_variable window_changed_;
  SnapshotWindow window_;  ///< Written by the worker's thread only.
};

}  // namespace mpdgram::daemon
