#pragma once

#include <memory>
#include <string>

#include "api/c/arguments.h"
#include "api/c/output.h"
#include "mpdgram/gateway.h"
#include "mpdgram/robot.h"

/// An endpoint, and the storage behind the pointers that calls on it have returned.
struct mpdgram_endpoint {
  std::unique_ptr<mpdgram::Endpoint> endpoint;
  mpdgram::Robot* robot = nullptr;      ///< `endpoint`, if it is a robot.
  mpdgram::Gateway* gateway = nullptr;  ///< `endpoint`, if it is a gateway.
  std::string listen_address;
  std::string peer_name;
  mpdgram::api::c::Arena event_arena;
  mpdgram::api::c::Arena statistics_arena;
};

namespace mpdgram::api::c {

[[nodiscard]] inline Endpoint& require_endpoint(const mpdgram_endpoint* handle) {
  return *require_pointer(handle, "endpoint")->endpoint;
}

[[nodiscard]] inline Robot& require_robot(const mpdgram_endpoint* handle) {
  if (require_pointer(handle, "robot")->robot == nullptr) {
    reject_argument("robot", "is the handle of a gateway");
  }
  return *handle->robot;
}

[[nodiscard]] inline Gateway& require_gateway(const mpdgram_endpoint* handle) {
  if (require_pointer(handle, "gateway")->gateway == nullptr) {
    reject_argument("gateway", "is the handle of a robot");
  }
  return *handle->gateway;
}

}  // namespace mpdgram::api::c
