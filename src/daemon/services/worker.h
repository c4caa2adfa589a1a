#pragma once

#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <stop_token>

#include "daemon/common/mailbox.h"
#include "daemon/services/service.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {

/// The event loop of one packet thread. Other threads only post tasks, so they never touch the
/// service.
class Worker {
 public:
  /// Does a slice of some work, in about 0.3 ms at most, and returns true if that completes it.
  using SlicedTask = std::function<bool()>;
  using Task = std::function<void()>;

  [[nodiscard]] static Result<std::unique_ptr<Worker>> open();
  Worker(io::Poller poller, io::Timer timer, std::unique_ptr<Mailbox<SlicedTask>> mailbox);

  [[nodiscard]] io::Poller& get_poller() { return poller_; }
  /// Must precede the other functions below. After run_loop, null destroys the service.
  void set_service(std::unique_ptr<Service> service) { service_ = std::move(service); }
  /// Only before run_loop.
  [[nodiscard]] Snapshot take_first_snapshot();
  /// Runs until a request through `stop_token`. Calls `handle_closed` when the service has closed.
  void run_loop(const std::stop_token& stop_token, Task handle_closed);

  // Thread-safe. Tasks run one after another, with the service's inputs between their slices.
  void post_sliced_task(const SlicedTask& task) { mailbox_->post_message(task); }
  void post_task(const Task& task);
  void request_close();
  [[nodiscard]] std::future<Snapshot> request_snapshot();

 private:
  void handle_events();
  void handle_tick();

  io::Poller poller_;
  io::Timer timer_;
  std::unique_ptr<Mailbox<SlicedTask>> mailbox_;
  std::deque<SlicedTask> tasks_;
  std::unique_ptr<Service> service_;
};

}  // namespace mpdgram::daemon
