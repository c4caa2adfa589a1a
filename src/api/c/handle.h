#pragma once

#include <memory>
#include <set>
#include <string>

#include "api/c/arguments.h"
#include "api/c/output.h"
#include "mpdgram/client.h"
#include "mpdgram/gateway.h"
#include "mpdgram/robot.h"

/// An endpoint, and the storage behind the pointers that calls on it have returned.
struct mpdgram_endpoint {
  std::unique_ptr<mpdgram::Endpoint> endpoint;
  mpdgram::Robot* robot = nullptr;      ///< `endpoint`, if it is a robot.
  mpdgram::Gateway* gateway = nullptr;  ///< `endpoint`, if it is a gateway.
  mpdgram::Client* client = nullptr;    ///< `endpoint`, if it is a client.
  std::string listen_address;
  std::set<std::string> peer_names;
  mpdgram::api::c::Arena event_arena;
  mpdgram::api::c::Arena statistics_arena;
};

namespace mpdgram::api::c {

[[nodiscard]] inline Endpoint& require_endpoint(const mpdgram_endpoint* handle) {
  return *require_pointer(handle, "endpoint")->endpoint;
}

[[nodiscard]] inline std::string_view describe_handle(const mpdgram_endpoint& handle) {
  if (handle.client != nullptr) {
    return "is the handle of a client";
  }
  return handle.robot != nullptr ? "is the handle of a robot" : "is the handle of a gateway";
}

[[nodiscard]] inline Robot& require_robot(const mpdgram_endpoint* handle) {
  if (require_pointer(handle, "robot")->robot == nullptr) {
    reject_argument("robot", describe_handle(*handle));
  }
  return *handle->robot;
}

[[nodiscard]] inline Gateway& require_gateway(const mpdgram_endpoint* handle) {
  if (require_pointer(handle, "gateway")->gateway == nullptr) {
    reject_argument("gateway", describe_handle(*handle));
  }
  return *handle->gateway;
}

[[nodiscard]] inline Client& require_client(const mpdgram_endpoint* handle) {
  if (require_pointer(handle, "client")->client == nullptr) {
    reject_argument("client", describe_handle(*handle));
  }
  return *handle->client;
}

inline const Peer& require_peer(const Endpoint& endpoint, mpdgram_peer_id peer) {
  const Peer* const identity = endpoint.get_peer(PeerId{peer});
  if (identity == nullptr) {
    throw CallError(MPDGRAM_ERROR_NOT_FOUND,
                    {fmt::format("no peer has the identifier {}", peer), ErrorCode::not_found});
  }
  return *identity;
}

}  // namespace mpdgram::api::c
