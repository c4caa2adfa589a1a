#include "lab/simulator/simulated_host.h"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include <fmt/format.h>

#include "base/duration_math.h"
#include "lab/application/keyed_draw.h"

namespace mpdgram::simulator {
namespace {

using scenario::ProcessAction;
using scenario::ProcessActionKind;

/// A process that is due again this many times in a row, with no time passing, is in a busy loop.
constexpr std::size_t kMaxImmediateWakeCount = 10000;

}  // namespace

SimulatedHost::SimulatedHost(history::ProcessId id, std::vector<ProcessAction> actions,
                             const FleetDefinition& fleet, ShardContext& shard,
                             history::History& history)
    : id_(id),
      fleet_(fleet),
      shard_(shard),
      is_initial_start_due_(id.role == history::ProcessRole::gateway ||
                            !scenario::get_late_start(fleet.scenario, id.index)),
      actions_(std::move(actions)),
      disk_(application::make_stream(application::DrawPurpose::commit_latency, fleet.scenario.seed,
                                     id.role, id.index),
            fleet.key_index, history.add_recorder(id)) {
  if (id.role == history::ProcessRole::gateway) {
    capacity_pps_ = scenario::make_capacity_schedule(fleet.scenario, id.index);
  }
  // Recorders cannot be added once several threads run.
  const auto start_count =
      std::ranges::count(actions_, ProcessActionKind::start, &ProcessAction::kind);
  for (; id.incarnation <= start_count; ++id.incarnation) {
    recorders_.push_back(&history.add_recorder(id));
  }
}

void SimulatedHost::start_traffic(history::TrueTime start_time) {
  traffic_start_ = start_time;
  next_action_time_ = get_next_action_time();
  if (process_) {
    shard_.now = start_time;
    process_->get_application().start_traffic(start_time);
    wake_time_ = start_time;
  }
}

void SimulatedHost::run_window(history::TrueTime window_end) {
  if (std::exchange(is_initial_start_due_, false)) {
    shard_.now = {};
    start_process();
  }
  auto arrival = arrivals_.begin();
  const auto get_arrival_time = [&] {
    return arrival == arrivals_.end() ? history::kEndOfTime : (*arrival)->time.time_since_epoch();
  };
  while (true) {
    const history::TrueTime next_time =
        std::min({get_arrival_time(), wake_time_, next_action_time_});
    if (next_time >= window_end) {
      break;
    }
    shard_.now = next_time;
    for (; next_action_time_ == shard_.now; next_action_time_ = get_next_action_time()) {
      apply_action(actions_[applied_action_count_++].kind);
    }
    if (process_) {
      process_->get_driver().set_capacity(
          traffic_start_ ? capacity_pps_.get_value(shard_.now - *traffic_start_)
                         : capacity_pps_.initial);
    }
    for (; get_arrival_time() == shard_.now; ++arrival) {
      handle_arrival(**arrival);
    }
    wake_time_ = history::kEndOfTime;
    if (process_ && !is_paused_) {
      run_process();
    }
  }
  arrivals_.clear();
}

void SimulatedHost::handle_arrival(emulation::Packet& packet) {
  if (!process_) {
    return;
  }
  // A copy is new to the core if the socket dropped the original.
  SimulatedDriver& driver = process_->get_driver();
  if (!packet.is_redundant || packet.send_time.time_since_epoch() <= driver.get_last_drop_time()) {
    record_delay(packet, shard_.now);
  }
  driver.enqueue_packet(packet, is_paused_);
}

void SimulatedHost::record_delay(const emulation::Packet& packet, history::TrueTime now) {
  if (const Duration transit_time = now - packet.send_time.time_since_epoch();
      transit_time > history::kDelayedPacketThreshold) {
    recorders_[id_.incarnation]->append_record(
        {now, packet.flow.robot,
         history::DelayedPacketRecord{id_.role, packet.flow.gateway, transit_time}});
  }
}

history::TrueTime SimulatedHost::get_next_action_time() const {
  return applied_action_count_ < actions_.size()
             ? *traffic_start_ + actions_[applied_action_count_].time
             : history::kEndOfTime;
}

void SimulatedHost::apply_action(ProcessActionKind kind) {
  if (process_) {
    switch (kind) {
      case ProcessActionKind::start:  // The previous process is still draining.
      case ProcessActionKind::kill:
        record_transition(history::Transition::killed);
        end_process();
        break;
      case ProcessActionKind::pause:
        record_transition(history::Transition::paused);
        is_paused_ = true;
        break;
      case ProcessActionKind::resume:
        record_transition(history::Transition::resumed);
        is_paused_ = false;
        process_->get_application().handle_resume();
        break;
      case ProcessActionKind::drain:
        record_transition(history::Transition::draining);
        is_close_due_ = true;
        break;
    }
  }
  if (kind == ProcessActionKind::start) {
    start_process();
  }
}

void SimulatedHost::record_transition(history::Transition transition) {
  recorders_[id_.incarnation]->append_record(
      {shard_.now, history::kNoRobot, history::LifecycleRecord{id_, transition}});
}

void SimulatedHost::start_process() {
  id_.incarnation = started_process_count_++;
  process_ = std::make_unique<SimulatedProcess>(
      id_,
      ProcessEnvironment{fleet_, shard_, disk_, *recorders_[id_.incarnation], latest_epoch_ + 1});
  if (traffic_start_) {
    process_->get_application().start_traffic(*traffic_start_);
  }
  wake_time_ = shard_.now;
}

void SimulatedHost::run_process() {
  if (const history::TrueTime idle_time = process_->get_driver().get_idle_time();
      idle_time > shard_.now) {
    wake_time_ = idle_time;
    immediate_wake_count_ = 0;
    return;
  }
  application::TestApplication& application = process_->get_application();
  if (std::exchange(is_close_due_, false)) {
    process_->get_endpoint().close();
    is_draining_ = true;
  }
  application.run_once();

  const history::TrueTime end_time =
      traffic_start_ ? *traffic_start_ + fleet_.scenario.duration + application::kDrainDuration
                     : history::kEndOfTime;
  const history::TrueTime wake_time =
      std::min({process_->get_driver().get_wake_time(), application.get_next_timeout(), end_time});
  if (shard_.now >= end_time || (is_draining_ && process_->get_endpoint().is_closed())) {
    application.finish_run();
    while (disk_.get_next_commit_time() != history::kEndOfTime) {
      disk_.complete_commit();
    }
    end_process();
    return;
  }
  immediate_wake_count_ = wake_time <= shard_.now ? immediate_wake_count_ + 1 : 0;
  if (immediate_wake_count_ > kMaxImmediateWakeCount) {
    const double seconds = to_seconds(shard_.now - traffic_start_.value_or(history::TrueTime{}));
    throw std::runtime_error{
        fmt::format("{} is in a busy loop at {:.6f} s: its timeout stays expired",
                    history::describe_process(id_), seconds)};
  }
  wake_time_ = std::max(wake_time, shard_.now);
}

void SimulatedHost::end_process() {
  latest_epoch_ = std::max(latest_epoch_, process_->get_latest_epoch());
  process_.reset();
  disk_.discard_pending_batches();
  if (id_.role == history::ProcessRole::robot) {
    shard_.network.reset_mappings(id_.index);
  }
  is_paused_ = false;
  is_close_due_ = false;
  is_draining_ = false;
}

}  // namespace mpdgram::simulator
