#include "takeover/relay/relay.h"

#include "takeover/relay/robot_directory.h"

namespace mpdgram::takeover {
namespace {

/// Bounds the work of one tick after an application has attached or left.
constexpr std::size_t kMaxAnnouncementsPerTick = 128;
constexpr Duration kDirectorySweepInterval = std::chrono::seconds{5};

template <typename Map>
auto* find_value(Map& map, PeerId peer) {
  const auto entry = map.find(peer);
  return entry == map.end() ? nullptr : &entry->second;
}

}  // namespace

bool Relay::handle_delivery(PeerRole role, const Delivery& delivery) {
  if (delivery.channel == kControlChannel) {
    handle_control_message(role, delivery);
    return false;
  }
  if (role != PeerRole::robot) {
    return false;
  }
  if (const auto header = decode_stream_header(delivery.relay_header)) {
    if (RobotLeg* const leg = find_value(robot_legs_, delivery.peer)) {
      leg->handle_datagram(delivery, *header);
    }
  }
  return true;
}

void Relay::handle_event(PeerRole role, const Event& event) {
  if (forwarder_.handle_feedback(event)) {
    return;
  }
  if (role != PeerRole::robot) {
    get_operator_leg(event.peer).handle_event(event);
    if (std::holds_alternative<Connected>(event.detail)) {
      log_grant(event.peer);
    }
    return;
  }
  RobotConnection& connection = connections_[event.peer];
  if (std::holds_alternative<Connected>(event.detail)) {
    register_robot(event.peer);
  }
  RobotLeg* const leg = find_value(robot_legs_, event.peer);
  const auto* const reset = std::get_if<Reset>(&event.detail);
  if (reset == nullptr) {
    host_.write_event(event, gateway_.get_peer(event.peer)->name);
  }
  if (leg != nullptr) {
    leg->handle_event(event);
  } else if (reset != nullptr) {
    connection.last_reset = {event.epoch, {reset->reason}};
  }
  const auto* const reachability = std::get_if<Reachability>(&event.detail);
  if (reset != nullptr) {  // It follows the LeaseChange that it causes.
    connection.epoch = event.epoch == connection.epoch ? Epoch{} : connection.epoch;
    host_.write_event(event, gateway_.get_peer(event.peer)->name);
  } else if (std::holds_alternative<Connected>(event.detail)) {
    connection.epoch = event.epoch;
    connection.is_reachable = true;
    announce_readers(event.peer);
  } else if (reachability != nullptr && event.epoch == connection.epoch) {
    connection.is_reachable = reachability->is_reachable;
  }
}

void Relay::send_notices() {
  for (const PeerId peer : gateway_.take_arrived_peers()) {
    if (gateway_.get_peer(peer)->role == PeerRole::robot) {
      register_robot(peer);
    }
  }
  for (auto& [peer, leg] : robot_legs_) {
    leg.send_notices();
  }
}

void Relay::handle_messages(std::span<const RelayMessage> messages) {
  for (const RelayMessage& message : messages) {
    if (const auto* stream = std::get_if<StreamBatch>(&message)) {
      get_operator_leg(stream->route.peer).handle_message(*stream);
    } else if (const auto* observed = std::get_if<ObservedBatch>(&message)) {
      for (const auto& [route, channels] : *observed->observers) {
        if (route.worker_index == bus_.get_worker_index() &&
            channels[static_cast<std::size_t>(observed->direction)][observed->channel]) {
          get_operator_leg(route.peer)
              .send_observed_batch(route.epoch, observed->robot, observed->batch);
        }
      }
    } else if (const auto* settlement = std::get_if<Settlement>(&message)) {
      forwarder_.handle_settlement(*settlement);
    } else if (const auto* commands = std::get_if<CommandBatch>(&message)) {
      handle_message(*commands);
    } else {
      handle_message(std::get<OperatorRequest>(message));
    }
  }
}

void Relay::handle_tick(TimePoint now) {
  for (auto& [peer, leg] : robot_legs_) {
    leg.handle_tick(now);
  }
  std::erase_if(robot_legs_, [now](const auto& entry) { return entry.second.is_idle(now); });
  forwarder_.expire_receipts(now);
  if (now >= directory_sweep_time_) {
    directory_sweep_time_ = now + kDirectorySweepInterval;
    std::erase_if(operator_legs_,
                  [this](const auto& entry) { return gateway_.get_peer(entry.first) == nullptr; });
    forwarder_.remove_unknown_peers();
    if (bus_.get_worker_index() == 0) {
      bus_.access_directory(
          [now](RobotDirectory& directory) { directory.remove_expired_requests(now); });
    }
  }
  // A sweep ends before the next one starts, so that frequent changes cannot starve any robot.
  if (unannounced_robots_.empty() &&
      std::exchange(reader_version_, host_.get_reader_version()) != host_.get_reader_version()) {
    for (const auto& [robot, connection] : connections_) {
      unannounced_robots_.push_back(robot);
    }
    std::ranges::sort(unannounced_robots_);
  }
  for (std::size_t count = 0; !unannounced_robots_.empty() && count < kMaxAnnouncementsPerTick;
       unannounced_robots_.pop_back()) {
    if (connections_[unannounced_robots_.back()].epoch != 0) {
      announce_readers(unannounced_robots_.back());
      ++count;
    }
  }
}

bool Relay::is_channel_open(PeerId robot, ChannelId channel) const {
  const RobotLeg* const leg = find_value(robot_legs_, robot);
  return leg == nullptr || leg->is_channel_open(channel);
}

bool Relay::is_channel_relayed(PeerId robot, ChannelId channel) const {
  const RobotLeg* const leg = find_value(robot_legs_, robot);
  return leg != nullptr && leg->is_channel_relayed(channel);
}

bool Relay::is_command_route(PeerId peer) const {
  const OperatorLeg* const leg = find_value(operator_legs_, peer);
  return leg != nullptr && leg->is_command_route();
}

std::string_view Relay::get_lease_holder(PeerId robot) const {
  const RobotLeg* const leg = find_value(robot_legs_, robot);
  return leg != nullptr ? leg->get_holder_name() : std::string_view{};
}

TakeoverDiagnosis Relay::get_diagnosis(TimePoint now, PeerId robot) const {
  const RobotLeg* const leg = find_value(robot_legs_, robot);
  return leg != nullptr ? leg->get_diagnosis(now) : TakeoverDiagnosis{};
}

void Relay::handle_control_message(PeerRole role, const Delivery& delivery) {
  auto message = decode_control_message(delivery.payload);
  if (!message) {
    forwarder_.send_message(delivery.peer, message.error());
    return;
  }
  const bool is_robot = role == PeerRole::robot;
  if (const auto* command = std::get_if<Command>(&*message)) {
    if (!is_robot) {
      get_operator_leg(delivery.peer).handle_command(delivery, *command);
    }
    return;
  }
  delivery.receipt.confirm();
  auto* const request = std::get_if<LeaseRequest>(&*message);
  if (request != nullptr && is_robot) {
    forwarder_.send_message(delivery.peer,
                            GatewayAnswer{RequestProgress::not_operator, false, request->name});
  } else if (request != nullptr) {
    get_operator_leg(delivery.peer).handle_request(delivery, std::move(*request));
  } else if (const auto* renewal = std::get_if<GrantRenewal>(&*message)) {
    if (!is_robot && get_operator_leg(delivery.peer).handle_renewal(*renewal)) {
      log_grant(delivery.peer);
    }
  } else if (is_robot) {
    get_robot_leg(delivery.peer).handle_control_message(delivery, *message);
  }
}

void Relay::handle_message(const OperatorRequest& message) {
  const auto robot = gateway_.find_robot(message.robot_name);
  if (!robot) {
    return;
  }
  const RobotConnection& connection = connections_[*robot];
  if (connection.epoch == 0 && !gateway_.has_any_standby(*robot)) {
    bus_.access_directory([&](RobotDirectory& directory) {
      directory.remove_robot(message.robot_name, bus_.get_worker_index(),
                             connection.last_reset.epoch);
    });
  }
  get_robot_leg(*robot).handle_message(message);
}

void Relay::handle_message(const CommandBatch& message) {
  const auto robot = gateway_.find_robot(message.robot_name);
  if (RobotLeg* const leg = robot ? find_value(robot_legs_, *robot) : nullptr) {
    leg->handle_message(message);
  } else {
    forwarder_.discard_batch(message.batch, MissCause::disconnected);
  }
}

void Relay::register_robot(PeerId robot) {
  std::vector<OperatorRequest> requests;
  bus_.access_directory([&](RobotDirectory& directory) {
    requests = directory.add_robot(gateway_.get_peer(robot)->name, bus_.get_worker_index());
  });
  if (!requests.empty()) {
    get_robot_leg(robot).add_parked_requests(requests);
  }
}

void Relay::announce_readers(PeerId robot) {
  if (RobotLeg* const leg = find_value(robot_legs_, robot)) {
    leg->announce_readers();
  } else {
    gateway_.set_read_channels(robot, host_.get_read_channels(robot),
                               host_.take_new_readers(robot));
  }
}

void Relay::log_grant(PeerId peer) {
  if (const Grant* const grant = gateway_.find_grant(peer)) {
    host_.log_message(LogLevel::info, "{}: the issuer {} admits {}",
                      get_qualified_name(*gateway_.get_peer(peer)), to_string(grant->issuer_key),
                      grant::describe_grant(*grant));
  }
}

OperatorLeg& Relay::get_operator_leg(PeerId peer) {
  return operator_legs_.try_emplace(peer, peer, gateway_, bus_, forwarder_).first->second;
}

RobotLeg& Relay::get_robot_leg(PeerId peer) {
  return robot_legs_.try_emplace(peer, peer, connections_[peer], gateway_, forwarder_, host_)
      .first->second;
}

}  // namespace mpdgram::takeover
