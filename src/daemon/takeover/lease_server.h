#pragma once

#include "daemon/channels/port_set.h"
#include "daemon/config/config.h"
#include "daemon/takeover/drop_counters.h"
#include "daemon/takeover/lease.h"
#include "daemon/takeover/lease_view.h"

namespace mpdgram::daemon {

/// A robot's side of a takeover. It stands between the endpoint and the applications: it answers
/// operators, passes on only the commands that the lease permits, and reports the robot's own
/// drops.
class LeaseServer {
 public:
  LeaseServer(const RobotServiceConfig& config, const RobotIdentity& identity,
              api::InternalRobot& robot, PortSet& ports);

  void handle_delivery(const Delivery& delivery);
  void handle_event(const Event& event);
  void handle_tick(TimePoint now) { apply_lease_change(now); }

  [[nodiscard]] SendResult send_batch(Batch batch, const SendOptions& options);
  /// Returns the rate of the slower leg while the lease is held.
  [[nodiscard]] SendRate get_send_rate() const;
  [[nodiscard]] std::string_view get_holder_name(TimePoint now) const {
    return lease_.get_status(now).operator_name;
  }
  [[nodiscard]] TakeoverDiagnosis get_diagnosis(TimePoint now) const {
    return health_.get_diagnosis(now);
  }

 private:
  void handle_request(TimePoint now, TimePoint send_time, const LeaseRequest& request);
  void write_command(bool is_permitted, const Delivery& delivery, std::string_view sender_name);
  void apply_lease_change(TimePoint now);
  void count_refusal(RefusalReason reason, std::uint64_t count);
  [[nodiscard]] std::uint64_t take_unconsumed_count();
  void send_status(TimePoint now);
  bool send_message(const ControlMessage& message);

  const RobotServiceConfig& config_;
  api::InternalRobot& robot_;
  PortSet& ports_;
  Lease lease_;
  LeaseView view_;
  HealthReporter health_{"robot"};
  std::optional<SendRate> operator_rate_;
  DropCounters drops_;
  std::uint64_t unconsumed_count_ = 0;
  Epoch epoch_ = 0;  ///< Of the latest connection.
  /// Until then, statuses report that another robot has displaced this one.
  TimePoint displacement_expiry_ = TimePoint::min();
};

}  // namespace mpdgram::daemon
