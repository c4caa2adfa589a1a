#pragma once

#include "core/endpoint/session_table.h"
#include "core/gateway/load/cpu_share.h"
#include "core/gateway/load/demand_histogram.h"
#include "core/gateway/load/handshake_budget.h"
#include "core/gateway/load/receive_budget.h"
#include "core/gateway/load/request_pacer.h"

namespace mpdgram::load {

/// Divides the CPU time of one gateway worker between its peers and its handshakes, and decides
/// whether it should gain or lose robots (journal/gateway-overload.md).
///
/// Dropping a packet costs much of what processing it does, and its priority is unknown. So an
/// overloaded worker tells each peer a limit, and the peer refuses its least important datagrams.
class LoadController {
 public:
  /// `monitor` and `sessions` must outlive the controller.
  LoadController(endpoint::LoadMonitor& monitor, endpoint::SessionTable& sessions,
                 RandomSource& random)
      : monitor_(monitor), sessions_(sessions), handshake_budget_(random) {}

  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(monitor_.get_sample_time(), sweep_ ? sweep_->start_time : kNever);
  }

  /// Returns true if the worker can take more robots, after its load has grown by `growth_factor`.
  [[nodiscard]] bool has_spare_capacity(double growth_factor) const;
  /// Returns true while the worker itself causes losses or refusals.
  [[nodiscard]] bool is_overloaded() const { return has_drops_ || throttled_count_ > 0; }
  /// Returns true while robots should move to gateways that have spare capacity.
  [[nodiscard]] bool should_shed_load() const { return should_shed_load_; }
  /// Returns the number of peers that would send more without their limit.
  [[nodiscard]] std::size_t get_throttled_count() const { return throttled_count_; }

  [[nodiscard]] HandshakeBudget& get_handshake_budget() { return handshake_budget_; }
  [[nodiscard]] RequestPacer& get_request_pacer() { return request_pacer_; }
  void record_handshake(TimePoint now) {
    if (!handshake_limiter_.take_token(now, kMaxCalmHandshakeRate)) {
      monitor_.handle_handshake_burst();
    }
  }
  /// Call it for every packet, so that handshakes yield to the sessions of a saturated worker.
  void sample_socket_delay(TimePoint now, TimePoint arrival_time) {
    if (now - arrival_time >
        (handshake_budget_.is_overloaded(now) ? kMaxFloodDelay : kMaxBurstDelay)) {
      request_pacer_.handle_lag(now);
      if (request_pacer_.get_queue_size() >= kMinSurgeRequestCount) {
        monitor_.handle_surge(now);
      }
    }
  }
  /// Returns true if the worker has no time even to demand a cookie for a new Request.
  [[nodiscard]] bool should_drop_request(TimePoint now) const {
    return request_pacer_.is_lagging(now) && handshake_budget_.is_overloaded(now);
  }

 private:
  /// Handshakes slow down while packets wait longer than this: during a flood of Requests, and
  /// during a burst such as that of a failover.
  static constexpr Duration kMaxFloodDelay = std::chrono::milliseconds{5};
  static constexpr Duration kMaxBurstDelay = std::chrono::milliseconds{12};
  static constexpr std::size_t kMinSurgeRequestCount = 16;
  /// RequestPacer protects only the connections of its own worker. More handshakes than this would
  /// delay those of the other workers of its thread.
  static constexpr RateLimit kMaxCalmHandshakeRate{.events_per_second = 50, .burst_size = 2};

  /// A measurement of every peer's rate, which follows a sample.
  struct Sweep {
    TimePoint start_time;
    Duration interval{};  ///< Since the start of the previous one.
    bool needs_demands = false;
    endpoint::SessionTable::Cursor cursor = 0;
    double total_rate = 0;
    bool has_urgent_peer = false;
  };

  [[nodiscard]] bool is_limiting() const {
    return std::min(shares_.driven, shares_.ordinary) != kUnlimitedShare;
  }
  /// Updates the smoothed rates of the next peers. Returns true if that completes the sweep.
  bool measure_rates();
  [[nodiscard]] bool has_long_queue(TimePoint now) const;
  /// Returns the factor by which a share may grow in the current sweep.
  [[nodiscard]] double compute_max_growth() const;
  void update_shares(TimePoint now);
  /// `demands` are those of all priorities, and already multiplied by `demand_scale`.
  [[nodiscard]] double compute_high_priority_share(TimePoint now, std::span<RobotLoad> demands,
                                                   double demand_scale, double growth);
  void apply_limit(endpoint::Session& session, endpoint::PeerLoad& load) const;
  void update_placement(TimePoint now);

  endpoint::LoadMonitor& monitor_;
  endpoint::SessionTable& sessions_;
  HandshakeBudget handshake_budget_;
  RequestPacer request_pacer_;
  RateLimiter handshake_limiter_;

  endpoint::LoadSample sample_;  ///< The latest one.
  double sample_rate_ = 0;       ///< The datagrams per second during `sample_`.
  Duration unswept_time_{};
  std::optional<Sweep> sweep_;
  ReceiveBudget budget_;
  Shares shares_;
  bool may_throttle_ = false;  ///< If false, the shares only thin the feedback.
  TimePoint drop_end_time_ = TimePoint::min();
  bool has_drops_ = false;  ///< See wire::ReceiveLimit. True until `drop_end_time_`.
  DemandHistogram demands_;
  DemandHistogram high_priority_demands_;
  /// Since when high priority alone has kept the queue long, or kNever.
  TimePoint high_priority_excess_start_ = kNever;
  std::size_t session_count_ = 0;  ///< At the latest sample.
  TimePoint settling_end_time_ = TimePoint::min();
  std::size_t sender_count_ = 0;
  std::size_t throttled_count_ = 0;
  TimePoint release_time_ = TimePoint::min();  ///< The limits do not end before this.
  double smoothed_rate_ = 0;
  double utilization_ = 0;

  TimePoint overload_start_ = kNever;
  double overload_capacity_ = 0;  ///< The capacity during the latest persistent overload.
  CpuShare cpu_share_;
  bool should_shed_load_ = false;
};

}  // namespace mpdgram::load
