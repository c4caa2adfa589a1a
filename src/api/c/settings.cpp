// The calls that query and change the settings of an open robot or gateway.

#include "api/c/config.h"
#include "api/c/handle.h"
#include "base/quote.h"

namespace mpdgram::api::c {
namespace {

mpdgram_peer_id require_match(std::optional<PeerId> match, const char* noun,
                              std::string_view name) {
  if (!match) {
    throw CallError(
        MPDGRAM_ERROR_NOT_FOUND,
        {fmt::format("no {} has the name {}", noun, quote_text(name)), ErrorCode::not_found});
  }
  return static_cast<mpdgram_peer_id>(*match);
}

}  // namespace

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

mpdgram_status mpdgram_robot_report_path_queue(mpdgram_endpoint* robot, const char* path_name,
                                               size_t queued_bytes) {
  return guard_call([&] {
    unwrap_result(require_robot(robot).report_path_queue(require_pointer(path_name, "path_name"),
                                                         queued_bytes));
  });
}

mpdgram_status mpdgram_gateway_find_robot(const mpdgram_endpoint* gateway, const char* name,
                                          mpdgram_peer_id* robot) {
  return guard_call([&] {
    const auto match = require_gateway(gateway).find_robot(require_pointer(name, "name"));
    *require_pointer(robot, "robot") = require_match(match, "robot", name);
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

mpdgram_status mpdgram_client_find_peer(const mpdgram_endpoint* client, const char* name,
                                        mpdgram_peer_id* peer) {
  return guard_call([&] {
    const auto match = require_client(client).find_peer(require_pointer(name, "name"));
    *require_pointer(peer, "peer") = require_match(match, "peer", name);
  });
}

mpdgram_status mpdgram_client_check_attachment(const mpdgram_endpoint* client) {
  return guard_call([&] { unwrap_result(require_client(client).check_attachment()); });
}

mpdgram_status mpdgram_client_is_gateway_client(const mpdgram_endpoint* client, bool* result) {
  return guard_call(
      [&] { *require_pointer(result, "result") = require_client(client).is_gateway_client(); });
}

mpdgram_status mpdgram_gateway_set_signed_list(mpdgram_endpoint* gateway, const char* signed_text) {
  return guard_call([&] {
    unwrap_result(
        require_gateway(gateway).set_gateway_list(require_pointer(signed_text, "signed_text")));
  });
}

mpdgram_status mpdgram_gateway_set_gateway_list(mpdgram_endpoint* /*gateway*/,
                                                const mpdgram_gateway_list* /*list*/) {
  return guard_call([] {
    reject_argument("list",
                    "is not signed; write it to a file, sign that with 'mpdgram sign', set "
                    "`authorities` on every endpoint, and call mpdgram_gateway_set_signed_list");
  });
}

}  // extern "C"
}  // namespace mpdgram::api::c
