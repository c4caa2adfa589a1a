#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include <nlohmann/json_fwd.hpp>

#include "lab/emulation/network_config.h"
#include "lab/emulation/network_statistics.h"
#include "lab/emulation/packet.h"
#include "lab/emulator/relay_layout.h"
#include "mpdgram/result.h"

namespace mpdgram::emulator {

/// Called on the thread of worker `worker_index` for each packet that an endpoint sends, before any
/// loss. All packets of one robot, in both directions, reach the same worker.
using PacketObserver =
    std::function<void(std::size_t worker_index, TimePoint now, const emulation::Flow& flow,
                       std::span<const std::byte> bytes)>;

/// Called on the same thread for each packet that is forwarded, `transit_time` after it arrived.
/// That time includes the emulator's own lateness.
using ForwardObserver = std::function<void(std::size_t worker_index, const emulation::Flow& flow,
                                           Duration transit_time)>;

/// Called on the same thread with the bytes in an uplink's queue, at its `queue_report_interval`.
using QueueObserver = std::function<void(const emulation::Flow& flow, std::size_t queued_bytes)>;

struct EmulatorConfig {
  emulation::NetworkConfig network;
  RelayLayout layout;
  std::vector<SocketAddress> gateways;
  PacketObserver observer;           ///< Optional.
  ForwardObserver forward_observer;  ///< Optional. Not called for redundant copies.
  QueueObserver queue_observer;      ///< Optional. Only for the first robot.
};

/// How faithfully the emulator kept real time between the start of traffic and its end.
struct EmulatorHealth {
  std::uint64_t forwarded_packet_count = 0;
  /// Packets forwarded more than kMaxLateness after their arrival time in the model.
  std::uint64_t late_packet_count = 0;
  /// Packets lost in the emulator's own sockets, and not by the model.
  std::uint64_t socket_drop_count = 0;
  double max_lateness_ms = 0;

  void add_packet(Duration lateness);
};

inline constexpr Duration kMaxLateness = std::chrono::milliseconds{5};

/// Returns false if over 1% of the packets were late, or over 0.1% were dropped by a socket.
[[nodiscard]] bool is_valid(const EmulatorHealth& health);
void merge_health(EmulatorHealth& total, const EmulatorHealth& part);
void to_json(nlohmann::json& json, const EmulatorHealth& health);
void from_json(const nlohmann::json& json, EmulatorHealth& health);

struct EmulatorResult {
  emulation::NetworkStatistics network;
  EmulatorHealth health;
};

/// A UDP relay that applies the link model in real time, on its own threads. Times are on the
/// host's EndpointClock.
class Emulator {
 public:
  virtual ~Emulator() = default;

  [[nodiscard]] virtual RelayedPath get_relayed_path(std::uint32_t robot,
                                                     std::size_t path) const = 0;
  /// Sets the origin of schedules and statistics, which may be in the future. Call it once.
  virtual void start_traffic(TimePoint start_time) = 0;
  /// Joins the threads. Call it at most once.
  [[nodiscard]] virtual EmulatorResult stop() = 0;
};

/// Opens the sockets and starts to relay, with the initial link parameters until start_traffic.
[[nodiscard]] Result<std::unique_ptr<Emulator>> start_emulator(EmulatorConfig config);

}  // namespace mpdgram::emulator
