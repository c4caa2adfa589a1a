#pragma once

#include <array>
#include <atomic>

#include "base/disposition.h"
#include "core/connection/transfer.h"
#include "core/wire/control_options.h"

namespace mpdgram::endpoint {

/// For each bit of a ServiceSet, how many of a gateway's robots use that service, and for how many
/// of those it clearly works or fails. All workers share it.
struct ServiceCounts {
  using Counts = std::array<std::atomic<int>, 32>;
  Counts used{};
  Counts working{};
  Counts failing{};
  /// For the uplink and the downlink, the sum of the robots' loss in thousandths.
  Counts loss_permille{};
};

/// Measures which services of a gateway work for one robot, and keeps that robot's contribution to
/// the ServiceCounts up to date.
class ServiceMeter {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds{500};
  /// A channel without datagrams keeps its standing for between one and two times this long.
  static constexpr Duration kChannelTimeout = std::chrono::seconds{5};

  /// What the meter does not see by itself.
  struct Conditions {
    bool is_log_failing = false;
    /// If true, the receiver may be an operator, so a delivery says nothing about applications.
    bool is_driven = false;
    wire::ServiceSet failing_services = 0;      ///< Of the gateway.
    wire::ServiceSet unreachable_services = 0;  ///< See ChannelReadiness.
  };

  /// Counts a datagram that has left the receive buffer in time.
  void count_arrival() { ++arrival_count_; }
  void record_disposition(ChannelId channel, Disposition disposition);

  [[nodiscard]] bool is_update_due(TimePoint now) const { return now >= update_time_; }
  /// Ends the current interval. `counts` must stay valid until withdraw.
  void update_counts(TimePoint now, const connection::Transfer& transfer, Conditions conditions,
                     ServiceCounts& counts);
  /// Removes the robot from the counts.
  void withdraw() { publish_standing({}); }

  struct Standing {
    wire::ServiceSet used = 0;
    wire::ServiceSet working = 0;
    wire::ServiceSet failing = 0;
    int uplink_loss_permille = 0;
    int downlink_loss_permille = 0;
  };
  [[nodiscard]] const Standing& get_standing() const { return standing_; }
  /// Returns true if one of the robot's channels is delivered, or its takeover's messages are.
  [[nodiscard]] bool has_working_channel(TimePoint now) const {
    return (standing_.working & wire::kChannelServices) != 0 || now < control_expiry_time_;
  }

  /// What the gateway has last told the robot.
  wire::ServiceNotice notice;

 private:
  /// The recent share of lost datagrams in one direction.
  class LossAverage {
   public:
    /// Takes the totals since the connection began.
    void add_interval(std::uint64_t total_count, std::uint64_t total_lost_count);
    /// Returns the robot's contribution to ServiceCounts::loss_permille.
    [[nodiscard]] int set_standing(wire::ServiceSet service, Conditions conditions,
                                   const ServiceCounts& counts, Standing& standing) const;

   private:
    std::uint64_t total_count_ = 0;
    std::uint64_t total_lost_count_ = 0;
    double recent_count_ = 0;
    double recent_lost_count_ = 0;
    double fast_count_ = 0;  ///< These two have a shorter memory.
    double fast_lost_count_ = 0;
  };

  void update_channels(TimePoint now, wire::ServiceSet unreachable);
  void publish_standing(const Standing& standing);

  TimePoint update_time_ = TimePoint::min();
  std::uint64_t arrival_count_ = 0;
  /// The channels of the current interval, by the fate of their datagrams.
  wire::ServiceSet seen_ = 0;
  wire::ServiceSet delivered_ = 0;
  wire::ServiceSet forwarded_ = 0;
  wire::ServiceSet missed_ = 0;
  /// A channel that is not in `recent_` at `expiry_time_` is no longer in use.
  wire::ServiceSet recent_ = 0;
  TimePoint expiry_time_ = TimePoint::min();
  TimePoint control_expiry_time_ = TimePoint::min();  ///< Likewise for kReservedChannel.
  LossAverage uplink_;
  LossAverage downlink_;
  Standing standing_;
  Standing published_;
  ServiceCounts* counts_ = nullptr;
};

}  // namespace mpdgram::endpoint
