// The calls that query and change the settings of an open robot or gateway.

#include "api/c/config.h"
#include "api/c/handle.h"

namespace mpdgram::api::c {
extern "C" {

mpdgram_status mpdgram_robot_set_profile(mpdgram_endpoint* robot, mpdgram_profile profile) {
  return guard_call(
      [&] { require_robot(robot).set_profile(require_enumerator<Profile>(profile, "profile")); });
}

mpdgram_status mpdgram_robot_set_weight(mpdgram_endpoint* robot, uint32_t weight) {
  return guard_call([&] { unwrap_result(require_robot(robot).set_weight(weight)); });
}

mpdgram_status mpdgram_robot_set_path_priority(mpdgram_endpoint* robot, const char* path_name,
                                               uint32_t priority) {
  return guard_call([&] {
    unwrap_result(
        require_robot(robot).set_path_priority(require_pointer(path_name, "path_name"), priority));
  });
}

mpdgram_status mpdgram_robot_set_path_available(mpdgram_endpoint* robot, const char* path_name,
                                                bool is_available) {
  return guard_call([&] {
    unwrap_result(require_robot(robot).set_path_available(require_pointer(path_name, "path_name"),
                                                          is_available));
  });
}

mpdgram_status mpdgram_gateway_find_robot(const mpdgram_endpoint* gateway, const char* name,
                                          mpdgram_peer_id* robot) {
  return guard_call([&] {
    const std::string_view robot_name = require_pointer(name, "name");
    const auto match = require_gateway(gateway).find_robot(robot_name);
    if (!match) {
      throw CallError(
          MPDGRAM_ERROR_NOT_FOUND,
          {fmt::format("no robot has the name {:?}", robot_name), ErrorCode::not_found});
    }
    *require_pointer(robot, "robot") = static_cast<mpdgram_peer_id>(*match);
  });
}

mpdgram_status mpdgram_gateway_get_listen_address(const mpdgram_endpoint* gateway,
                                                  const char** address) {
  return guard_call([&] {
    static_cast<void>(require_gateway(gateway));
    *require_pointer(address, "address") = gateway->listen_address.c_str();
  });
}

mpdgram_status mpdgram_gateway_set_profile(mpdgram_endpoint* gateway, mpdgram_peer_id robot,
                                           mpdgram_profile profile) {
  return guard_call([&] {
    unwrap_result(require_gateway(gateway).set_profile(
        PeerId{robot}, require_enumerator<Profile>(profile, "profile")));
  });
}

mpdgram_status mpdgram_gateway_set_weight(mpdgram_endpoint* gateway, mpdgram_peer_id robot,
                                          uint32_t weight) {
  return guard_call(
      [&] { unwrap_result(require_gateway(gateway).set_weight(PeerId{robot}, weight)); });
}

mpdgram_status mpdgram_gateway_set_robots(mpdgram_endpoint* gateway, const mpdgram_peer* robots,
                                          size_t robot_count) {
  return guard_call([&] {
    unwrap_result(require_gateway(gateway).set_robots(read_robots(robots, robot_count)));
  });
}

}  // extern "C"
}  // namespace mpdgram::api::c
