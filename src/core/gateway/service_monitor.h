#pragma once

#include "core/endpoint/session.h"
#include "core/gateway/service_states.h"
#include "core/handshake/handshake_payloads.h"

namespace mpdgram::gateway {

/// Decides which of a gateway's services fail for most of its robots: an application or the log.
/// The workers of a gateway share one, and it takes no lock.
///
/// A failure alone moves no robot, because every gateway may have it.
/// The gateway tells its robots, they pass that on in migration offers, and another gateway accepts
/// only if the service works there (journal/faulty-gateways.md).
class ServiceMonitor {
 public:
  static constexpr Duration kReadinessInterval = std::chrono::milliseconds{250};

  /// Call it when the ServiceMeter of `session`, an active robot's, is due. It sends the robot a
  /// ServiceNotice if that has changed.
  void assess_session(TimePoint now, endpoint::Session& session, bool is_log_failing);
  /// While no robot uses a service, only `readiness` shows that it has begun or ceased to work.
  /// Call it every kReadinessInterval, on one worker.
  void set_readiness(TimePoint now, const ChannelReadiness& readiness);
  /// Returns true if this gateway would serve the robot no worse than the offering one does, and
  /// better if the cause is a fault. A failing gateway also takes an occasional robot,
  /// without which it could not notice its recovery.
  [[nodiscard]] bool admit_offer(TimePoint now, const handshake::MigrationOffer& offer);
  [[nodiscard]] ServiceStates get_states() const;

 private:
  /// Since when the counts of one service have been good or bad without interruption.
  struct Trend {
    TimePoint good_since = kNever;
    TimePoint bad_since = kNever;
    bool is_ready = false;
    TimePoint ready_since = kNever;  ///< kNever once that has been confirmed.
    /// Until then, a robot that sends rarely may count as working although the application is gone.
    TimePoint outdated_until = TimePoint::min();
  };

  [[nodiscard]] wire::ServiceSet get_trial_candidates() const {
    return first_readiness_time_.load() == kNever ? ~wire::ServiceSet{} : ready_.load();
  }
  void update_states(TimePoint now);
  void update_state(TimePoint now, std::size_t index);
  void apply_readiness(TimePoint now, std::size_t index);

  endpoint::ServiceCounts counts_;
  std::atomic<wire::ServiceSet> ready_ = 0;
  std::atomic<wire::ServiceSet> unreachable_ = 0;
  /// kNever in a gateway on the library, which does not call set_readiness.
  std::atomic<TimePoint> first_readiness_time_ = kNever;
  /// The channels that have ever been meant for an application that reads every robot.
  std::atomic<wire::ServiceSet> expected_ = 0;
  /// A service that no robot uses keeps its state until its readiness changes. A gateway starts
  /// by writing its log.
  std::atomic<wire::ServiceSet> working_ = wire::kLogService;
  std::atomic<wire::ServiceSet> failing_ = 0;
  /// The failing services, and those that have been bad for too short a time to tell.
  std::atomic<wire::ServiceSet> suspect_ = 0;
  /// The failing services that have failed for several robots.
  std::atomic<wire::ServiceSet> widespread_ = 0;
  /// When a robot may try each service again, and when the latest trial has timed out.
  std::array<std::atomic<TimePoint>, 32> trial_times_{};
  std::atomic<TimePoint> next_trial_time_ = TimePoint::min();
  /// The worker that changes this to kNever has `trends_` and the states to itself.
  std::atomic<TimePoint> update_time_ = TimePoint::min();
  std::array<Trend, 32> trends_;
};

}  // namespace mpdgram::gateway
