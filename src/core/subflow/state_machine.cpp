#include "core/subflow/state_machine.h"

#include <utility>

namespace mpdgram::subflow {
namespace {

using wire::PacketType;

/// Limits the Syncs that invalid packets cause to 8 per second (RFC 4340 section 7.5.4).
constexpr Duration kSyncInterval = std::chrono::milliseconds{125};

}  // namespace

StateMachine::StateMachine(State state, const SequenceState& sequence, FeatureNegotiation features)
    : features_(std::move(features)),
      state_(state),
      is_robot_(state != State::respond),
      sequence_(sequence) {}

StateMachine StateMachine::start_request(PacketNumber initial_number,
                                         const FeatureNegotiation& features,
                                         Duration request_interval) {
  StateMachine machine{State::request, {initial_number, initial_number}, features};
  machine.request_interval_ = request_interval;
  machine.timer_.start();
  return machine;
}

StateMachine StateMachine::start_respond(TimePoint response_time, const SequenceState& sequence,
                                         const FeatureNegotiation& features) {
  StateMachine machine{State::respond, sequence, features};
  machine.send_times_.fill(response_time);
  return machine;
}

StateMachine StateMachine::start_part_open(Duration handshake_rtt, const SequenceState& sequence,
                                           const FeatureNegotiation& features) {
  StateMachine machine{State::part_open, sequence, features};
  machine.handshake_rtt_ = handshake_rtt;
  machine.timer_.start();
  return machine;
}

bool StateMachine::accept_response(const NumberedPacket& packet) {
  if ((packet.type != PacketType::response && packet.type != PacketType::reset) ||
      !sequence_.is_acknowledgement_valid(packet.acknowledgement_number)) {
    reset({wire::ResetCode::packet_error, {static_cast<std::uint8_t>(packet.type)}});
    return false;
  }
  sequence_.start_receiving(packet.number);
  return true;
}

void StateMachine::handle_features(const NumberedPacket& packet,
                                   std::span<const std::byte> options) {
  if (packet.number < next_feature_number_ || packet.type == PacketType::reset) {
    return;
  }
  next_feature_number_ = packet.number + 1;
  if (const auto cause = features_.handle_options(packet.type, options)) {
    reset(*cause);
  } else if (state_ == State::open && features_.has_confirms()) {
    queue_ack();
  }
}

void StateMachine::advance_state(TimePoint now, const NumberedPacket& packet,
                                 std::optional<std::uint64_t> challenge_token) {
  if (state_ == State::closed) {
    return;
  }
  switch (packet.type) {
    case PacketType::reset:
      discard();
      break;
    case PacketType::close_request:
      close();
      break;
    case PacketType::close:
      reset({wire::ResetCode::closed});
      break;
    case PacketType::sync:
      queue_packet({PacketType::sync_ack, packet.number, challenge_token});
      break;
    case PacketType::sync_ack:
      // A gateway in RESPOND also sends SyncAck, so it does not end PARTOPEN.
      break;
    default:
      advance_handshake(now, packet);
  }
}

void StateMachine::advance_handshake(TimePoint now, const NumberedPacket& packet) {
  if (state_ >= State::open) {
    return;
  }
  if (packet.type == PacketType::request) {
    queue_packet({PacketType::response});
    return;
  }
  if (state_ != State::part_open) {
    handshake_rtt_ = now - send_times_[packet.acknowledgement_number % kSendTimeCount];
  }
  if (packet.type == PacketType::response) {
    state_ = State::part_open;
    timer_.start();
  } else if (!features_.is_complete()) {
    reset(
        {wire::ResetCode::option_error, {static_cast<std::uint8_t>(wire::OptionType::confirm_r)}});
  } else {
    state_ = State::open;
    opening_number_ = packet.number;
    timer_.stop();
  }
}

void StateMachine::close() {
  if (state_ < State::part_open) {
    discard();
  } else if (state_ <= State::open) {
    state_ = is_robot_ ? State::closing : State::close_request;
    timer_.start();
  }
}

void StateMachine::reset(const wire::ResetCause& cause) {
  discard();
  queue_packet({.type = PacketType::reset, .reset = cause});
}

void StateMachine::discard() {
  state_ = State::closed;
  timer_.stop();
  queue_.clear();
}

std::optional<ControlPacket> StateMachine::poll_packet(TimePoint now) {
  if (queue_.empty() && !timer_.is_due(now)) {
    return std::nullopt;
  }
  send_times_[sequence_.get_next_number() % kSendTimeCount] = now;
  if (!queue_.empty()) {
    const ControlPacket packet = queue_.front();
    queue_.erase(queue_.begin());
    return packet;
  }
  timer_.record_transmission(now, state_ == State::request
                                      ? request_interval_
                                      : RetransmissionTimer::get_initial_interval(handshake_rtt_));
  return ControlPacket{get_retransmitted_type()};
}

PacketType StateMachine::get_retransmitted_type() const {
  switch (state_) {
    case State::request:
      return PacketType::request;
    case State::close_request:
      return PacketType::close_request;
    case State::closing:
      return PacketType::close;
    default:
      return PacketType::ack;
  }
}

void StateMachine::queue_sync(TimePoint now, const NumberedPacket& packet) {
  if (packet.type == PacketType::sync || packet.type == PacketType::sync_ack ||
      now < next_sync_time_) {
    return;
  }
  next_sync_time_ = now + kSyncInterval;
  queue_packet({PacketType::sync, packet.type == PacketType::reset
                                      ? sequence_.get_history().get_greatest()
                                      : packet.number});
}

void StateMachine::queue_packet(const ControlPacket& packet) {
  // A reply that does not fit is like a lost one: the peer repeats the packet that caused it.
  if (queue_.size() < kMaxQueuedPackets) {
    queue_.push_back(packet);
  }
}

}  // namespace mpdgram::subflow
