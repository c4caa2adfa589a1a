#pragma once

// One endpoint's core, driven in the order of SocketDriver, but without system calls.

#include <algorithm>
#include <functional>
#include <vector>

#include "core/endpoint/tick_policy.h"
#include "core/gateway/gateway_core.h"
#include "core/robot/robot_core.h"

namespace mpdgram::protocol_cost {

inline constexpr std::uint32_t kPathCount = 2;
inline constexpr TimePoint kStartTime{std::chrono::seconds{1000}};
inline constexpr SocketAddress kGatewayAddress{{192, 0, 2, 1}, 7000, AddressFamily::ipv4};

/// The inputs of one wake-up.
struct Pass {
  TimePoint now;
  std::size_t offer_count = 0;
  std::vector<ReceivedPacket> packets;
};

struct Counts {
  std::uint64_t datagram_count = 0;  ///< Those that a robot has admitted, or a gateway delivered.
  std::uint64_t received_packet_count = 0;
  std::uint64_t sent_packet_count = 0;
  std::uint64_t pass_count = 0;
};

class Host {
 public:
  using Output = std::function<void(const Route& route, std::span<const std::byte> bytes)>;

  /// Makes the gateway if `index` is `robot_count`, and otherwise that robot.
  Host(std::uint32_t index, std::uint32_t robot_count, std::size_t payload_size, Output output)
      : random_(index), output_(std::move(output)), payload_(payload_size) {
    const PrivateKey gateway_key = make_key(robot_count);
    if (index == robot_count) {
      gateway::GatewayCoreConfig config{.private_keys = {gateway_key},
                                        .max_connections = robot_count};
      for (std::uint32_t robot = 0; robot < robot_count; ++robot) {
        config.robots.push_back({std::to_string(robot), derive_public_key(make_key(robot))});
      }
      core_ = gateway::make_gateway_core(kStartTime, config, random_).value();
      return;
    }
    const robot::RobotCoreConfig config{.private_key = make_key(index),
                                        .gateways = {{"gateway", derive_public_key(gateway_key)}}};
    auto robot = robot::make_robot_core(kStartTime, config, random_).value();
    robot_ = robot.get();
    core_ = std::move(robot);
  }

  /// A robot starts to connect at its first pass.
  void run_pass(const Pass& pass) {
    const TimePoint now = pass.now;
    for (std::uint32_t path = 0; robot_ != nullptr && counts_.pass_count == 0 && path < kPathCount;
         ++path) {
      robot_->set_path(now, PathId{path},
                       {.name = std::to_string(path), .gateway_addresses = {{kGatewayAddress}}});
    }
    ++counts_.pass_count;
    if (pass.offer_count == 0 || !pass.packets.empty()) {
      process_inputs(now, pass.packets);
    }
    for (std::size_t index = 0; index < pass.offer_count; ++index) {
      const Payload payload{payload_};
      counts_.datagram_count += robot_->send_batch(now, {&payload, 1}, {}) ? 1 : 0;
      flush_outputs(now);
    }
  }

  /// Returns the time of the next pass, if the next packet arrives at `arrival_time`.
  [[nodiscard]] TimePoint get_wake_time(TimePoint arrival_time) const {
    // The shortest tick keeps the counts comparable between releases with different policies.
    return ticks_.is_ticking() ? read_time_ + endpoint::TickPolicy::kTickInterval
                               : std::min(core_->get_next_timeout(), arrival_time);
  }
  [[nodiscard]] const Counts& get_counts() const { return counts_; }

 private:
  static constexpr std::size_t kPrefetchDistance = 2;

  static PrivateKey make_key(std::uint32_t index) {
    PrivateKey key;
    SeededRandomSource{~index}.fill_bytes(std::as_writable_bytes(std::span{key.bytes}));
    return key;
  }

  void process_inputs(TimePoint now, std::span<const ReceivedPacket> packets) {
    for (std::size_t index = 0; index < packets.size() + kPrefetchDistance; ++index) {
      if (index < packets.size()) {
        core_->prefetch_state(packets[index]);
      }
      if (index >= kPrefetchDistance &&
          core_->admit_packet(now, packets[index - kPrefetchDistance])) {
        core_->handle_packet(now, packets[index - kPrefetchDistance]);
      }
    }
    counts_.received_packet_count += packets.size();
    ticks_.handle_read(now, packets.size());
    read_time_ = now;
    core_->get_load_monitor().finish_read(now, now, false, [] { return endpoint::HostCounters{}; });
    for (const std::uint64_t batch_id : std::exchange(submitted_batch_ids_, {})) {
      core_->handle_log_commit(now, batch_id, true);
    }
    if (core_->get_next_timeout() <= now) {
      core_->handle_timeout(now);
    }
    flush_outputs(now);
    if (core_->has_application_output()) {
      while (core_->receive(now)) {
        ++counts_.datagram_count;
      }
      while (core_->poll_event()) {
      }
      flush_outputs(now);
    }
  }

  void flush_outputs(TimePoint now) {
    while (const auto transmit = core_->poll_transmit(now, buffer_)) {
      ++counts_.sent_packet_count;
      output_(transmit->route, std::span{buffer_}.first(transmit->size));
    }
    while (core_->poll_log_batch(now, log_batch_)) {
      submitted_batch_ids_.push_back(log_batch_.batch_id);
    }
  }

  SeededRandomSource random_;
  Output output_;
  std::unique_ptr<endpoint::EndpointCore> core_;
  robot::RobotCore* robot_ = nullptr;
  Counts counts_;
  endpoint::TickPolicy ticks_{kStartTime};
  TimePoint read_time_;
  LogBatch log_batch_;
  std::vector<std::uint64_t> submitted_batch_ids_;
  std::vector<std::byte> payload_;
  std::array<std::byte, kMaxPacketSize> buffer_{};
};

}  // namespace mpdgram::protocol_cost
