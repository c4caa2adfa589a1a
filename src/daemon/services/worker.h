#pragma once

#include <deque>
#include <functional>
#include <future>
#include <memory>

#include "daemon/common/mailbox.h"
#include "daemon/services/service.h"
#include "runtime/driver/thread_link.h"
#include "runtime/io/poller.h"

namespace mpdgram::daemon {

/// A service with its descriptors and tasks. One thread of the WorkerPool runs it at a time. Other
/// threads only post tasks, so they never touch the service.
class Worker {
 public:
  /// Does a slice of some work, in about 0.3 ms at most, and returns true if that completes it.
  using SlicedTask = std::function<bool()>;
  using Task = std::function<void()>;

  [[nodiscard]] static Result<std::unique_ptr<Worker>> open();
  Worker(io::Poller poller, io::Timer timer, std::unique_ptr<Mailbox<SlicedTask>> mailbox);

  [[nodiscard]] io::Poller& get_poller() { return poller_; }
  /// For the driver of a gateway's endpoint.
  [[nodiscard]] driver::ThreadLink& get_link() { return link_; }
  /// Must precede the other functions below. After the pool's end, null destroys the service.
  void set_service(std::unique_ptr<Service> service) { service_ = std::move(service); }
  /// Only before the pool starts.
  [[nodiscard]] Snapshot take_first_snapshot();

  // For the thread that runs the worker.
  /// Runs the service's first tick. A later step calls `handle_closed` when the service has closed.
  void start(Task handle_closed);
  /// Returns true if handle_events has work.
  bool wait_for_events(Duration timeout);
  void handle_events();
  /// See Service for these two.
  void poll_endpoint(endpoint::TickMode tick_mode);
  void list_deferred_writes(TimePoint now, std::vector<DeferredWrite*>& writes) {
    service_->list_deferred_writes(now, writes);
  }
  [[nodiscard]] bool has_tasks() const { return !tasks_.empty(); }
  void run_task_slice();

  // Thread-safe. Tasks run one after another, with the service's inputs between their slices.
  void post_sliced_task(const SlicedTask& task) { mailbox_->post_message(task); }
  void post_task(const Task& task);
  void request_close();
  [[nodiscard]] std::future<Snapshot> request_snapshot();

 private:
  void handle_tick();
  void check_closed();

  io::Poller poller_;
  std::span<const std::uint64_t> tokens_;  ///< Of the latest wait_for_events.
  io::Timer timer_;
  std::unique_ptr<Mailbox<SlicedTask>> mailbox_;
  std::deque<SlicedTask> tasks_;
  driver::ThreadLink link_;
  Task handle_closed_;
  std::unique_ptr<Service> service_;
};

}  // namespace mpdgram::daemon
