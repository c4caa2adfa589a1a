#pragma once

#include <map>

#include "takeover/relay/relay_message.h"

namespace mpdgram::takeover {

/// How long a gateway remembers a request for a robot that is elsewhere. Operators repeat such a
/// request every 30 s.
inline constexpr Duration kParkedRequestTimeout = std::chrono::seconds{70};

/// What all workers of a gateway share: which worker has each robot, and each operator's latest
/// request for it. A request for a robot that is elsewhere is only *parked* here, until the robot
/// arrives.
class RobotDirectory {
 public:
  struct Location {
    std::optional<std::size_t> worker_index;  ///< Nothing if the robot is elsewhere.
    Epoch last_epoch = 0;                     ///< Of its last connection here, as of remove_robot.
  };

  /// Returns the requests that wait for the robot.
  [[nodiscard]] std::vector<OperatorRequest> add_robot(const std::string& robot_name,
                                                       std::size_t worker_index) {
    locations_[robot_name].worker_index = worker_index;
    std::vector<OperatorRequest> requests;
    for (auto entry = requests_.lower_bound({robot_name, {}});
         entry != requests_.end() && entry->first.first == robot_name; ++entry) {
      requests.push_back(entry->second);
    }
    return requests;
  }
  /// Has no effect if another worker has added the robot's name since, for a new key.
  void remove_robot(const std::string& robot_name, std::size_t worker_index, Epoch last_epoch) {
    if (Location& location = locations_[robot_name]; location.worker_index == worker_index) {
      location = {std::nullopt, last_epoch};
    }
  }
  void store_request(const OperatorRequest& request) {
    if (request.is_cancellation()) {
      requests_.erase({request.robot_name, request.operator_name});
    } else {
      requests_[{request.robot_name, request.operator_name}] = request;
    }
  }
  void remove_expired_requests(TimePoint now) {
    std::erase_if(requests_, [now](const auto& entry) {
      return entry.second.arrival_time + kParkedRequestTimeout <= now;
    });
  }

  [[nodiscard]] Location find_robot(const std::string& robot_name) const {
    const auto entry = locations_.find(robot_name);
    return entry == locations_.end() ? Location{} : entry->second;
  }

 private:
  std::map<std::string, Location> locations_;
  /// By the names of the robot and of the operator.
  std::map<std::pair<std::string, std::string>, OperatorRequest> requests_;
};

}  // namespace mpdgram::takeover
