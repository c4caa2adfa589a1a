#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <stop_token>

#include "daemon/mailbox.h"
#include "daemon/service.h"
#include "io/poller.h"

namespace mpdgram::daemon {

/// The event loop of one packet thread. Other threads only post tasks and read published
/// snapshots, so they neither touch the service nor wait for it.
class Worker {
 public:
  using Task = std::function<void()>;

  [[nodiscard]] static Result<std::unique_ptr<Worker>> open();
  Worker(io::Poller poller, io::Timer timer, std::unique_ptr<Mailbox<Task>> tasks);

  [[nodiscard]] io::Poller& get_poller() { return poller_; }
  /// Must be called once, before the other functions below.
  void set_service(std::unique_ptr<Service> service);
  /// Returns when the service is closed, or at most one tick after a request through `stop_token`.
  void run_loop(const std::stop_token& stop_token);

  // Thread-safe.
  void post_task(const Task& task) { tasks_->post_message(task); }
  void request_close();
  [[nodiscard]] SnapshotWindow get_snapshots() const;

 private:
  void handle_tick();
  void publish_snapshot(TimePoint now);

  io::Poller poller_;
  io::Timer timer_;
  std::unique_ptr<Mailbox<Task>> tasks_;
  std::unique_ptr<Service> service_;
  std::shared_ptr<const Snapshot> next_baseline_;
  mutable std::mutex window_mutex_;
  SnapshotWindow window_;  ///< Written by the worker's thread only.
};

}  // namespace mpdgram::daemon
