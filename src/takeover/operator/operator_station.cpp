#include "takeover/operator/operator_station.h"

#include "base/error.h"

namespace mpdgram::takeover {

OperatorStation::OperatorStation(StationConfig config, api::InternalStation& endpoint, Host& host)
    : context_{std::move(config), endpoint, host} {
  add_new_links();
}

RobotClient& OperatorStation::add_robot(PeerId robot, std::string_view name) {
  RobotClient& client = robots_.try_emplace(robot, context_, robot, name).first->second;
  robots_by_name_[std::string{name}] = &client;
  return client;
}

void OperatorStation::acquire_lease(PeerId robot, std::string_view name, LeaseId lease_id) {
  if (const PeerId previous = std::exchange(driven_robot_, robot); previous != robot) {
    release_lease(previous);
  }
  context_.endpoint.set_observing_only(false);
  add_robot(robot, name).acquire_lease(lease_id);
}

Result<void> OperatorStation::set_observing(PeerId robot, std::string_view name,
                                            bool is_observing) {
  const auto is_other_observation = [robot](const auto& entry) {
    return entry.first != robot && entry.second.get_access().observation != AccessState::none;
  };
  if (is_observing && robots_.size() >= kMaxRobotCount &&
      std::ranges::count_if(robots_, is_other_observation) >= std::ptrdiff_t{kMaxRobotCount}) {
    return make_error("an operator observes at most {} robots", kMaxRobotCount);
  }
  add_robot(robot, name).set_observing(is_observing);
  return {};
}

void OperatorStation::release_lease(std::optional<PeerId> robot) {
  if (const auto entry = robots_.find(robot.value_or(driven_robot_)); entry != robots_.end()) {
    entry->second.release_lease();
  }
}

void OperatorStation::renew_credential(Payload credential,
                                       std::function<bool(std::string_view)> may_drive_robot) {
  context_.may_drive_robot = std::move(may_drive_robot);
  for (Link& link : context_.links) {
    link.is_renewal_unanswered = true;
  }
  renewer_.set_credential(context_.endpoint.get_time(), credential);
}

void OperatorStation::handle_delivery(const Delivery& delivery) {
  if (delivery.channel != kControlChannel) {
    return;
  }
  Link& link = get_link(delivery.peer);
  const auto message = decode_control_message(delivery.payload);
  if (!message) {
    link.send_message(message.error(), kControlSendOptions);
    return;
  }
  if (const auto* datagram = std::get_if<RelayedDatagram>(&*message)) {
    link.traffic_time = context_.endpoint.get_time();
    if (const auto entry = robots_by_stream_.find(datagram->stream);
        entry != robots_by_stream_.end()) {
      entry->second->handle_datagram(link, delivery, *datagram);
    }
    return;
  }
  delivery.receipt.confirm();
  std::visit(
      [&]<typename Message>(const Message& content) {
        if constexpr (requires { content.robot_name; }) {
          if (const auto entry = robots_by_name_.find(content.robot_name);
              entry != robots_by_name_.end()) {
            entry->second->handle_message(link, delivery.capture_time, content);
            robots_by_stream_[entry->second->get_stream_id()] = entry->second;
          }
        } else if constexpr (std::is_same_v<Message, DropReport>) {
          if (const auto entry = robots_.find(driven_robot_); entry != robots_.end()) {
            entry->second.handle_drop_report(content, link.get_name());
          }
        } else if constexpr (std::is_same_v<Message, RelayedLoss>) {
          link.station.report_loss(link.id, content.epoch, content.first_sequence, content.count);
        } else if constexpr (std::is_same_v<Message, GrantAnswer>) {
          handle_grant_answer(link, content);
        } else if constexpr (std::is_same_v<Message, Unsupported>) {
          context_.incompatibility =
              describe_unsupported(content, fmt::format("gateway {}", link.get_name()));
        }
      },
      *message);
}

void OperatorStation::handle_grant_answer(Link& link, const GrantAnswer& answer) {
  if (answer.version == renewer_.get_version()) {
    link.is_renewal_unanswered = false;
  }
  if (renewer_.handle_answer(context_.endpoint.get_time(), link, answer)) {
    for (auto& [peer, robot] : robots_) {
      robot.handle_new_grant(link);
    }
  }
}

void OperatorStation::handle_event(const Event& event) {
  Link& link = get_link(event.peer);
  link.handle_event(event);
  const auto* const report = std::get_if<OutcomeReport>(&event.detail);
  if (report == nullptr || report->first_token != 0) {
    for (auto& [peer, robot] : robots_) {
      robot.handle_event(link, event);
    }
  }
}

void OperatorStation::handle_tick(TimePoint now) {
  add_new_links();
  renewer_.handle_tick(now);
  context_.grant_refusal = renewer_.get_refusal();
  for (auto entry = robots_.begin(); entry != robots_.end();) {
    RobotClient& robot = entry->second;
    if (robot.handle_tick(now)) {
      ++entry;
    } else {
      std::erase_if(robots_by_stream_, [&](const auto& item) { return item.second == &robot; });
      robots_by_name_.erase(robot.get_name());
      entry = robots_.erase(entry);
    }
  }
  context_.endpoint.set_observing_only(
      !robots_.empty() &&
      std::ranges::none_of(robots_, [](const auto& entry) { return entry.second.has_takeover(); }));
}

void OperatorStation::handle_timeout(TimePoint now) {
  if (now >= context_.timeout) {
    context_.timeout = kNever;
    for (auto& [peer, robot] : robots_) {
      robot.handle_timeout(now);
    }
  }
}

SendResult OperatorStation::send_commands(PeerId robot, Batch batch, const SendOptions& options) {
  announce_readers();  // The answer to a command must find its reader.
  const auto entry = robots_.find(robot);
  return entry != robots_.end() ? entry->second.send_commands(batch, options)
                                : context_.refuse_commands(batch, RefusalReason::not_lease_holder);
}

void OperatorStation::announce_readers() {
  if (const std::uint64_t version = context_.host.get_reader_version();
      std::exchange(reader_version_, version) != version) {
    for (auto& [peer, robot] : robots_) {
      robot.announce_readers();
    }
  }
}

Link& OperatorStation::get_link(PeerId gateway) {
  add_new_links();
  return context_.links[static_cast<std::size_t>(context_.endpoint.get_link_id(gateway))];
}

void OperatorStation::add_new_links() {
  while (context_.links.size() < context_.endpoint.get_link_count()) {
    context_.links.push_back({context_.endpoint, static_cast<LinkId>(context_.links.size())});
  }
}

}  // namespace mpdgram::takeover
