#pragma once

#include <cstdint>
#include <mutex>
#include <optional>
#include <vector>

#include "base/ring_queue.h"
#include "lab/emulation/fifo_queue.h"
#include "lab/emulation/packet.h"
#include "lab/emulation/random_stream.h"

namespace mpdgram::emulation {

/// One direction of one instance of a shared queue. Thread-safe.
///
/// The uplink also carries background traffic, which is simulated packet by packet up to the time
/// of each call: Poisson cross traffic, and bulk flows with Reno's congestion control.
class Bottleneck {
 public:
  /// `config` and `period` must outlive this object. Rates, queue capacity and flow counts are
  /// multiplied by `share`. Background traffic starts at `origin`.
  Bottleneck(const BottleneckConfig& config, Direction direction, double share,
             const TrafficPeriod& period, TimePoint origin, RandomStream random);

  /// Advances `packet.time` to its departure and returns how long it waited in the queue, or
  /// returns nothing if the queue is full. A packet never enters before the previous one.
  [[nodiscard]] std::optional<Duration> admit_packet(Packet& packet);

  /// Simulates the background traffic until `now`.
  void advance_time(TimePoint now);
  /// Adds the capacity and the carried bytes of the measured period until `now` to `usage`.
  void add_utilization(TimePoint now, BottleneckUsage& usage);

 private:
  struct BulkFlow {
    double window = 10;  ///< In packets.
    double slow_start_threshold = kUnlimitedRate;
    std::uint32_t packets_in_flight = 0;
    /// Losses of packets sent before this time belong to a congestion event already handled.
    TimePoint recovery_start = TimePoint::min();
  };
  /// The moment at which a bulk flow learns the status of one packet.
  struct BulkFeedback {
    TimePoint time;
    TimePoint send_time;
    std::uint32_t flow_index = 0;
    bool is_loss = false;
  };

  [[nodiscard]] Segment<double> get_rate(TimePoint time) const;
  std::optional<TimePoint> enqueue_packet(TimePoint now, std::size_t size);
  void run_background_traffic(TimePoint now);
  void send_cross_traffic();
  void update_bulk_flow_count();
  void handle_bulk_feedback(const BulkFeedback& feedback);
  void fill_bulk_window(TimePoint now, std::uint32_t flow_index);

  const BottleneckConfig& config_;
  Direction direction_;
  double share_;
  const TrafficPeriod& period_;

  std::mutex mutex_;
  FifoQueue queue_;
  TimePoint current_time_;
  double carried_bytes_ = 0;

  RandomStream random_;
  TimePoint cross_traffic_time_;
  bool is_cross_packet_due_ = false;  ///< If false, the rate changes at `cross_traffic_time_`.

  TimePoint bulk_update_time_;
  std::uint32_t active_bulk_flow_count_ = 0;
  std::vector<BulkFlow> bulk_flows_;
  RingQueue<BulkFeedback> bulk_feedback_;
};

}  // namespace mpdgram::emulation
