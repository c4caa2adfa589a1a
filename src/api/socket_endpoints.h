#pragma once

// The public factories with the internal interfaces and a choice of clock.

#include "api/internal_endpoint.h"
#include "runtime/driver/thread_link.h"
#include "runtime/io/clock.h"

namespace mpdgram::driver {
class GatewayStore;
}  // namespace mpdgram::driver

namespace mpdgram::paths {
class VerifiedAddresses;
}  // namespace mpdgram::paths

namespace mpdgram::api {

/// Lets a station share a thread with others, because neither its opening nor its destruction then
/// waits for the disk. No later station has its key, so it stores no epoch.
struct StationEmbedding {
  std::shared_ptr<driver::GatewayStore> gateways;  ///< The stations of one thread may share it.
  std::shared_ptr<paths::VerifiedAddresses> addresses;
  /// The station adds each object whose destructor waits, also if its opening fails. Once the
  /// station is destroyed, any thread may release them.
  std::shared_ptr<std::vector<std::shared_ptr<void>>> blocking_objects;
};

[[nodiscard]] Result<std::unique_ptr<InternalRobot>> open_socket_robot(const RobotConfig& config,
                                                                       const io::Clock& clock);
/// The caller must hold the lock of the state directory. A takeover does not wait for the disk.
/// `credential` is empty without a grant.
[[nodiscard]] Result<std::unique_ptr<InternalStation>> open_socket_station(
    const RobotConfig& config, const io::Clock& clock,
    const std::optional<StationEmbedding>& embedding = {}, Payload credential = {});

/// The workers share `directory`, or if that is null, one of `config.robots`. `links` is empty, or
/// has one for each worker, which must outlive it.
[[nodiscard]] Result<std::vector<std::unique_ptr<InternalGateway>>> open_socket_gateways(
    const GatewayConfig& config, std::size_t worker_count, const io::Clock& clock,
    const gateway::SharedPeerDirectory& directory = nullptr,
    std::span<driver::ThreadLink* const> links = {});

}  // namespace mpdgram::api
