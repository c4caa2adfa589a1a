#include "daemon/services/worker_pool.h"

#include "runtime/io/background_thread.h"
#include "runtime/io/heap.h"

namespace mpdgram::daemon {

WorkerPool::WorkerPool(std::span<const std::unique_ptr<Worker>> workers)
    : workers_(workers), slots_(workers.size()), placement_(workers.size()) {
  threads_.reserve(workers.size());
}

// After the delegation, an exception runs the destructor, which ends the started threads.
WorkerPool::WorkerPool(std::span<const std::unique_ptr<Worker>> workers,
                       const Worker::Task& handle_closed)
    : WorkerPool(workers) {
  for (const auto& worker : workers) {
    worker->start(handle_closed);
  }
  const std::scoped_lock lock{mutex_};  // No worker runs until each has a thread.
  while (threads_.size() < workers.size()) {
    threads_.push_back(
        io::start_background_thread([this, thread = threads_.size()] { run_thread(thread); }));
  }
}

WorkerPool::~WorkerPool() {
  const std::scoped_lock lock{mutex_};
  is_stopping_ = true;
  for (Slot& slot : slots_) {
    slot.is_outdated = true;
    slot.wakeup.notify_one();
  }
  for (const auto& worker : workers_) {
    worker->post_task([] {});
  }
}

void WorkerPool::run_thread(std::size_t thread) {
  if (slots_.size() > 1) {
    io::reserve_thread_heap();  // In a failover, all threads create connections at once.
  }
  Slot& slot = slots_[thread];
  while (!slot.is_outdated || update_group(thread)) {
    if (const auto load = slot.group.run_round()) {
      update_placement(thread, *load);
    }
  }
}

bool WorkerPool::update_group(std::size_t thread) {
  Slot& slot = slots_[thread];
  std::unique_lock lock{mutex_};
  slot.wakeup.wait(lock, [&] { return is_stopping_ || !placement_.get_workers(thread).empty(); });
  slot.is_outdated = false;
  std::vector<Worker*> workers;
  for (const std::size_t index : placement_.get_workers(thread)) {
    workers.push_back(workers_[index].get());
  }
  slot.group.set_workers(workers);
  return !is_stopping_;
}

void WorkerPool::update_placement(std::size_t thread, const WorkerGroup::Load& load) {
  Slot& slot = slots_[thread];
  std::unique_lock lock{mutex_};
  if (slot.is_outdated) {
    return;  // `load` omits the workers that the thread has just been given.
  }
  const std::span<const std::size_t> indices = placement_.get_workers(thread);
  for (std::size_t index = 0; index < load.worker_loads.size(); ++index) {
    placement_.set_worker_load(indices[index], load.worker_loads[index]);
  }
  const TimePoint now = io::read_host_time();
  std::vector<std::size_t> targets;
  if (load.overrun == WorkerGroup::Overrun::none) {
    targets = placement_.report_load(now, thread, load.duration, load.busy_ratio);
  } else if (load.overrun == WorkerGroup::Overrun::single) {
    targets = placement_.split_thread(now, thread);
  } else {
    targets = placement_.spread_thread(now, thread);
  }
  if (targets.empty()) {
    return;
  }
  slot.is_outdated = true;
  for (const std::size_t target : targets) {
    slots_[target].is_outdated = true;
  }
  const std::vector<Worker*> previous_workers = slot.group.release_workers();
  if (!placement_.get_workers(thread).empty()) {
    for (const std::size_t target : targets) {
      slots_[target].group.copy_ticks(slot.group);
    }
    lock.unlock();
    for (const std::size_t target : targets) {
      slots_[target].wakeup.notify_one();
    }
    return;
  }
  // The target of a merge waits for the descriptors of its previous workers.
  for (const std::size_t index : placement_.get_workers(targets.front())) {
    if (std::ranges::count(previous_workers, workers_[index].get()) == 0) {
      workers_[index]->post_task([] {});
    }
  }
}

}  // namespace mpdgram::daemon
