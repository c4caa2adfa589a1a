#include "daemon/takeover/takeover_table.h"

#include "api/internal_endpoint.h"

namespace mpdgram::daemon {
namespace {

template <typename Map>
auto* find_value(Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

}  // namespace

void TakeoverTable::apply_status(const Delivery& delivery, const LeaseStatus& status) {
  if (Connection* const connection = find_value(connections_, delivery.peer)) {
    connection->has_status = true;
  }
  Takeover& takeover = find_or_create_takeover(delivery.peer);
  if (takeover.lease.apply_status(delivery.capture_time, status)) {
    takeover.health.clear_health();
  }
  if (status.has_duplicate) {
    takeover.health.record_duplicate(delivery.capture_time);
  }
}

void TakeoverTable::handle_robot_event(const Event& event) {
  if (std::holds_alternative<Connected>(event.detail)) {
    end_takeover(event.peer);
    connections_[event.peer] = {event.epoch};
  }
  Connection* const connection = find_value(connections_, event.peer);
  if (connection == nullptr || connection->epoch != event.epoch) {
    return;
  }
  if (std::holds_alternative<Reset>(event.detail)) {
    end_takeover(event.peer);
    connections_.erase(event.peer);
  } else if (const auto* reachability = std::get_if<Reachability>(&event.detail)) {
    connection->is_reachable = reachability->is_reachable;
  }
}

void TakeoverTable::remove_expired_state(TimePoint now) {
  absl::erase_if(requests_, [now](const auto& entry) { return entry.second.expiry <= now; });
  for (auto& [robot, takeover] : takeovers_) {
    if (takeover.lease.expire_lease(now)) {
      takeover.health.clear_health();
    }
  }
  absl::erase_if(takeovers_, [now](const auto& entry) {
    return entry.second.lease.get_holder_name().empty() &&
           entry.second.health.get_diagnosis(now).causes.empty();
  });
}

const TakeoverTable::Request* TakeoverTable::find_request(const std::string& operator_name) const {
  return find_value(requests_, operator_name);
}

const TakeoverTable::Request* TakeoverTable::find_holder_request(PeerId robot) const {
  const Takeover* const takeover = find_takeover(robot);
  if (takeover == nullptr) {
    return nullptr;
  }
  // A robot can name any operator, so the operator's own request must name that robot too.
  const Request* const request = find_request(takeover->lease.get_holder_name());
  const bool is_match =
      request != nullptr && request->robot == robot && takeover->lease.is_held_by(request->session);
  return is_match ? request : nullptr;
}

const TakeoverTable::Connection* TakeoverTable::find_connection(PeerId robot) const {
  return find_value(connections_, robot);
}

const TakeoverTable::Takeover* TakeoverTable::find_takeover(PeerId robot) const {
  return find_value(takeovers_, robot);
}

TakeoverTable::Takeover& TakeoverTable::find_or_create_takeover(PeerId robot) {
  if (Takeover* const takeover = find_value(takeovers_, robot)) {
    return *takeover;
  }
  const auto handle_change = [this, robot](const LeaseChange& change) {
    const Connection* const connection = find_connection(robot);
    handle_lease_change_({robot, connection != nullptr ? connection->epoch : Epoch{}, change});
  };
  const auto handle_record = [this, robot](const EventRecord& record) {
    gateway_.record_event(robot, record);
  };
  const std::string& name = gateway_.get_peer(robot)->name;
  return takeovers_
      .emplace(robot, Takeover{{name, handle_change, handle_record}, HealthReporter{name}})
      .first->second;
}

void TakeoverTable::end_takeover(PeerId robot) {
  if (Takeover* const takeover = find_value(takeovers_, robot)) {
    takeover->lease.forget_lease();
    takeover->health.clear_health();
  }
}

}  // namespace mpdgram::daemon
