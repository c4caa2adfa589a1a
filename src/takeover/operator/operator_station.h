#pragma once

#include "takeover/operator/grant_renewer.h"
#include "takeover/operator/robot_client.h"

namespace mpdgram::takeover {

/// One operator's side of all takeovers and observations, over one endpoint. It drives at most one
/// robot, and observes up to kMaxRobotCount. The caller gives each robot's name a PeerId.
class OperatorStation {
 public:
  /// A gateway answers the requests for this many.
  static constexpr std::size_t kMaxRobotCount = 1000;

  /// `endpoint` and `host` must outlive this object.
  OperatorStation(StationConfig config, api::InternalStation& endpoint, Host& host);

  /// Each passes the robot's AccessChange to the host, even if that is the same as before.
  /// This one also releases any other robot. `lease_id` must be random.
  void acquire_lease(PeerId robot, std::string_view name, LeaseId lease_id);
  [[nodiscard]] Result<void> set_observing(PeerId robot, std::string_view name, bool is_observing);
  /// Releases `robot`, or whichever one it drives.
  void release_lease(std::optional<PeerId> robot = std::nullopt);
  /// Replaces the credential with which the endpoint was opened. Until a gateway has answered that,
  /// it gets no request to acquire a lease, and no command for a robot that `may_drive_robot`
  /// denies.
  void renew_credential(Payload credential,
                        std::function<bool(std::string_view)> may_drive_robot = nullptr);

  void handle_delivery(const Delivery& delivery);
  void handle_event(const Event& event);
  /// Must be called every kTickInterval.
  void handle_tick(TimePoint now);
  /// Must be called at get_next_timeout, which any other call can make earlier.
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return context_.timeout; }
  /// `options` needs a token, which the outcomes return.
  [[nodiscard]] SendResult send_commands(PeerId robot, Batch batch, const SendOptions& options);
  /// Tells the gateways at once if an application reads a further channel.
  void announce_readers();
  /// Makes all later epochs greater than `epoch`.
  void skip_epochs(Epoch epoch) {
    context_.config.latest_epoch = std::max(context_.config.latest_epoch, epoch);
  }
  /// Bounds the rate that the driven robot publishes, from the next request on. 0 ends the limit.
  void limit_rate(std::uint64_t bits_per_second) { context_.max_bits_per_second = bits_per_second; }

  /// Returns the robots that it drives or observes, or whose takeovers have not ended entirely.
  [[nodiscard]] const std::map<PeerId, RobotClient>& get_robots() const { return robots_; }
  [[nodiscard]] const RobotClient* find_robot(PeerId robot) const {
    return robots_.contains(robot) ? &robots_.at(robot) : nullptr;
  }
  /// Returns the robot of the latest acquire_lease.
  [[nodiscard]] PeerId get_driven_robot() const { return driven_robot_; }

 private:
  [[nodiscard]] RobotClient& add_robot(PeerId robot, std::string_view name);
  [[nodiscard]] Link& get_link(PeerId gateway);
  void add_new_links();
  void handle_grant_answer(Link& link, const GrantAnswer& answer);

  StationContext context_;
  GrantRenewer renewer_{context_.endpoint, context_.links, context_.host};
  std::map<PeerId, RobotClient> robots_;
  std::map<std::string, RobotClient*, std::less<>> robots_by_name_;
  std::map<StreamId, RobotClient*> robots_by_stream_;
  PeerId driven_robot_{};
  std::uint64_t reader_version_ = 0;
};

}  // namespace mpdgram::takeover
