#include "lab/simulator/simulated_host.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "lab/application/fleet_identity.h"
#include "lab/application/keyed_draw.h"
#include "runtime/driver/worker_sockets.h"

namespace mpdgram::simulator {
namespace {

/// The checker's time limits have a larger margin than this.
constexpr Duration kMinStallDuration = std::chrono::milliseconds{100};

using scenario::ProcessAction;
using scenario::ProcessActionKind;

}  // namespace

std::map<history::ProcessId, std::vector<ProcessAction>> group_process_actions(
    const scenario::Scenario& scenario) {
  using enum history::ProcessRole;
  constexpr std::array kRoles{robot, gateway, operator_station};
  std::map<history::ProcessId, std::vector<ProcessAction>> actions;
  for (const ProcessAction& action : scenario::make_process_actions(scenario)) {
    actions[{kRoles.at(static_cast<std::size_t>(action.role)), action.index}].push_back(action);
  }
  return actions;
}

crypto::SigningKey make_authority_key(bool is_forged) {
  return {{{is_forged ? std::byte{2} : std::byte{1}}}};
}

SimulatedHost::SimulatedHost(history::ProcessId id, std::vector<ProcessAction> actions,
                             const FleetDefinition& fleet, ShardContext& shard,
                             history::History& history)
    : id_(id),
      fleet_(fleet),
      shard_(shard),
      is_initial_start_due_(id.role == history::ProcessRole::gateway ||
                            !scenario::get_late_start(fleet.scenario, fleet.get_client(id))),
      actions_(std::move(actions)) {
  for (std::size_t index = 0; index < fleet.get_worker_count(id.role); ++index) {
    disks_.emplace_back(application::make_stream(application::DrawPurpose::commit_latency,
                                                 fleet.scenario.seed + index, id.role, id.index),
                        fleet.key_index, history.add_recorder(id));
  }
  if (id.role == history::ProcessRole::gateway) {
    conditions_ = scenario::make_gateway_schedule(fleet.scenario, id.index);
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
  shard_.now = start_time;
  wake_time_ = start_time;
  for (SimulatedWorker& worker : workers_) {
    worker.get_application().start_traffic(start_time);
    worker.wake_up();
  }
}

void SimulatedHost::run_window(history::TrueTime window_end) {
  if (std::exchange(is_initial_start_due_, false)) {
    shard_.now = boot_time_;
    start_process();
  }
  if (id_.role == history::ProcessRole::gateway && traffic_start_) {
    ingress_queue_.delay_arrivals(arrivals_,
                                  conditions_.get_value(window_end - *traffic_start_).ingress_pps,
                                  TimePoint{window_end});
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
    if (id_.role == history::ProcessRole::gateway) {
      apply_conditions(traffic_start_ ? conditions_.get_value(shard_.now - *traffic_start_)
                                      : conditions_.initial);
      publish_due_lists();
    }
    for (; get_arrival_time() == shard_.now; ++arrival) {
      handle_arrival(**arrival);
    }
    wake_time_ = history::kEndOfTime;
    if (!workers_.empty() && !is_paused_) {
      run_workers();
    }
  }
  arrivals_.clear();
}

void SimulatedHost::kill_process(history::TrueTime time) {
  shard_.now = time;
  apply_action(ProcessActionKind::kill);
}

void SimulatedHost::apply_conditions(const scenario::GatewayConditions& conditions) {
  for (SimulatedWorker& worker : workers_) {
    worker.get_driver().set_conditions(conditions);
  }
  takeover_.application_state = conditions.application;
}

void SimulatedHost::publish_due_lists() {
  const auto& changes = fleet_.scenario.list_changes;
  const Duration time = traffic_start_ ? shard_.now - *traffic_start_ : Duration{};
  const scenario::ListChange* latest_change = nullptr;
  for (; !is_paused_ && applied_list_change_count_ < changes.size() &&
         changes[applied_list_change_count_].at <= time;
       ++applied_list_change_count_) {
    const scenario::ListChange& change = changes[applied_list_change_count_];
    latest_change = change.publisher.value_or(id_.index) == id_.index ? &change : latest_change;
  }
  if (latest_change == nullptr) {
    return;
  }
  const membership::SignedList signed_list = get_or_throw(membership::sign_list(
      make_gateway_list(fleet_, *latest_change), make_authority_key(latest_change->is_forged)));
  for (SimulatedWorker& worker : workers_) {
    worker.publish_list(signed_list);
  }
}

void SimulatedHost::open_membership() {
  std::vector<GatewayAddress> gateways(fleet_.scenario.configured_gateway_count);
  for (std::uint32_t gateway = 0; gateway < gateways.size(); ++gateway) {
    gateways[gateway] = fleet_.get_list_entry(gateway);
  }
  membership_ = std::make_shared<membership::Membership>(
      gateways,
      membership::FleetIdentity{{crypto::derive_verifying_key(make_authority_key(false))}},
      membership_ ? membership_->format_text() : "");
}

void SimulatedHost::handle_arrival(emulation::Packet& packet) {
  if (workers_.empty()) {
    return;
  }
  SimulatedWorker& worker = workers_[driver::select_worker(packet.bytes, workers_.size())];
  if (worker.is_finished()) {
    return;
  }
  worker.wake_up();
  // A copy is new to the core if the socket dropped the original.
  SimulatedDriver& driver = worker.get_driver();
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
  if (!workers_.empty()) {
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
        for (SimulatedWorker& worker : workers_) {
          worker.get_application().handle_resume();
          worker.wake_up();
        }
        break;
      case ProcessActionKind::drain:
        record_transition(history::Transition::draining);
        std::ranges::for_each(workers_, &SimulatedWorker::start_drain);
        break;
    }
  }
  if (kind == ProcessActionKind::start) {
    start_process();
  }
}

void SimulatedHost::record_transition(history::Transition transition, Duration stall_duration) {
  recorders_[id_.incarnation]->append_record(
      {shard_.now, history::kNoRobot, history::LifecycleRecord{id_, transition, stall_duration}});
}

void SimulatedHost::start_process() {
  id_.incarnation = started_process_count_++;
  const auto monitors = id_.role == history::ProcessRole::gateway
                            ? std::make_shared<gateway::SharedMonitors>()
                            : nullptr;
  applied_list_change_count_ = 0;
  if (id_.role != history::ProcessRole::gateway) {
    open_membership();
  }
  for (SimulatedDisk& disk : disks_) {
    SimulatedWorker& worker = workers_.emplace_back(
        id_,
        WorkerEnvironment{fleet_, shard_, disk, *recorders_[id_.incarnation], latest_epoch_ + 1,
                          workers_.size(), monitors, takeover_, stored_lease_, membership_});
    if (traffic_start_) {
      worker.get_application().start_traffic(*traffic_start_);
    }
  }
  wake_time_ = shard_.now;
}

void SimulatedHost::run_workers() {
  const history::TrueTime end_time =
      traffic_start_ ? *traffic_start_ + fleet_.scenario.duration + application::kDrainDuration
                     : history::kEndOfTime;
  for (SimulatedWorker& worker : workers_) {
    const history::TrueTime idle_time = std::max(worker.get_driver().get_idle_time(), shard_.now);
    worker.run_if_due(end_time);
    if (worker.get_driver().get_idle_time() > idle_time + kMinStallDuration) {
      record_transition(history::Transition::stalled,
                        worker.get_driver().get_idle_time() - shard_.now);
    }
  }
  for (SimulatedWorker& worker : workers_) {
    if (!fleet_.scenario.operators.empty()) {
      worker.advance_wake_time();
    }
    wake_time_ = std::min(wake_time_, worker.get_wake_time());
  }
  if (std::ranges::all_of(workers_, &SimulatedWorker::is_finished)) {
    std::ranges::for_each(workers_, &SimulatedWorker::finish_run);
    end_process();
  }
}

void SimulatedHost::destroy_workers() {
  for (; !workers_.empty(); workers_.pop_front()) {
    latest_epoch_ = std::max(latest_epoch_, workers_.front().get_latest_epoch());
  }
}

void SimulatedHost::end_process() {
  destroy_workers();
  takeover_ = {};
  std::ranges::for_each(disks_, &SimulatedDisk::discard_pending_batches);
  if (id_.role == history::ProcessRole::robot) {
    shard_.network.reset_mappings(id_.index);
  }
  is_paused_ = false;
}

}  // namespace mpdgram::simulator
