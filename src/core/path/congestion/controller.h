#pragma once

#include <memory>

#include "core/path/estimation/flight.h"
#include "mpdgram/policy.h"

namespace mpdgram::congestion {

/// The IP size of a typical Data packet, the unit of window constants.
inline constexpr double kSegmentSize = 1300;

/// What one feedback packet has newly shown about a subflow.
struct Feedback {
  TimePoint now;
  /// The latest acknowledged packet, which may be a probe. Unset if no later one than before.
  estimation::SentPacket latest_packet{.send_time = kDistantPast};
  std::size_t acknowledged_bytes = 0;
  std::size_t acknowledged_count = 0;  ///< Data packets only, as is `lost_count`.
  std::size_t lost_count = 0;
  TimePoint latest_loss_send_time = kDistantPast;
  /// The relative one-way delay, and the part of it above the base delay.
  Duration delay{};
  Duration queue_delay{};
  /// The mean deviation of the delay, in the sending direction and in the other one.
  Duration jitter{};
  Duration reverse_jitter{};
  /// Whether there is a queue that the subflow's own traffic does not explain.
  bool has_foreign_queue = false;
  /// The time from sending to acknowledgement with an empty forward queue.
  Duration base_rtt{};
  /// The connection's weight, and this subflow's share of the connection's traffic.
  double weight = 1;
  double traffic_share = 1;
};

/// The congestion controller of one subflow's sending direction.
class Controller {
 public:
  virtual ~Controller() = default;

  /// `flight` already holds the Data packet of `size` bytes.
  virtual void handle_data_sent(TimePoint now, std::size_t size,
                                const estimation::Flight& flight) = 0;
  virtual void handle_feedback(const Feedback& feedback) = 0;
  /// Reports that the windows of all usable subflows together had no room for a batch.
  virtual void handle_refusal(TimePoint /*now*/) {}
  /// Reports the gateway's estimate that only `fitting_share` of the current rate fits.
  virtual void handle_surge(TimePoint /*now*/, double /*fitting_share*/) {}

  /// Returns how many more bytes of `priority` the sender may accept for this subflow.
  [[nodiscard]] virtual double get_admissible_bytes(TimePoint now, const estimation::Flight& flight,
                                                    Priority priority) const = 0;
  /// Returns false if accepted datagrams must wait in the send queue for now.
  [[nodiscard]] virtual bool may_transmit(TimePoint now,
                                          const estimation::Flight& flight) const = 0;
  [[nodiscard]] virtual double get_window_bytes() const = 0;
  /// Returns the bytes per second that the controller allows when feedback takes `rtt`.
  [[nodiscard]] virtual double get_allowed_rate(Duration rtt) const {
    return get_window_bytes() / to_seconds(rtt);
  }
};

[[nodiscard]] std::unique_ptr<Controller> make_controller(CongestionKind kind);

}  // namespace mpdgram::congestion
