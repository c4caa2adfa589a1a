// The calls with which a client controls its daemon.

#include "api/c/handle.h"

namespace mpdgram::api::c {
namespace {

void store_robot(Result<PeerId> result, mpdgram_peer_id* robot) {
  const PeerId peer = unwrap_result(std::move(result));
  if (robot != nullptr) {
    *robot = static_cast<mpdgram_peer_id>(peer);
  }
}

Duration read_hint_lifetime(std::int64_t lifetime_ns) {
  return read_optional_duration<Duration>(lifetime_ns).value_or(kDefaultHintLifetime);
}

}  // namespace

extern "C" {

mpdgram_status mpdgram_client_acquire_lease(mpdgram_endpoint* client, const char* robot_name,
                                            mpdgram_peer_id* robot) {
  return guard_call([&] {
    store_robot(require_client(client).acquire_lease(require_pointer(robot_name, "robot_name")),
                robot);
  });
}

mpdgram_status mpdgram_client_release_lease(mpdgram_endpoint* client, const char* robot_name) {
  return guard_call([&] {
    unwrap_result(require_client(client).release_lease(robot_name != nullptr ? robot_name : ""));
  });
}

mpdgram_status mpdgram_client_observe_robot(mpdgram_endpoint* client, const char* robot_name,
                                            mpdgram_peer_id* robot) {
  return guard_call([&] {
    store_robot(require_client(client).observe_robot(require_pointer(robot_name, "robot_name")),
                robot);
  });
}

mpdgram_status mpdgram_client_unobserve_robot(mpdgram_endpoint* client, const char* robot_name) {
  return guard_call([&] {
    unwrap_result(
        require_client(client).unobserve_robot(require_pointer(robot_name, "robot_name")));
  });
}

mpdgram_status mpdgram_client_set_path_priority(mpdgram_endpoint* client, const char* path_name,
                                                uint32_t priority, int64_t lifetime_ns) {
  return guard_call([&] {
    unwrap_result(require_client(client).set_path_priority(
        require_pointer(path_name, "path_name"), priority, read_hint_lifetime(lifetime_ns)));
  });
}

mpdgram_status mpdgram_client_set_path_available(mpdgram_endpoint* client, const char* path_name,
                                                 bool is_available, int64_t lifetime_ns) {
  return guard_call([&] {
    unwrap_result(require_client(client).set_path_available(
        require_pointer(path_name, "path_name"), is_available, read_hint_lifetime(lifetime_ns)));
  });
}

mpdgram_status mpdgram_client_report_path_queue(mpdgram_endpoint* client, const char* path_name,
                                                size_t queued_bytes) {
  return guard_call([&] {
    unwrap_result(require_client(client).report_path_queue(require_pointer(path_name, "path_name"),
                                                           queued_bytes));
  });
}

}  // extern "C"
}  // namespace mpdgram::api::c
