#include "console/session/page_session.h"

#include <fmt/format.h>

#include "base/command_range.h"
#include "base/error.h"
#include "daemon/ports/port_token.h"

namespace mpdgram::console {
namespace {

// The senders in a daemon::PortToken, which the log shows as clients.
constexpr std::uint64_t kCommandSender = 2;
constexpr std::uint64_t kKeyframeRequestSender = 3;

// What a record counts in PageSession::kRecordLimit.
constexpr std::size_t kBytesPerRecord = 1024;
constexpr std::size_t kProofCost = 100;
constexpr std::size_t kAccessRequestCost = 2;  ///< So that a burst can observe all listed robots.

/// Behind more than this, a robot's states and gaps are merged instead of queued.
constexpr std::size_t kMaxStateBacklogBytes = std::size_t{64} * 1024;

SendToken make_command_token(std::uint64_t number) {
  return daemon::encode_token({daemon::PortKind::client, kCommandSender, number});
}

}  // namespace

PageSession::PageSession(PageHost& host, daemon::ChannelCounters& counters,
                         const PublicKey& operator_key, Authorization authorization)
    : host_(host),
      counters_(counters),
      operator_key_(operator_key),
      authorization_(std::move(authorization)),
      output_(host.get_time(), counters),
      challenge_time_(host.get_time() + kChallengeInterval) {
  update_grant_deadline();
  output_.push_record(make_identity(host_.get_rules(), authorization_));
}

void PageSession::handle_message(Payload message) {
  if (close_notice_ || !charge_records(message.size() / kBytesPerRecord)) {
    return;
  }
  const auto records = decode_page_message(message);
  if (!records) {
    close({CloseCode::protocol_error, records.error().message});
    return;
  }
  for (std::size_t index = 0; index < records->size(); ++index) {
    const PageRecord& record = (*records)[index];
    // The console's own messages bound the number of these.
    const bool is_free = std::holds_alternative<Acknowledgement>(records->front()) && index <= 1 &&
                         (index == 0 || std::holds_alternative<Receipts>(record));
    if (close_notice_ || !charge_records(is_free ? 0 : 1)) {
      return;
    }
    std::visit([this](const auto& content) { handle_record(content); }, record);
    check_output_size();
  }
}

void PageSession::check_output_size() {
  if (output_.get_record_bytes() > PageOutput::kMaxRecordBytes) {
    close({CloseCode::limit_exceeded, fmt::format("the page has over {} MiB of unread answers",
                                                  PageOutput::kMaxRecordBytes >> 20U)});
  }
}

bool PageSession::charge_records(std::size_t count) {
  const TimePoint now = host_.get_time();
  if (count > 0 && !record_limiter_.has_token(now, kRecordLimit)) {
    close({CloseCode::limit_exceeded,
           fmt::format("the page has sent more than {} records or KiB per second",
                       kRecordLimit.events_per_second)});
    return false;
  }
  record_limiter_.charge_tokens(now, kRecordLimit, static_cast<int>(count));
  return true;
}

void PageSession::handle_record(const Proof& proof) {
  if (!charge_records(kProofCost)) {
    return;
  }
  auto renewal = verify_proof(host_.get_rules(), operator_key_, proof);
  if (renewal && renewal->grant.name != get_grant().name) {
    renewal = make_error("the new grant is for {}, and the connection for {}", renewal->grant.name,
                         get_grant().name);
  }
  if (!renewal) {
    output_.push_record(Reply{proof.request_id, renewal.error().message});
    return;
  }
  authorization_ = std::move(*renewal);
  update_grant_deadline();
  end_forbidden_access();  // First, because a gateway refuses a release under the new grant.
  host_.renew_credential(authorization_.credential);
  resume_observations();
  output_.push_record(make_identity(host_.get_rules(), authorization_));
}

void PageSession::update_grant_deadline() {
  grant_deadline_.update_time(host_.get_time(), *host_.get_rules().verifier, get_grant());
}

// A gateway does the same, but one that is unreachable learns of the renewal later.
void PageSession::end_forbidden_access() {
  using enum ipc::AccessAction;
  for (auto& [name, robot] : robots_) {
    const AccessChange& access = robot.state.access;
    for (const auto& [state, action, end_action] :
         {std::tuple{access.lease, acquire_lease, release_lease},
          std::tuple{access.observation, observe, unobserve}}) {
      if (state == AccessState::none) {
        continue;
      }
      if (const auto result = check_permission(get_grant(), {0, name, action}); !result) {
        robot.is_observation_suspended |= action == observe;
        end_access(robot, end_action, result.error().message);
      }
    }
  }
}

void PageSession::resume_observations() {
  using enum ipc::AccessAction;
  for (auto& [name, robot] : robots_) {
    if (robot.is_observation_suspended && check_permission(get_grant(), {0, name, observe})) {
      robot.is_observation_suspended = false;
      robot.end_reason.clear();
      if (const auto result = host_.change_access(observe, name); !result) {
        end_access(robot, unobserve, result.error().message);
      }
    }
  }
}

void PageSession::end_access(Robot& robot, ipc::AccessAction action, std::string reason) {
  robot.end_reason = std::move(reason);
  (void)host_.change_access(action, robot.state.robot_name);
}

void PageSession::handle_record(const Acknowledgement& acknowledgement) {
  if (!output_.handle_acknowledgement(host_.get_time(), acknowledgement)) {
    close({CloseCode::protocol_error, "the page has acknowledged a message that was not sent"});
  }
}

void PageSession::handle_record(const Receipts& receipts) { output_.handle_receipts(receipts); }

void PageSession::handle_record(const AccessRequest& request) {
  Robot* const robot = charge_records(kAccessRequestCost) ? add_robot(request.robot_name) : nullptr;
  if (robot == nullptr) {
    return;
  }
  const Duration age = host_.get_time() - output_.get_start_time() - request.send_time;
  const auto result = check_permission(get_grant(), request).and_then([&]() -> Result<void> {
    if (request.action == ipc::AccessAction::acquire_lease && age > kMaxAcquisitionAge) {
      return make_error("the request reached the console too late");
    }
    if (request.robot_name.empty()) {
      return make_error("the robot's name is empty");
    }
    if (request.action == ipc::AccessAction::acquire_lease ||
        request.action == ipc::AccessAction::observe) {
      robot->end_reason.clear();
    }
    robot->is_observation_suspended &= request.action != ipc::AccessAction::unobserve;
    return host_.change_access(request.action, request.robot_name);
  });
  if (result && request.action == ipc::AccessAction::acquire_lease) {
    driven_robot_ = robot;
  }
  flush_robots();
  output_.push_record(Reply{request.request_id, result ? "" : result.error().message});
}

void PageSession::handle_record(const Subscription& subscription) {
  Robot* const robot = add_robot(subscription.robot_name);
  if (robot == nullptr) {
    return;
  }
  const auto& [name, channel, mode] = subscription;
  subscription_count_ -= robot->channels.count();
  robot->channels[channel] = mode != ChannelMode::none;
  subscription_count_ += robot->channels.count();
  robot->cameras.erase(channel);
  if (mode == ChannelMode::video || mode == ChannelMode::concealed_video) {
    robot->cameras.try_emplace(channel, host_.get_time(), robot->state.robot_name, channel,
                               mode == ChannelMode::concealed_video, output_);
    video_robots_.insert(robot);
  } else if (robot->cameras.empty()) {
    video_robots_.erase(robot);
  }
  ++reader_version_;
  if (subscription_count_ > kMaxSubscriptionCount) {
    close({CloseCode::limit_exceeded,
           fmt::format("the page has more than {} subscriptions", kMaxSubscriptionCount)});
  }
}

void PageSession::handle_record(const KeyframeRequest& request) {
  Robot* const robot = add_robot(request.robot_name);
  if (robot != nullptr && robot->cameras.contains(request.channel)) {
    robot->cameras.at(request.channel).reset_stream();
  }
}

void PageSession::handle_record(const Command& command) {
  const TimePoint now = host_.get_time();
  const SendId number = commands_.add_command();
  record_unreported_commands();
  ++counters_.received;
  // A stamp is a lower bound, so one in the future proves that the page's clock is not to be
  // trusted.
  const TimePoint capture_time = output_.get_start_time() + command.capture_time;
  const auto robot = robots_.find(command.robot_name);
  SendResult result = tl::unexpected{Refusal{RefusalReason::not_lease_holder}};
  if (capture_time > now || capture_time + command.lifetime < now) {
    counters_.count_drops(daemon::ChannelDropReason::expired);
    result = tl::unexpected{Refusal{RefusalReason::expired}};
  } else if (robot != robots_.end() && robot->second.peer) {
    result = host_.send_datagram(*robot->second.peer, command.payload,
                                 {command.channel, command.priority, command.lifetime, capture_time,
                                  make_command_token(number)});
  }
  if (!result) {
    push_outcome({.report = {.first_send_id = number,
                             .count = 1,
                             .outcome = Outcome::refused,
                             .refusal_reason = result.error().reason}});
  }
}

void PageSession::push_outcome(const OutcomeNotice& notice) {
  commands_.add_outcome(notice.report.first_send_id, notice.report.count,
                        output_.push_record(notice));
}

void PageSession::record_unreported_commands() {
  if (const std::uint64_t number = commands_.find_first_unreported(output_.get_handled_count());
      commands_.get_count() > 0 && std::exchange(logged_command_, number) != number) {
    host_.record_event(
        encode_unreported_commands({get_key_prefix(operator_key_),
                                    daemon::make_logged_send_id(make_command_token(number), 0)}));
  }
}

PageSession::Robot* PageSession::add_robot(std::string_view name) {
  if (const auto entry = robots_.find(name); entry != robots_.end()) {
    return &entry->second;
  }
  if (robots_.size() >= kMaxRobotCount) {
    close({CloseCode::limit_exceeded,
           fmt::format("the page has named more than {} robots", kMaxRobotCount)});
    return nullptr;
  }
  Robot& robot = robots_[std::string{name}];
  robot.state.robot_name = name;
  return &robot;
}

ChannelSet PageSession::get_read_channels(PeerId robot) const {
  const auto entry = robots_by_peer_.find(robot);
  return entry != robots_by_peer_.end() ? entry->second->channels : ChannelSet{};
}

bool PageSession::yields_to_driven_robot(const Robot& robot) const {
  return driven_robot_ != nullptr && driven_robot_ != &robot;
}

void PageSession::write_delivery(const api::Delivery& delivery) {
  if (close_notice_) {
    return;
  }
  Robot& robot = *robots_by_peer_.at(delivery.peer);
  if (const auto camera = robot.cameras.find(delivery.channel); camera != robot.cameras.end()) {
    camera->second.handle_delivery(host_.get_time(), delivery, yields_to_driven_robot(robot));
    follow_camera(robot, camera->second);
  } else {
    write_datagram(robot, delivery);
  }
}

void PageSession::follow_camera(Robot& robot, VideoChannel& camera) {
  timeout_ = std::min(timeout_, camera.get_next_timeout());
  if (auto request = camera.take_request()) {
    keyframe_requests_.emplace_back(*robot.peer, std::move(*request));
  }
}

void PageSession::write_datagram(Robot& robot, const api::Delivery& delivery) {
  auto header = output_.admit_item(host_.get_time(), delivery.payload.size(), delivery.capture_time,
                                   delivery.deadline, yields_to_driven_robot(robot));
  const GapNotice gap{robot.state.robot_name, delivery.epoch, {delivery.sequence, 1}};
  if (!header) {
    counters_.count_drops(daemon::ChannelDropReason::application_stalled);
    add_gap(robot, gap.epoch, gap.gap);
    return;
  }
  flush_gap(robot);
  header->robot_name = gap.robot_name;
  header->channel = delivery.channel;
  output_.push_item(
      {header->id,
       encode_record(DatagramItem{*header, delivery.epoch, delivery.sequence, delivery.payload}),
       delivery.deadline,
       {delivery.receipt},
       gap});
}

// Only the datagrams of video channels can lie between two gaps that are merged.
void PageSession::add_gap(Robot& robot, Epoch epoch, const Gap& gap) {
  if (robot.gap) {
    robot.gap->gap.count = gap.first_sequence + gap.count - robot.gap->gap.first_sequence;
  } else {
    robot.gap = {robot.state.robot_name, epoch, gap};
    changed_robots_.insert(&robot);
  }
}

void PageSession::flush_gap(Robot& robot) {
  if (const auto gap = std::exchange(robot.gap, std::nullopt)) {
    output_.push_record(*gap);
  }
}

void PageSession::handle_event(const Event& event, std::string_view robot_name) {
  const auto entry = robots_.find(robot_name);
  if (close_notice_ || entry == robots_.end()) {
    return;
  }
  Robot& robot = entry->second;
  if (!std::exchange(robot.peer, event.peer)) {
    robots_by_peer_[event.peer] = &robot;
  }
  if (const auto* const report = std::get_if<OutcomeReport>(&event.detail)) {
    if (const auto token = daemon::decode_token(report->first_token, commands_.get_count());
        token.sender == kCommandSender) {
      OutcomeNotice notice{event.epoch, *report};
      notice.report.first_send_id = token.index;
      push_outcome(notice);
    }
  } else if (const auto* const hint = std::get_if<LossHint>(&event.detail)) {
    if (const auto token = daemon::decode_token(hint->first_token, commands_.get_count());
        token.sender == kCommandSender) {
      output_.push_record(LossHintNotice{token.index, hint->count});
    }
  } else if (const auto* const gap = std::get_if<Gap>(&event.detail)) {
    add_gap(robot, event.epoch, *gap);
    for (auto& [channel, camera] : robot.cameras) {
      camera.record_cause(video::StallCause::datagrams_lost);
    }
  } else {
    update_state(robot, event);
  }
}

void PageSession::update_state(Robot& robot, const Event& event) {
  RobotState& state = robot.state;
  if (const auto* const access = std::get_if<AccessChange>(&event.detail)) {
    state.access = *access;
    if (robot.is_observation_suspended) {
      state.access.observation = AccessState::pending;
    }
    if (!robot.end_reason.empty()) {
      state.access.error = robot.end_reason;
    }
    if (access->lease == AccessState::none && driven_robot_ == &robot) {
      driven_robot_ = nullptr;
    }
  } else if (const auto* const change = std::get_if<LeaseChange>(&event.detail)) {
    state.holder_name = change->operator_name;
  } else if (const auto* const quality = std::get_if<LinkQuality>(&event.detail)) {
    state.link_quality = *quality;
  } else if (const auto* const reachability = std::get_if<Reachability>(&event.detail)) {
    state.is_reachable = reachability->is_reachable;
  } else if (std::holds_alternative<Connected>(event.detail)) {
    state.epoch = event.epoch;
    state.is_reachable = true;
  } else if (const auto* const reset = std::get_if<Reset>(&event.detail)) {
    if (event.epoch == state.epoch) {  // A takeover's Connected precedes the observation's Reset.
      state.epoch = 0;
      state.is_reachable = false;
    }
    flush_gap(robot);
    output_.push_record(ResetNotice{state.robot_name, event.epoch, reset->reason});
  } else {
    return;
  }
  if (!state.is_reachable) {
    state.link_quality.reset();
  }
  robot.has_new_state = true;
  changed_robots_.insert(&robot);
}

void PageSession::flush_robots() {
  for (Robot* const robot : std::exchange(changed_robots_, {})) {
    flush_gap(*robot);
    if (std::exchange(robot->has_new_state, false)) {
      output_.push_record(robot->state);
    }
  }
}

Bytes PageSession::poll_message() {
  const TimePoint now = host_.get_time();
  if (close_notice_) {
    return {};
  }
  if (get_hop().has_credit(now) && output_.get_record_bytes() <= kMaxStateBacklogBytes) {
    flush_robots();
  }
  return output_.poll_message(now);
}

void PageSession::flush() {
  check_output_size();
  for (auto& [robot, request] : std::exchange(keyframe_requests_, {})) {
    request.options.token = daemon::encode_token(
        {daemon::PortKind::client, kKeyframeRequestSender, keyframe_request_count_++});
    (void)host_.send_datagram(robot, request.payload, request.options);
  }
}

void PageSession::handle_timeout() {
  const TimePoint now = host_.get_time();
  timeout_ = kNever;
  for (Robot* const robot : video_robots_) {
    for (auto& [channel, camera] : robot->cameras) {
      camera.handle_timeout(now, yields_to_driven_robot(*robot));
      follow_camera(*robot, camera);
    }
  }
}

void PageSession::handle_tick() {
  const TimePoint now = host_.get_time();
  const Duration silence = get_hop().get_silence(now);
  update_grant_deadline();
  if (grant_deadline_.get_time() <= now) {
    close({CloseCode::expired,
           "the grant has expired, its issuer was removed, or the clock was set back"});
  } else if (silence > kCloseSilenceTimeout) {
    close({CloseCode::silent,
           fmt::format("the page was silent for {} s", kCloseSilenceTimeout / 1s)});
  }
  if (close_notice_) {
    return;
  }
  if (silence > kLeaseSilenceTimeout && driven_robot_ != nullptr) {
    end_access(*std::exchange(driven_robot_, nullptr), ipc::AccessAction::release_lease,
               fmt::format("the lease was released, because the page was silent for {} s",
                           kLeaseSilenceTimeout / 1s));
  }
  record_unreported_commands();
  if (now >= challenge_time_) {
    challenge_time_ = now + kChallengeInterval;
    output_.push_record(make_challenge(operator_key_, host_.get_wall_time()));
  }
  handle_timeout();
  for (Robot* const robot : video_robots_) {
    const AccessChange& access = robot->state.access;
    for (auto& [channel, camera] : robot->cameras) {
      if (access.lease == AccessState::active || access.observation != AccessState::none) {
        camera.report_stall(now, robot->state.is_reachable);
      }
    }
  }
  output_.expire_receipts(now);
  host_.limit_rate(get_hop().get_rate_limit());
}

void PageSession::close(CloseNotice notice) {
  if (close_notice_) {
    return;
  }
  close_notice_ = std::move(notice);
  for (Robot* const robot : std::exchange(video_robots_, {})) {
    robot->cameras.clear();
  }
  keyframe_requests_.clear();
  output_.discard_all();
  timeout_ = kNever;
}

}  // namespace mpdgram::console
