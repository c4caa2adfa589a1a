#pragma once

#include <memory>

#include "base/mechanisms.h"
#include "core/path/estimation/sent_packets.h"
#include "mpdgram/policy.h"

namespace mpdgram::congestion {

/// The IP size of a typical Data packet.
inline constexpr double kSegmentSize = 1300;

/// The state of a subflow when feedback arrives.
struct PathConditions {
  TimePoint now;
  Duration rtt{};
  /// The mean deviation of the forward delay.
  Duration jitter{};
  /// The connection's recent rate of Data packets in bytes per second, and this subflow's share.
  double send_rate = 0;
  double traffic_share = 1;
  double weight = 1;
  /// This subflow, and the other working ones that have a rate limit. They share the weight.
  int limited_path_count = 1;
};

/// The congestion controller of one subflow's sending direction. Its inputs are per packet.
class Controller {
 public:
  virtual ~Controller() = default;

  /// `packets` already holds the Data packet of `size` bytes.
  virtual void handle_data_sent(TimePoint now, std::size_t size, Priority priority,
                                const estimation::SentPackets& packets) = 0;
  /// Takes the relative `delay` of a packet that did not wait for the subflow's own link.
  virtual void handle_delay(const PathConditions& /*path*/, TimePoint /*send_time*/,
                            Duration /*delay*/) {}
  /// Takes the gateway's estimate that only `rate_factor` of the load fits a shared queue.
  virtual void handle_surge(const PathConditions& /*path*/, double /*rate_factor*/) {}
  /// Takes the peer's finding that the subflow shares a queue with an overloaded one.
  virtual void handle_shared_overload(const PathConditions& /*path*/) {}
  /// Takes a Data packet that is acknowledged or lost.
  virtual void handle_resolution(const PathConditions& path,
                                 const estimation::SentPacket& packet) = 0;

  /// Returns true during overload that is certain enough to tell other senders.
  [[nodiscard]] virtual bool is_overloaded(TimePoint /*now*/) const { return false; }
  /// Returns when a batch of `priority` may start, which may be in the past.
  [[nodiscard]] virtual TimePoint get_transmit_time(Priority /*priority*/) const {
    return kDistantPast;
  }
  /// Returns false if no packet may be sent until feedback arrives, not even within a batch.
  [[nodiscard]] virtual bool has_window(TimePoint /*now*/,
                                        const estimation::SentPackets& /*packets*/) const {
    return true;
  }
  /// Returns how many bytes may wait in the send queue ahead of a new batch of `priority`.
  [[nodiscard]] virtual double get_admissible_bytes(
      TimePoint now, Priority priority, const estimation::SentPackets& packets) const = 0;
  /// Returns the allowed bytes per second, which may be infinite.
  [[nodiscard]] virtual double get_rate_limit(TimePoint now, Duration rtt) const = 0;
};

/// `phase`, from 0 to 1, must differ between senders.
[[nodiscard]] std::unique_ptr<Controller> make_controller(CongestionKind kind, double phase,
                                                          Mechanisms mechanisms);

}  // namespace mpdgram::congestion
