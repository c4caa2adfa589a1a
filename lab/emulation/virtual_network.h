#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "lab/emulation/network_config.h"
#include "lab/emulation/network_statistics.h"
#include "lab/emulation/packet.h"
#include "lab/emulation/queue_reporter.h"

namespace mpdgram::emulation {

/// Which thread runs each endpoint. Any assignment gives the same arrivals in the same order.
struct ShardAssignment {
  std::size_t shard_count = 1;
  std::vector<std::uint16_t> robot_shards;    ///< Indexed by robot.
  std::vector<std::uint16_t> gateway_shards;  ///< Indexed by gateway.
};

/// One thread's access to a VirtualNetwork.
class NetworkShard {
 public:
  virtual ~NetworkShard() = default;

  /// Sends a copy of `bytes` from an endpoint of this shard. `now` must be in the current window
  /// and must not decrease for one endpoint.
  virtual void send(TimePoint now, const Flow& flow, std::span<const std::byte> bytes) = 0;
  /// Returns the reporter of a link whose robot belongs to this shard, or null if it has none.
  [[nodiscard]] virtual QueueReporter* find_queue_reporter(const Flow& flow) = 0;
  /// Discards the NAT mappings of `robot`, an endpoint of this shard, as new sockets do.
  virtual void reset_mappings(std::uint32_t robot) = 0;
  /// Gives `path` of `robot` a new source port. Packets to the previous one still arrive.
  virtual void change_source_port(TimePoint now, std::uint32_t robot, std::uint8_t path) = 0;

  /// Returns the time of the next known arrival at this shard, or kNever. All arrivals of a window
  /// are known when it starts, so send does not change the result. A NAT may yet drop the packet.
  [[nodiscard]] virtual TimePoint get_next_arrival_time() = 0;
  /// Returns the next packet with an arrival `time` of at most `now`, or null. The packet is valid
  /// until the next call of poll_arrival or finish_window, and the caller may overwrite its bytes.
  [[nodiscard]] virtual Packet* poll_arrival(TimePoint now) = 0;
  /// Like poll_arrival, but for any arrival `time`, and also if a NAT would then drop the packet.
  [[nodiscard]] virtual Packet* poll_packet_in_flight() = 0;

  /// Ends the window before `window_end`, and moves its packets through the links. Blocks until
  /// every shard has called it with the same value.
  virtual void finish_window(TimePoint window_end) = 0;
};

/// The link model in virtual time, which starts at TimePoint{}.
///
/// Time advances in windows that are no longer than the smallest one-way delay. No packet arrives
/// in the window in which it was sent, so the endpoints are independent within a window:
///
///     on each shard's thread, for each window:
///       poll_arrival, run the endpoints and send, at times before window_end
///       finish_window(window_end)
class VirtualNetwork {
 public:
  virtual ~VirtualNetwork() = default;

  /// Returns the longest allowed window. It is at least kMinDelay.
  [[nodiscard]] virtual Duration get_max_window() const = 0;
  [[nodiscard]] virtual NetworkShard& get_shard(std::size_t index) = 0;

  /// Sets the origin of schedules and statistics, which must not precede any packet sent so far.
  /// Call it once. Neither this nor get_statistics may run concurrently with a call on a shard.
  virtual void start_traffic(TimePoint start_time) = 0;
  [[nodiscard]] virtual NetworkStatistics get_statistics() = 0;
};

[[nodiscard]] std::unique_ptr<VirtualNetwork> make_virtual_network(NetworkConfig config,
                                                                   ShardAssignment assignment);

}  // namespace mpdgram::emulation
