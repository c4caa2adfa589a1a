#pragma once

#include <cstdint>
#include <optional>

#include "core/path/estimation/sent_packets.h"

namespace mpdgram::congestion {

/// No working link loses more by itself.
inline constexpr double kSevereLossRatio = 0.45;

/// Detects loss that the senders cause, as in a shallow queue.
///
/// Without a queue, only an experiment tells that from the loss of a bad radio link. The packets
/// after a reduction show which loss remains, and that much is tolerated from then on. A buffer
/// that has been full since the subflow began hides its queue in the base delay, and drains only
/// when all of its senders have reduced. Where that is likely, the experiment is repeated.
class LossTrend {
 public:
  /// A fixed number of Data packets, starting at a loss or at an experiment.
  struct Round {
    double loss_ratio = 0;
    /// False for a burst or an outage, which no lower rate would have prevented or could now end.
    bool is_ongoing = false;
  };

  struct Conditions {
    bool is_limited = false;  ///< The subflow has a limit, or just had one.
    bool has_queue = false;   ///< A visible queue explains the losses.
    /// A buffer on any of the connection's paths has overflowed recently.
    bool follows_overflow = false;
  };

  enum class Classification : std::uint8_t {
    none,
    overload,
    hidden_queue,  ///< The loss has outlasted a reduction, but a full buffer is still likely.
    unresponsive,  ///< The loss has outlasted the reduction that it caused.
  };

  /// Takes packets in sending order, and returns the round that `packet` completes.
  [[nodiscard]] std::optional<Round> add_resolution(const estimation::SentPacket& packet);
  [[nodiscard]] Classification classify_round(const Round& round, const Conditions& conditions);
  /// Keeps only the knowledge that the buffer was not full from the start.
  void forget_losses();
  /// Returns true if small packets are lost less often than large ones, as at a full buffer.
  [[nodiscard]] bool is_loss_size_dependent() const {
    return small_packets_.ratio < large_packets_.ratio / 2;
  }
  /// Returns true if the losses fit a buffer that has been full since the first packet.
  [[nodiscard]] bool may_have_started_on_full_buffer() const;

 private:
  /// The mean loss ratio of the latest packets of one size class.
  struct LossMean {
    double ratio = 0;
    int packet_count = 0;
    void add_packet(bool is_lost);
  };

  std::uint64_t losses_ = 0;  ///< One bit per packet of the round. The lowest is the latest.
  int packet_count_ = 0;
  /// The large packets since the latest loss. It stops at kMinLosslessCount.
  int lossless_count_ = 0;
  LossMean small_packets_;
  LossMean large_packets_;
  /// The sum of the latest rounds' loss ratios above the threshold.
  double excess_ = 0;
  /// The loss ratio that caused the latest reduction, during the round after it.
  std::optional<double> experiment_ratio_;
  int repetition_count_ = 0;  ///< Of the experiment.
  double tolerated_ratio_ = 0;
};

}  // namespace mpdgram::congestion
