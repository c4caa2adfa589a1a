#include "daemon/takeover/command_forwarder.h"

namespace mpdgram::daemon {
namespace {

constexpr Duration kAnnouncementInterval = std::chrono::milliseconds{10};
constexpr std::size_t kMaxWaitingBatchCount = 1024;

}  // namespace

void CommandForwarder::forward_commands(const ToRobotLeg& message) {
  const RelayBatch& batch = message.batch;
  const std::size_t count = batch.messages.size();
  const TakeoverTable::Request* const request = table_.find_request(message.operator_name);
  if (request == nullptr ||
      request->session != decode_message_as<Command>(batch.messages.front())->session ||
      !may_command(*request)) {
    exchange_.get_counters().count_drops(ChannelDropReason::not_lease_holder, count);
    exchange_.discard_batch(batch);
    exchange_.post_to_operator(message.route,
                               DropReport{Direction::commands, MissCause::not_lease_holder,
                                          static_cast<std::uint32_t>(count)});
    return;
  }
  if (is_moving_here(request->robot) && waiting_commands_.size() < kMaxWaitingBatchCount &&
      exchange_.get_gateway().get_time() < *batch.options.capture_time + batch.options.lifetime) {
    waiting_commands_.push_back(message);
    return;
  }
  send_pending_gap(request->robot);
  if (const auto refusal = exchange_.send_batch(request->robot, batch)) {
    exchange_.discard_batch(batch);
    report_refusal(*request, *refusal, count);
  }
}

void CommandForwarder::retry_waiting_commands() {
  for (const ToRobotLeg& message : std::exchange(waiting_commands_, {})) {
    forward_commands(message);
  }
}

void CommandForwarder::announce_standbys() {
  if (table_.get_requests().empty()) {
    return;
  }
  const TimePoint now = exchange_.get_gateway().get_time();
  if (now < announcement_time_) {
    return;
  }
  announcement_time_ = now + kAnnouncementInterval;
  for (const auto& [operator_name, request] : table_.get_requests()) {
    if (request.action == LeaseAction::renew && is_moving_here(request.robot)) {
      exchange_.post_to_operator(request.route,
                                 GatewayAnswer{RequestProgress::standby, request.is_supervisor});
    }
  }
}

void CommandForwarder::report_refusal(const TakeoverTable::Request& request, RefusalReason reason,
                                      std::size_t count) {
  // Without a status, the lifetime was spent on the move and not on the distance.
  const TakeoverTable::Connection* const connection = table_.find_connection(request.robot);
  const MissCause cause = connection != nullptr && connection->has_status
                              ? to_miss_cause(reason, MissCause::robot_link_full)
                              : MissCause::disconnected;
  add_gap(request.robot);
  exchange_.post_to_operator(
      request.route, DropReport{Direction::commands, cause, static_cast<std::uint32_t>(count)});
}

void CommandForwarder::send_pending_gap(PeerId robot) {
  if (robots_with_pending_gap_.contains(robot) && exchange_.send_message(robot, RelayedGap{})) {
    robots_with_pending_gap_.erase(robot);
  }
}

/// The robot checks each command's session, which no other operator is told. So commands need not
/// wait for the status that confirms a supervisor's grant, or the lease on a new connection.
bool CommandForwarder::may_command(const TakeoverTable::Request& request) const {
  const TakeoverTable::Connection* const connection = table_.find_connection(request.robot);
  const bool has_status = connection != nullptr && connection->has_status;
  return table_.is_granted(request) || (request.action == LeaseAction::renew && !has_status) ||
         (request.action == LeaseAction::acquire && request.is_supervisor);
}

}  // namespace mpdgram::daemon
