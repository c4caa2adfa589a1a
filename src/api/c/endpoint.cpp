// The life cycle of an endpoint, and the calls that robots and gateways have in common.

#include "api/c/config.h"
#include "api/c/handle.h"

namespace mpdgram::api::c {
namespace {

static_assert(MPDGRAM_NEVER == kNever.time_since_epoch().count());

std::unique_ptr<mpdgram_endpoint> make_handle(std::unique_ptr<Robot> robot) {
  auto handle = std::make_unique<mpdgram_endpoint>();
  handle->robot = robot.get();
  handle->endpoint = std::move(robot);
  return handle;
}

std::unique_ptr<mpdgram_endpoint> make_handle(std::unique_ptr<Gateway> gateway) {
  auto handle = std::make_unique<mpdgram_endpoint>();
  handle->gateway = gateway.get();
  handle->listen_address = to_string(gateway->get_listen_address());
  handle->endpoint = std::move(gateway);
  return handle;
}

std::unique_ptr<mpdgram_endpoint> make_handle(std::unique_ptr<Client> client) {
  auto handle = std::make_unique<mpdgram_endpoint>();
  handle->client = client.get();
  handle->endpoint = std::move(client);
  return handle;
}

/// Writes the members of `value` that fit the caller's version, of `struct_size` bytes, to
/// `output`.
template <typename Struct>
void write_versioned(Struct value, std::size_t struct_size, Struct* output) {
  value.struct_size = struct_size;
  std::memcpy(output, &value, struct_size);
}

}  // namespace

// Each function checks its output parameters first, so that an invalid call has no effect.
extern "C" {

const char* mpdgram_get_version() { return MPDGRAM_VERSION; }

mpdgram_status mpdgram_open_robot(const mpdgram_robot_config* config, mpdgram_endpoint** robot) {
  return guard_call([&] {
    *require_pointer(robot, "robot") = nullptr;
    *robot = make_handle(unwrap_result(open_robot(read_robot_config(config)))).release();
  });
}

mpdgram_status mpdgram_open_gateway(const mpdgram_gateway_config* config,
                                    mpdgram_endpoint** gateway) {
  return guard_call([&] {
    *require_pointer(gateway, "gateway") = nullptr;
    *gateway = make_handle(unwrap_result(open_gateway(read_gateway_config(config)))).release();
  });
}

mpdgram_status mpdgram_open_gateway_workers(const mpdgram_gateway_config* config,
                                            size_t worker_count, mpdgram_endpoint** workers) {
  return guard_call([&] {
    std::ranges::fill(require_array(workers, worker_count, "workers"), nullptr);
    auto gateways = unwrap_result(open_gateway_workers(read_gateway_config(config), worker_count));
    std::vector<std::unique_ptr<mpdgram_endpoint>> handles(worker_count);
    std::ranges::transform(gateways, handles.begin(),
                           [](auto& gateway) { return make_handle(std::move(gateway)); });
    std::ranges::transform(handles, workers, [](auto& handle) { return handle.release(); });
  });
}

mpdgram_status mpdgram_open_client(const mpdgram_client_config* config, mpdgram_endpoint** client) {
  return guard_call([&] {
    *require_pointer(client, "client") = nullptr;
    *client = make_handle(unwrap_result(open_client(read_client_config(config)))).release();
  });
}

mpdgram_status mpdgram_close(mpdgram_endpoint* endpoint) {
  return guard_call([&] { require_endpoint(endpoint).close(); });
}

bool mpdgram_is_closed(const mpdgram_endpoint* endpoint) { return endpoint->endpoint->is_closed(); }

void mpdgram_destroy(mpdgram_endpoint* endpoint) { delete endpoint; }

int mpdgram_get_descriptor(const mpdgram_endpoint* endpoint) {
  return endpoint->endpoint->get_descriptor();
}

int64_t mpdgram_get_time(const mpdgram_endpoint* endpoint) {
  return endpoint->endpoint->get_time().time_since_epoch().count();
}

int64_t mpdgram_get_next_timeout(const mpdgram_endpoint* endpoint) {
  return endpoint->endpoint->get_next_timeout().time_since_epoch().count();
}

mpdgram_status mpdgram_process(mpdgram_endpoint* endpoint) {
  return guard_call([&] { require_endpoint(endpoint).process(); });
}

mpdgram_status mpdgram_receive(mpdgram_endpoint* endpoint, mpdgram_datagram* datagram) {
  return guard_call([&] {
    const std::size_t struct_size = require_struct_size(datagram, "datagram");
    const auto received = require_endpoint(endpoint).receive();
    if (!received) {
      return MPDGRAM_EMPTY;
    }
    write_versioned(convert_datagram(*received), struct_size, datagram);
    return MPDGRAM_OK;
  });
}

mpdgram_status mpdgram_poll_event(mpdgram_endpoint* endpoint, mpdgram_event* event) {
  return guard_call([&] {
    const std::size_t struct_size = require_struct_size(event, "event");
    const auto polled = require_endpoint(endpoint).poll_event();
    if (!polled) {
      return MPDGRAM_EMPTY;
    }
    endpoint->event_arena.release();
    write_versioned(convert_event(endpoint->event_arena, *polled), struct_size, event);
    return MPDGRAM_OK;
  });
}

mpdgram_status mpdgram_get_peer(mpdgram_endpoint* endpoint, mpdgram_peer_id peer,
                                mpdgram_peer* identity) {
  return guard_call([&] {
    auto& output = *require_pointer(identity, "identity");
    const Peer& match = require_peer(require_endpoint(endpoint), peer);
    output = {endpoint->peer_names.insert(match.name).first->c_str(),
              std::bit_cast<mpdgram_public_key>(match.public_key)};
  });
}

mpdgram_status mpdgram_get_statistics(mpdgram_endpoint* endpoint,
                                      const mpdgram_statistics** statistics) {
  return guard_call([&] {
    *require_pointer(statistics, "statistics") = nullptr;
    const Statistics current = require_endpoint(endpoint).get_statistics();
    endpoint->statistics_arena.release();
    *statistics = convert_statistics(endpoint->statistics_arena, current);
  });
}

}  // extern "C"
}  // namespace mpdgram::api::c
