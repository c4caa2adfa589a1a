#pragma once

#include <array>
#include <atomic>

#include "base/channel_set.h"
#include "base/disposition.h"
#include "core/wire/control_options.h"
#include "mpdgram/clock.h"

namespace mpdgram::endpoint {

/// For each bit of a ServiceSet, how many of a gateway's robots use that service, and for how many
/// of those it clearly works or fails. All workers share it.
struct ServiceCounts {
  using Counts = std::array<std::atomic<int>, 32>;
  Counts used{};
  Counts working{};
  Counts failing{};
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
    wire::ServiceSet unreachable_services = 0;  ///< See ChannelReadiness.
  };

  void record_disposition(ChannelId channel, Disposition disposition);

  [[nodiscard]] bool is_update_due(TimePoint now) const { return now >= update_time_; }
  /// Ends the current interval. `counts` must stay valid until withdraw.
  void update_counts(TimePoint now, Conditions conditions, ServiceCounts& counts);
  /// Removes the robot from the counts.
  void withdraw() { publish_standing({}); }

  struct Standing {
    wire::ServiceSet used = 0;
    wire::ServiceSet working = 0;
    wire::ServiceSet failing = 0;
  };
  [[nodiscard]] const Standing& get_standing() const { return standing_; }
  /// Returns true if one of the robot's channels is delivered, or its takeover's messages are.
  [[nodiscard]] bool has_working_channel(TimePoint now) const {
    return (standing_.working & wire::kChannelServices) != 0 || now < control_expiry_time_;
  }

  /// What the gateway has last told the robot.
  wire::ServiceNotice notice;

 private:
  void update_channels(TimePoint now, wire::ServiceSet unreachable);
  void publish_standing(const Standing& standing);

  TimePoint update_time_ = TimePoint::min();
  /// The channels of the current interval, by the fate of their datagrams.
  wire::ServiceSet seen_ = 0;
  wire::ServiceSet delivered_ = 0;
  wire::ServiceSet forwarded_ = 0;
  wire::ServiceSet missed_ = 0;
  /// A channel that is not in `recent_` at `expiry_time_` is no longer in use.
  wire::ServiceSet recent_ = 0;
  TimePoint expiry_time_ = TimePoint::min();
  TimePoint control_expiry_time_ = TimePoint::min();  ///< Likewise for kReservedChannel.
  Standing standing_;
  Standing published_;
  ServiceCounts* counts_ = nullptr;
};

}  // namespace mpdgram::endpoint
