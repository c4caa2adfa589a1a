#include "core/connection/connection_state.h"

#include <algorithm>
#include <utility>

namespace mpdgram::connection {
namespace {

/// Spreads the full-size probes of robots that join at the same time.
constexpr Duration kMtuProbeJitter = std::chrono::milliseconds{200};

}  // namespace

ConnectionState::ConnectionState(TimePoint now, const ConnectionConfig& connection_config,
                                 const crypto::ConnectionSecret& connection_secret,
                                 path::EndpointContext& context, RandomSource& random_source)
    : paths(transfer, connection_config.usage_meter),
      transfer(now, connection_config.transfer, context),
      config(connection_config),
      secret(connection_secret),
      random(random_source),
      authenticator(secret, is_robot()),
      outbox(random.draw_integer()),
      settings(is_robot(), config.transfer.policy) {}

MultipathSubflow& ConnectionState::create_path(TimePoint now, std::uint64_t subflow_number,
                                               subflow::StateMachine machine, const Route& route) {
  const subflow::SubflowIdentity identity{config.transfer.connection_id, subflow_number,
                                          is_robot()};
  MultipathSubflow& path = paths.add_path(
      now, std::make_unique<MultipathSubflow>(identity, secret, std::move(machine), route,
                                              now + random.draw_duration(kMtuProbeJitter)));
  if (!is_robot() || config.transfer.is_operator) {
    path.mtu.clear_tentative_size();
  }
  return path;
}

std::optional<std::uint8_t> ConnectionState::find_free_address_id() const {
  const PathSet::List subflows = paths.list_paths();
  // Address ID 0 belongs to the first subflow. The loop ends when `address_id` wraps.
  for (std::uint8_t address_id = 1; address_id != 0; ++address_id) {
    const bool is_in_use =
        is_robot() ? std::ranges::count(subflows, address_id, &MultipathSubflow::address_id) != 0
                   : gateway_addresses.has_address_id(address_id);
    if (!is_in_use && !outbox.is_unconfirmed({Subject::Kind::address, address_id})) {
      return address_id;
    }
  }
  return std::nullopt;
}

void ConnectionState::apply_settings() {
  transfer.set_profile(settings.get_profile());
  transfer.set_weight(settings.get_weight());
  if (!is_robot()) {
    transfer.get_receiver().set_relay_delay(settings.get_relay_delay());
  }
}

}  // namespace mpdgram::connection
