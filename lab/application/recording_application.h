#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "lab/application/offer_schedule.h"
#include "lab/application/test_application.h"

namespace mpdgram::application {

/// The part of a TestApplication that robots, gateways and operators have in common.
class RecordingApplication : public TestApplication {
 public:
  RecordingApplication(const ApplicationContext& context, Endpoint& endpoint);

  void start_traffic(history::TrueTime start_time) final;
  void run_once() override;
  [[nodiscard]] history::TrueTime get_next_timeout() const override;
  [[nodiscard]] bool has_connection() const final { return connection_count_ > 0; }
  void handle_resume() final { resume_time_ = context_.clock.get_true_time(); }
  void finish_run() final;

 protected:
  [[nodiscard]] const ApplicationContext& get_context() const { return context_; }
  void record_now(std::uint32_t robot, const history::RecordDetail& detail);
  /// `call_time` is the start of the call that has returned `datagram`.
  void record_delivery(const Datagram& datagram, history::TrueTime call_time);
  void record_event(const Event& event);
  /// Runs the endpoint, and records its output.
  virtual void poll_endpoint();

 private:
  struct RobotState {
    std::uint32_t offered_count = 0;
    std::uint32_t connection_count = 0;
    double burst_credit = 0;  ///< The fraction of a datagram that shortened bursts have left.
  };

  [[nodiscard]] virtual SendResult send_batch(std::uint32_t robot, Batch batch,
                                              const SendOptions& options) = 0;
  /// Returns nothing unless this is a robot.
  [[nodiscard]] virtual std::optional<SendRate> get_send_rate() const { return std::nullopt; }
  /// Applies the scenario's settings for `scenario_time`. Returns the time of their next change.
  virtual Duration apply_settings(Duration /*scenario_time*/) { return Duration::max(); }

  [[nodiscard]] bool is_gateway() const {
    return context_.process.role == history::ProcessRole::gateway;
  }
  [[nodiscard]] virtual std::uint32_t get_robot(PeerId peer) const;
  [[nodiscard]] history::ConnectionKey get_connection(PeerId peer, Epoch epoch) const;

  void handle_connected(std::uint32_t robot);
  void handle_reset(std::uint32_t robot);
  void run_timers(history::TrueTime now);
  [[nodiscard]] std::uint32_t limit_burst(const ScheduledOffer& offer);
  void make_offer(ScheduledOffer offer);
  void sample_statistics();

  ApplicationContext context_;
  Endpoint& endpoint_;
  OfferSchedule schedule_;
  absl::flat_hash_map<std::uint32_t, RobotState> robots_;
  std::size_t connection_count_ = 0;
  std::optional<history::TrueTime> start_time_;
  history::TrueTime resume_time_ = history::TrueTime::min();
  Duration next_settings_time_{};  ///< From the start of traffic, like `next_sample_time_`.
  Duration next_sample_time_{};
  std::uint64_t recorded_expired_count_ = 0;
};

}  // namespace mpdgram::application
