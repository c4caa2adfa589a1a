#pragma once

#include <map>
#include <set>

#include "base/channel_set.h"
#include "base/log_record.h"
#include "base/rate_limiter.h"
#include "console/session/authorization.h"
#include "console/session/command_ledger.h"
#include "console/session/video_channel.h"
#include "core/gateway/grant_deadline.h"

namespace mpdgram::console {

/// The operator of one page, and the console around it.
class PageHost {
 public:
  virtual ~PageHost() = default;

  [[nodiscard]] virtual TimePoint get_time() const = 0;
  [[nodiscard]] virtual GrantTime get_wall_time() const = 0;
  [[nodiscard]] virtual const AccessRules& get_rules() const = 0;
  /// See daemon::DaemonControl.
  [[nodiscard]] virtual Result<void> change_access(ipc::AccessAction action,
                                                   std::string_view robot_name) = 0;
  [[nodiscard]] virtual SendResult send_datagram(PeerId robot, Payload payload,
                                                 const SendOptions& options) = 0;
  /// Bounds the rate that the driven robot publishes. 0 ends the limit.
  virtual void limit_rate(std::uint64_t bits_per_second) = 0;
  /// Replaces the grant that the page's operator presents to gateways.
  virtual void renew_credential(const grant::Credential& credential) = 0;
  /// Writes to the log of the page's operator.
  virtual void record_event(const EventRecord& record) = 0;
};

/// Makes an authorized page the application of an operator. It does no I/O.
class PageSession {
 public:
  /// Like the default lease of a native operator.
  static constexpr Duration kLeaseSilenceTimeout = 3s;
  static constexpr Duration kCloseSilenceTimeout = 15s;
  /// An older request to drive a robot is refused.
  static constexpr Duration kMaxAcquisitionAge = 3s;
  static constexpr std::size_t kMaxSubscriptionCount = 256;
  /// Of the names that one connection uses.
  static constexpr std::size_t kMaxRobotCount = 10'000;
  /// Of the records other than acknowledgements and their receipts. Each further KiB counts as one.
  static constexpr RateLimit kRecordLimit{.events_per_second = 1000, .burst_size = 4000};

  /// `host` and `counters` must outlive the session.
  PageSession(PageHost& host, daemon::ChannelCounters& counters, const PublicKey& operator_key,
              Authorization authorization);

  // From the page:
  void handle_message(Payload message);
  /// Returns the next message, or an empty one. Call it only while the socket is writable.
  [[nodiscard]] Bytes poll_message();

  // From the operator. These do not call the host's operator. See daemon::ApplicationPort.
  void write_delivery(const api::Delivery& delivery);
  void handle_event(const Event& event, std::string_view robot_name);
  [[nodiscard]] ChannelSet get_read_channels(PeerId robot) const;
  [[nodiscard]] std::uint64_t get_reader_version() const { return reader_version_; }
  /// Must follow each run of the other calls. It sends the keyframe requests.
  void flush();

  /// Must be called ten times per second.
  void handle_tick();
  /// Must be called at get_next_timeout.
  void handle_timeout();
  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }

  /// Ends the session, unless it has ended. The caller must then close the operator and the socket.
  void close(CloseNotice notice);
  [[nodiscard]] const std::optional<CloseNotice>& get_close_notice() const { return close_notice_; }
  [[nodiscard]] const Grant& get_grant() const { return authorization_.grant; }
  [[nodiscard]] const LastHop& get_hop() const { return output_.get_hop(); }

 private:
  struct Robot {
    RobotState state;
    std::optional<PeerId> peer;
    ChannelSet channels;
    std::map<ChannelId, VideoChannel> cameras;
    std::optional<GapNotice> gap;  ///< Not queued yet, so that later ones can extend it.
    std::string end_reason;        ///< Why the console has ended the latest access, if it has.
    bool has_new_state = false;    ///< The page has not got `state`.
    /// The page has requested an observation that the latest grant does not permit.
    bool is_observation_suspended = false;
  };

  void handle_record(const Proof& proof);
  void handle_record(const Acknowledgement& acknowledgement);
  void handle_record(const Receipts& receipts);
  void handle_record(const AccessRequest& request);
  void handle_record(const Subscription& subscription);
  void handle_record(const KeyframeRequest& request);
  void handle_record(const Command& command);
  /// Returns false, and closes the session, if the page has exceeded kRecordLimit.
  [[nodiscard]] bool charge_records(std::size_t count);

  /// Closes the session if the page has exceeded PageOutput::kMaxRecordBytes.
  void check_output_size();
  void update_grant_deadline();
  /// Ends the leases and observations that the grant does not permit.
  void end_forbidden_access();
  void resume_observations();
  void end_access(Robot& robot, ipc::AccessAction action, std::string reason);
  void push_outcome(const OutcomeNotice& notice);
  void record_unreported_commands();

  /// Returns null, and closes the session, if the page has exceeded kMaxRobotCount.
  [[nodiscard]] Robot* add_robot(std::string_view name);
  [[nodiscard]] bool yields_to_driven_robot(const Robot& robot) const;
  void write_datagram(Robot& robot, const api::Delivery& delivery);
  void add_gap(Robot& robot, Epoch epoch, const Gap& gap);
  void flush_gap(Robot& robot);
  void update_state(Robot& robot, const Event& event);
  void flush_robots();
  void follow_camera(Robot& robot, VideoChannel& camera);

  PageHost& host_;
  daemon::ChannelCounters& counters_;
  PublicKey operator_key_;
  Authorization authorization_;
  gateway::GrantDeadline grant_deadline_;
  std::map<std::string, Robot, std::less<>> robots_;
  std::map<PeerId, Robot*> robots_by_peer_;
  std::set<Robot*> changed_robots_;  ///< Those with a `gap` or a new state.
  std::set<Robot*> video_robots_;    ///< Those with `cameras`.
  Robot* driven_robot_ = nullptr;
  PageOutput output_;
  std::vector<std::pair<PeerId, VideoChannel::Request>> keyframe_requests_;
  std::size_t subscription_count_ = 0;
  std::uint64_t reader_version_ = 0;
  CommandLedger commands_;
  std::optional<std::uint64_t> logged_command_;  ///< Of the latest UnreportedCommands.
  std::uint64_t keyframe_request_count_ = 0;
  RateLimiter record_limiter_;
  TimePoint challenge_time_;  ///< When the next one is due.
  TimePoint timeout_ = kNever;
  std::optional<CloseNotice> close_notice_;
};

}  // namespace mpdgram::console
