#include "core/robot/permanent_standby.h"

#include <utility>

namespace mpdgram::robot {
namespace {

using namespace std::chrono_literals;

/// Probes that arrive together get one answer, and a modem may transmit only every 8 ms. So there
/// are many more than the required answers.
constexpr FailoverEvidence::Schedule kProbeSchedule{
    .required_round_count = 8, .train_length = 46, .train_interval = 1500us};
/// An alarm this soon after a false one indicates lossy paths, and needs more answers.
constexpr Duration kRepeatedAlarmInterval = 1s;
/// A shorter false alarm is a modem's jitter, which causes about one per second.
constexpr Duration kMinLossAlarmDuration = 12ms;
constexpr FailoverEvidence::Schedule kRepeatedAlarmSchedule{
    .required_round_count = 14,
    .train_length = 78,
    .train_interval = kProbeSchedule.train_interval};
/// An answer that takes this much longer than a round trip may have waited in a modem, from which
/// the answers of both gateways come in an arbitrary order.
constexpr Duration kMaxAnswerDelay = FailoverEvidence::kRoundInterval + 10ms;
/// A standby whose answer is this late, while the robot's own gateway answers, is replaced.
constexpr Duration kSilenceTimeout = 600ms;

}  // namespace

PermanentStandby::PermanentStandby(endpoint::SessionTable& sessions)
    : sessions_(sessions), evidence_(kProbeSchedule) {}

void PermanentStandby::adopt_session(TimePoint now, ConnectionId id) {
  abort_session(now);
  id_ = id;
  acknowledged_send_time_ = kDistantPast;
  gateway_ = find_session()->get_peer();
}

std::optional<ConnectionId> PermanentStandby::release_session() {
  is_alarmed_ = false;
  discard_evidence();
  return std::exchange(id_, std::nullopt);
}

void PermanentStandby::abort_session(TimePoint now) {
  if (const auto id = release_session()) {
    sessions_.abort_session(now, *id, ResetReason::closed);
  }
}

std::optional<PeerId> PermanentStandby::update_state(TimePoint now, bool is_alarmed) {
  if (!id_) {
    return std::nullopt;
  }
  const endpoint::Session* session = find_session();
  // A gateway sends a standby no MoveRequest other than a drain.
  if (session == nullptr || session->get_connection().get_move_request()) {
    abort_session(now);
    return gateway_;
  }
  const bool has_changed = std::exchange(is_alarmed_, is_alarmed) != is_alarmed;
  if (is_alarmed) {
    collect_evidence(now, *session, has_changed);
  } else {
    discard_evidence();
    if (has_changed) {
      alarm_end_time_ = now;
      loss_alarm_time_ = now - alarm_time_ >= kMinLossAlarmDuration ? now : loss_alarm_time_;
    }
    const TimePoint due_time = std::max(session->get_answer_due_time(), alarm_end_time_);
    expiry_time_ = due_time == kNever ? kNever : due_time + kSilenceTimeout;
    if (now >= expiry_time_) {
      abort_session(now);
      return gateway_;
    }
  }
  if (has_changed) {
    sessions_.modify_session(now, *id_, [&](endpoint::Session& standby) {
      standby.get_connection().announce_intent(
          now, is_alarmed ? wire::MoveIntent::activate : wire::MoveIntent::none);
    });
  }
  return std::nullopt;
}

bool PermanentStandby::handle_timeout(TimePoint now) {
  if (now < round_time_) {
    return false;
  }
  round_time_ = now + evidence_.start_round();
  return sessions_.modify_session(now, *id_,
                                  [&](endpoint::Session& session) { session.probe_peer(now); });
}

void PermanentStandby::collect_evidence(TimePoint now, const endpoint::Session& session,
                                        bool is_new_alarm) {
  const connection::Connection& connection = session.get_connection();
  const TimePoint send_time = connection.get_transfer().get_acknowledged_send_time();
  const bool is_new_answer = std::exchange(acknowledged_send_time_, send_time) < send_time;
  if (is_new_alarm) {
    alarm_time_ = now;
    is_alarm_repeated_ = now < loss_alarm_time_ + kRepeatedAlarmInterval;
  }
  if (is_new_alarm || now >= expiry_time_) {
    discard_evidence();
  }
  if (!is_new_alarm && !is_new_answer) {
    return;
  }
  for (const auto& [path_id, time] : connection.list_receive_times()) {
    evidence_.set_answer_time(path_id, time);
  }
  if (is_collecting()) {
    const Duration offset = send_time - evidence_.get_first_answer_time();
    const auto round = offset < 0s ? 0 : 1 + offset / kProbeSchedule.train_interval;
    evidence_.add_answer(now, static_cast<unsigned>(round), send_time);
  } else {
    // The session has answered before the alarm, so the train need not wait for a first answer.
    evidence_.add_answer(now, 0, now);
    round_time_ = now;
  }
  expiry_time_ = std::max(send_time, evidence_.get_first_answer_time()) +
                 connection.get_rtt_range().max + kMaxAnswerDelay;
}

void PermanentStandby::discard_evidence() {
  evidence_ = FailoverEvidence{is_alarm_repeated_ ? kRepeatedAlarmSchedule : kProbeSchedule};
  round_time_ = kNever;
  expiry_time_ = kNever;
}

}  // namespace mpdgram::robot
