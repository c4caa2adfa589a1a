#pragma once

#include <cstdint>
#include <optional>

namespace mpdgram::congestion {

/// No working link loses more by itself.
inline constexpr double kSevereLossRatio = 0.45;

/// Detects loss that the senders cause, as in a shallow queue.
///
/// Without a queue, only an experiment tells that from the loss of a bad radio link. The packets
/// after a reduction show which loss remains, and that much is tolerated from then on.
class LossTrend {
 public:
  /// A fixed number of Data packets, starting at a loss or at an experiment.
  struct Round {
    double loss_ratio = 0;
    /// False for a burst or an outage, which no lower rate would have prevented or could now end.
    bool is_ongoing = false;
  };

  enum class Classification : std::uint8_t {
    none,
    overload,
    unresponsive,  ///< The loss has outlasted the reduction that it caused.
  };

  /// Takes Data packets in sending order, and returns the round that the packet completes.
  [[nodiscard]] std::optional<Round> add_resolution(bool is_lost);
  /// A path that `is_limited`, or just was, needs less loss for `overload`.
  [[nodiscard]] Classification classify_round(const Round& round, bool is_limited, bool has_queue);

 private:
  std::uint64_t losses_ = 0;  ///< One bit per packet of the round. The lowest is the latest.
  int packet_count_ = 0;
  /// The sum of the latest rounds' loss ratios above the threshold.
  double excess_ = 0;
  /// The loss ratio that caused the latest reduction, during the round after it.
  std::optional<double> experiment_ratio_;
  double tolerated_ratio_ = 0;
};

}  // namespace mpdgram::congestion
