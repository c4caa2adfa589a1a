#include "daemon/services/worker_group.h"

#include <algorithm>

namespace mpdgram::daemon {

void WorkerGroup::set_workers(std::span<Worker* const> workers) {
  release_workers();
  if (workers.size() > 1 && !receive_batch_) {
    receive_batch_ = io::ReceiveBatch::make_for_coalescing(io::kDefaultBatchCapacity);
  }
  for (Worker* const worker : workers) {
    members_.push_back({worker});
    descriptors_.push_back({.fd = worker->get_poller().get_descriptor(), .events = POLLIN});
    sockets_.push_back({.fd = worker->get_link().socket_descriptor, .events = POLLIN});
    worker->get_link().receive_batch = receive_batch_ ? &*receive_batch_ : nullptr;
    worker->get_link().has_work = true;  // Its previous thread's tick may have been due.
  }
  interval_start_ = io::read_host_time();
  busy_time_ = {};
  round_count_ = 0;
  max_cpu_time_.reset();
  catch_up_cpu_time_ = {};
}

std::vector<Worker*> WorkerGroup::release_workers() {
  switch_member(nullptr);
  std::vector<Worker*> workers(members_.size());
  std::ranges::transform(std::exchange(members_, {}), workers.begin(), &Member::worker);
  descriptors_.clear();
  sockets_.clear();
  return workers;
}

std::optional<WorkerGroup::Load> WorkerGroup::run_round() {
  wait_for_input();
  const TimePoint start_time = io::read_host_time();
  const bool is_tick = start_time >= ticks_.get_next_tick();
  ++round_count_;
  if (is_tick && members_.size() > 1) {
    io::wait_until_readable(sockets_, Duration::zero());
  }
  if (const Overrun overrun = run_workers(start_time, is_tick); overrun != Overrun::none) {
    return Load{overrun};
  }
  if (is_tick) {
    flush_deferred_writes();
  }
  run_task_slice();
  update_ticks(start_time, is_tick);
  const TimePoint end_time = io::read_host_time();
  busy_time_ += end_time - start_time;
  return end_time < interval_start_ + kLoadInterval ? std::nullopt
                                                    : std::optional{finish_interval(end_time)};
}

void WorkerGroup::wait_for_input() {
  const bool has_work = std::ranges::any_of(members_, [this](const Member& member) {
    return needs_poll(member) || member.worker->has_tasks();
  });
  const Duration timeout =
      has_work ? Duration::zero() : io::get_timeout(io::read_host_time(), ticks_.get_next_tick());
  if (!has_work || !is_relaxed()) {
    max_cpu_time_.reset();
  }
  if (timeout > Duration::zero()) {
    catch_up_cpu_time_ = {};
  }
  if (members_.size() == 1) {
    descriptors_.front().revents = members_.front().worker->wait_for_events(timeout) ? POLLIN : 0;
  } else {
    io::wait_until_readable(descriptors_, timeout);
  }
}

WorkerGroup::Overrun WorkerGroup::run_workers(TimePoint start_time, bool is_tick) {
  const Overrun overrun = round_count_ == 1 ? Overrun::surge : Overrun::single;
  const bool is_shared = members_.size() > 1;
  std::size_t served_count = 0;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    Worker& worker = *members_[index].worker;
    const bool is_readable = descriptors_[index].revents != 0;
    const bool is_due = needs_pass(start_time, is_tick, index);
    if (!is_due && !is_readable) {
      continue;
    }
    ++served_count;
    if (!continue_round(members_[index])) {
      return overrun;
    }
    if (is_due) {
      members_[index].poll_time = start_time;
      worker.poll_endpoint(ticks_.get_mode());
    }
    if (is_readable && (!is_shared || worker.wait_for_events(Duration::zero()))) {
      worker.handle_events();
    }
    if (std::exchange(worker.get_link().has_handshake_burst, false) && is_shared) {
      return Overrun::surge;
    }
  }
  // The workers pay in turn for the deferred writes, and for the next tick's wake-up.
  const bool is_on_time =
      (!is_tick && served_count < 2) || continue_round(members_[round_count_ % members_.size()]);
  return is_on_time ? Overrun::none : overrun;
}

bool WorkerGroup::needs_poll(const Member& member) const {
  const driver::ThreadLink& link = member.worker->get_link();
  return link.has_work || link.tick_mode != ticks_.get_mode();
}

bool WorkerGroup::needs_pass(TimePoint now, bool is_tick, std::size_t index) const {
  const Member& member = members_[index];
  const TimePoint timeout =
      std::min(member.worker->get_link().next_timeout, member.poll_time + kMaxIdleInterval);
  const bool is_idle = members_.size() > 1 && sockets_[index].revents == 0 && now < timeout;
  return needs_poll(member) || (is_tick && !is_idle);
}

bool WorkerGroup::continue_round(Member& member) {
  if (members_.size() == 1 && current_member_ != nullptr) {
    return true;
  }
  switch_member(&member);
  max_cpu_time_ = max_cpu_time_.value_or(
      switch_cpu_time_ +
      (is_relaxed() ? kMaxRelaxedBusyTime : ticks_.get_interval() + kMaxRoundExcess));
  return switch_cpu_time_ <= std::max(*max_cpu_time_, catch_up_cpu_time_);
}

void WorkerGroup::flush_deferred_writes() {
  const TimePoint now = io::read_host_time();
  writes_.clear();
  for (const Member& member : members_) {
    member.worker->list_deferred_writes(now, writes_);
  }
  std::ranges::sort(writes_, {}, &DeferredWrite::get_reader);
  for (DeferredWrite* const write : writes_) {
    write->flush(now);
  }
}

/// One slice for all workers, which usually get their tasks at the same time.
void WorkerGroup::run_task_slice() {
  for (std::size_t offset = 0; offset < members_.size(); ++offset) {
    Member& member = members_[(round_count_ + offset) % members_.size()];
    if (member.worker->has_tasks()) {
      switch_member(&member);
      member.worker->run_task_slice();
      return;
    }
  }
}

void WorkerGroup::update_ticks(TimePoint start_time, bool is_tick) {
  const bool has_read_all = is_tick || !ticks_.is_ticking();
  std::size_t packet_count = 0;
  for (const Member& member : members_) {
    driver::ThreadLink& link = member.worker->get_link();
    packet_count += has_read_all ? std::exchange(link.packet_count, 0) : 0;
    if (std::exchange(link.has_urgent_traffic, false)) {
      ticks_.handle_urgent_traffic(start_time);
    }
  }
  if (has_read_all) {
    ticks_.handle_read(start_time, packet_count);
  }
}

WorkerGroup::Load WorkerGroup::finish_interval(TimePoint now) {
  Load load{.duration = now - std::exchange(interval_start_, now)};
  load.busy_ratio = divide_durations(std::exchange(busy_time_, {}), load.duration);
  if (members_.size() > 1) {
    for (Member& member : members_) {
      load.worker_loads.push_back(
          divide_durations(std::exchange(member.interval_cpu_time, {}), load.duration));
    }
  }
  return load;
}

void WorkerGroup::switch_member(Member* member) {
  // While a worker does not run, its offset is its CPU time.
  const Duration cpu_time = io::read_system_clock(CLOCK_THREAD_CPUTIME_ID);
  if (current_member_ != nullptr) {
    current_member_->worker->get_link().cpu_time_offset += cpu_time;
    current_member_->interval_cpu_time += cpu_time - switch_cpu_time_;
  }
  if (member != nullptr) {
    member->worker->get_link().cpu_time_offset -= cpu_time;
  }
  // A split would outlast the backlog of a stall by far, and would not shorten the stall itself.
  const TimePoint now = io::read_host_time();
  const Duration paused_time =
      now - std::exchange(switch_time_, now) - (cpu_time - switch_cpu_time_);
  if (ticks_.is_ticking()) {
    catch_up_cpu_time_ = std::max(catch_up_cpu_time_, cpu_time + paused_time);
  }
  current_member_ = member;
  switch_cpu_time_ = cpu_time;
}

}  // namespace mpdgram::daemon
