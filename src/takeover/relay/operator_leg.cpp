#include "takeover/relay/operator_leg.h"

#include <algorithm>

#include "takeover/relay/robot_directory.h"

namespace mpdgram::takeover {
namespace {

/// A driver sends ten requests per second, and a few more in a move or a switch.
constexpr RateLimit kRequestLimit{.events_per_second = 40, .burst_size = 40};
/// Enough to observe a thousand robots of one gateway.
constexpr RateLimit kObserverQueryLimit{.events_per_second = 2000, .burst_size = 2000};
/// Each renewal costs up to two signature verifications.
constexpr RateLimit kRenewalLimit{.events_per_second = 2, .burst_size = 4};
/// Bounds the memory of a parked request.
constexpr std::size_t kMaxRequestSize = 4096;
/// An operator drives through this gateway until this long after the latest datagram of its robot.
constexpr Duration kDrivingTimeout = std::chrono::seconds{1};
/// Outlasts any outage of the operator's leg that its connection survives.
constexpr Duration kCommandRouteTimeout = std::chrono::seconds{5};

}  // namespace

void OperatorLeg::handle_command(const Delivery& delivery, const Command& command) {
  const auto binding = bindings_.find(command.lease_id);
  if (binding == bindings_.end() ||
      (is_holder_ && !get_permissions(binding->second.robot_name).may_drive)) {
    forwarder_.get_drops(peer_).count_drops(Direction::commands, MissCause::not_lease_holder, 1);
    return;
  }
  if (command.lease_id != command_message_.lease_id ||
      binding->second.robot_name != command_message_.robot_name) {
    commands_.flush_overdue_batches(kNever);
    command_message_ = {get_identity().name, binding->second.robot_name, command.lease_id};
  }
  commands_.add_datagram(delivery, command.header.get_substream(), command);
}

void OperatorLeg::handle_request(const Delivery& delivery, LeaseRequest request) {
  const TimePoint now = gateway_.get_time();
  const bool is_query = request.action == LeaseAction::query;
  commands_.flush_overdue_batches(is_query || request.state.has_queued_commands ? now : kNever);
  // The reset that follows an expiry states the cause.
  if (delivery.payload.size() > kMaxRequestSize ||
      (is_holder_ && gateway_.find_grant(peer_) == nullptr) ||
      !(is_query ? query_limiter_.take_token(now, kObserverQueryLimit)
                 : request_limiter_.take_token(now, kRequestLimit))) {
    return;
  }
  control_options_ = make_control_options(delivery.deadline - delivery.capture_time);
  forwarder_.get_drops(peer_).flush_reports([this](const DropReport& report) {
    return forwarder_.send_message(peer_, report, control_options_);
  });
  const Permissions permissions = get_permissions(request.name);
  const bool is_refused = !permissions.may_drive && !(is_query && request.is_observing);
  const bool is_known = gateway_.find_robot(request.name).has_value();
  if (!is_known || !permissions.may_observe || is_refused) {
    const auto progress = is_known || !permissions.may_observe ? RequestProgress::not_permitted
                                                               : RequestProgress::unknown_robot;
    forwarder_.send_message(peer_,
                            GatewayAnswer{progress, false, request.name, !permissions.may_observe},
                            control_options_);
  }
  if (!is_known || !permissions.may_observe) {
    return;
  }
  if (!is_query && !(permissions.may_drive && bind_lease_id(now, request))) {
    request.action = LeaseAction::query;
  }
  request.lease_id = permissions.may_drive ? request.lease_id : LeaseId{};
  request.is_supervisor = permissions.may_preempt;
  request.state.is_searching &= permissions.may_drive;
  const SendRate leg_rate = is_query ? SendRate{} : gateway_.get_send_rate(peer_);
  if (const auto limit = request.operator_rate.bits_per_second;
      limit == 0 || limit >= leg_rate.bits_per_second) {
    request.operator_rate = leg_rate;
  }
  request.gateway_age = std::chrono::ceil<Milliseconds>(now - delivery.capture_time);
  std::string robot_name{std::exchange(request.name, {})};
  route_request({{bus_.get_worker_index(), peer_, delivery.epoch},
                 get_identity().name,
                 std::move(robot_name),
                 std::move(request),
                 delivery.get_relay_options(kControlChannel, kControlSendOptions.priority),
                 now,
                 is_refused});
}

bool OperatorLeg::handle_renewal(const GrantRenewal& renewal) {
  const Grant* const grant = gateway_.find_grant(peer_);
  if (grant == nullptr || !renewal_limiter_.take_token(gateway_.get_time(), kRenewalLimit)) {
    return false;
  }
  const Grant previous = *grant;
  const GrantError error = gateway_.renew_grant(peer_, renewal.credential);
  forwarder_.send_message(peer_, GrantAnswer{renewal.version, error}, control_options_);
  const Grant* const current = gateway_.find_grant(peer_);
  return current != nullptr && *current != previous;
}

bool OperatorLeg::may_read(PeerId robot) const {
  if (!is_holder_) {
    return true;  // An enrolled key's permissions last as long as its connection.
  }
  const Peer* const identity = gateway_.get_peer(robot);
  return identity != nullptr && gateway_.find_grant(peer_) != nullptr &&
         get_permissions(identity->name).may_observe;
}

bool OperatorLeg::bind_lease_id(TimePoint now, const LeaseRequest& request) {
  std::erase_if(bindings_, [now](const auto& entry) { return entry.second.expiry <= now; });
  LeaseBinding& binding =
      bindings_.try_emplace(request.lease_id, LeaseBinding{std::string{request.name}})
          .first->second;
  binding.expiry = now + kParkedRequestTimeout;
  if (request.action == LeaseAction::renew && request.is_command_route) {
    command_route_expiry_ = now + kCommandRouteTimeout;
  }
  return binding.robot_name == request.name;
}

void OperatorLeg::route_request(const OperatorRequest& message) {
  RobotDirectory::Location location;
  bus_.access_directory([&](RobotDirectory& directory) {
    directory.store_request(message);
    location = directory.find_robot(message.robot_name);
  });
  // The robot's worker answers a search, and repeats the reset of the robot's last connection.
  const OperatorState& state = message.request.state;
  if (!location.worker_index &&
      (state.is_searching ||
       (state.robot_epoch != 0 && state.robot_epoch == location.last_epoch))) {
    location.worker_index = gateway_.get_worker_index(*gateway_.find_robot(message.robot_name));
  }
  if (location.worker_index) {
    forwarder_.post_message(
        *location.worker_index, message,
        message.is_observation() ? kObserverQueueCapacity : kWorkerQueueCapacity);
  } else if (!message.is_answered) {
    forwarder_.send_message(peer_,
                            GatewayAnswer{RequestProgress::elsewhere, message.request.is_supervisor,
                                          message.robot_name},
                            control_options_);
  }
}

void OperatorLeg::handle_event(const Event& event) {
  commands_.handle_event(event);
  if (std::holds_alternative<Connected>(event.detail)) {
    // The new connection may be that of another process.
    epoch_ = event.epoch;
    bindings_.clear();
    forwarder_.get_drops(peer_) = {};
  }
}

void OperatorLeg::handle_message(const StreamBatch& message) {
  if (message.route.epoch < epoch_ || !may_read(message.robot)) {
    forwarder_.discard_batch(message.batch, MissCause::disconnected);
  } else if (message.batch.options.token != 0) {
    driving_end_time_ = gateway_.get_time() + kDrivingTimeout;
    send_datagrams(message.batch);
  } else {  // A message of this gateway has no capture time.
    const SendOptions& options = message.batch.options;
    forwarder_.send_batch(peer_,
                          {message.batch.bytes, options.capture_time ? options : control_options_});
  }
}

void OperatorLeg::send_observed_batch(Epoch epoch, PeerId robot, RelayBatch batch) {
  if (epoch >= epoch_ && may_read(robot)) {
    if (gateway_.get_time() < driving_end_time_) {
      batch.options.priority = Priority::low;
    }
    send_datagrams(batch);
  }
}

void OperatorLeg::send_datagrams(const RelayBatch& batch) {
  const std::uint16_t subchannel = batch.options.subchannel;
  if (batch.is_continuation && refused_subchannels_.contains(subchannel)) {
    forwarder_.refuse_batch(peer_, batch, RefusalReason::would_block);
  } else if (forwarder_.send_batch(peer_, batch)) {
    refused_subchannels_.erase(subchannel);
  } else {
    refused_subchannels_.insert(subchannel);
  }
}

void OperatorLeg::post_commands(RelayBatch batch, std::span<const Delivery> deliveries) {
  batch.options.token = forwarder_.hold_receipts(deliveries);
  command_message_.batch = batch;
  std::optional<std::size_t> worker;
  bus_.access_directory([&](const RobotDirectory& directory) {
    worker = directory.find_robot(command_message_.robot_name).worker_index;
  });
  if (!worker || !forwarder_.post_message(*worker, command_message_)) {
    forwarder_.discard_batch(batch,
                             worker ? MissCause::gateway_overloaded : MissCause::disconnected);
  }
}

}  // namespace mpdgram::takeover
