#pragma once

#include <array>
#include <optional>
#include <span>

#include <boost/container/static_vector.hpp>

#include "base/prefetch.h"
#include "core/subflow/feature_negotiation.h"
#include "core/subflow/retransmission_timer.h"
#include "core/subflow/sequence_state.h"

namespace mpdgram::subflow {

/// The states of RFC 4340 section 4.3. LISTEN and TIMEWAIT need no object: a subflow's keys are
/// never used again, so its old packets cannot be mistaken for those of a new subflow.
enum class State : std::uint8_t {
  request,
  respond,
  part_open,
  open,
  close_request,
  closing,
  closed
};

/// A packet that the state machine must send.
struct ControlPacket {
  wire::PacketType type = wire::PacketType::ack;
  /// For Sync and SyncAck. Default: GSR.
  std::optional<PacketNumber> acknowledgement_number;
  /// The token of an address challenge.
  std::optional<std::uint64_t> challenge_token;
  wire::ResetCause reset;
};

/// The DCCP state machine of one subflow: steps 3 to 15 of RFC 4340 section 8.5. Its input is
/// authenticated and free of duplicates. For each packet call accept_packet, and if that returns
/// true, handle_features and advance_state.
class StateMachine {
 public:
  /// Starts a robot's subflow in REQUEST. It sends a Request every `request_interval`.
  [[nodiscard]] static StateMachine start_request(PacketNumber initial_number,
                                                  const FeatureNegotiation& features,
                                                  Duration request_interval);
  /// Starts a gateway's subflow in RESPOND. `sequence` has received the Request.
  [[nodiscard]] static StateMachine start_respond(TimePoint response_time,
                                                  const SequenceState& sequence,
                                                  const FeatureNegotiation& features);
  /// Starts a robot's subflow in PARTOPEN. `sequence` has received the Response.
  [[nodiscard]] static StateMachine start_part_open(Duration handshake_rtt,
                                                    const SequenceState& sequence,
                                                    const FeatureNegotiation& features);

  /// Checks the validity windows and the type of `packet`, and records it as received. If it
  /// returns false, the packet must not be processed; the required reply is queued.
  [[nodiscard]] bool accept_packet(TimePoint now, const NumberedPacket& packet) {
    if (state_ == State::closed) {
      return false;
    }
    if (state_ == State::request) [[unlikely]] {
      return accept_response(packet);
    }
    if (!sequence_.is_sequence_valid(packet, features_.get_peer_sequence_window()) ||
        is_unexpected(packet)) [[unlikely]] {
      queue_sync(now, packet);
      return false;
    }
    sequence_.record_packet(packet);
    // A delayed Request or Response has no effect once the handshake is complete.
    return state_ < State::open || !is_request_or_response(packet.type);
  }
  /// Processes the feature options among `options`. A failed negotiation resets the subflow.
  void handle_features(const NumberedPacket& packet, std::span<const std::byte> options);
  /// Makes the transition that `packet` causes. The SyncAck for a Sync echoes `challenge_token`.
  void advance_state(TimePoint now, const NumberedPacket& packet,
                     std::optional<std::uint64_t> challenge_token = std::nullopt);

  /// Queues an Ack, such as the fourth packet of the handshake.
  void queue_ack() { queue_packet({wire::PacketType::ack}); }
  /// Queues a Sync, which the peer answers on this subflow.
  void request_answer() { queue_packet({wire::PacketType::sync}); }
  /// In REQUEST, makes the next Request due at once.
  void repeat_request() { timer_.start(); }
  /// Starts the close handshake, or ends the subflow at once if it is not yet in PARTOPEN.
  void close();
  /// Enters CLOSED and queues a Reset.
  void reset(const wire::ResetCause& cause);
  /// Enters CLOSED without a packet.
  void discard();

  [[nodiscard]] std::optional<ControlPacket> poll_packet(TimePoint now);
  /// Returns when poll_packet next has a retransmission.
  [[nodiscard]] TimePoint get_next_timeout() const { return timer_.get_next_timeout(); }

  [[nodiscard]] State get_state() const { return state_; }
  /// Returns true if the subflow is closed and has nothing more to send.
  [[nodiscard]] bool is_finished() const { return state_ == State::closed && queue_.empty(); }
  /// Returns 0 until the handshake has measured a round trip.
  [[nodiscard]] Duration get_handshake_rtt() const { return handshake_rtt_; }
  [[nodiscard]] SequenceState& get_sequence() { return sequence_; }
  [[nodiscard]] const SequenceState& get_sequence() const { return sequence_; }
  [[nodiscard]] const FeatureNegotiation& get_features() const { return features_; }
  /// Prefetches what accept_packet needs on an open subflow.
  void prefetch_state() const {
    features_.prefetch_state();
    prefetch_members<&StateMachine::state_, &StateMachine::sequence_>(*this);
  }

 private:
  static constexpr std::size_t kMaxQueuedPackets = 6;
  static constexpr std::size_t kSendTimeCount = 16;

  StateMachine(State state, const SequenceState& sequence, FeatureNegotiation features);

  bool accept_response(const NumberedPacket& packet);
  [[nodiscard]] static bool is_request_or_response(wire::PacketType type) {
    return type == wire::PacketType::request || type == wire::PacketType::response;
  }
  [[nodiscard]] bool is_unexpected(const NumberedPacket& packet) const {
    using enum wire::PacketType;
    if (is_request_or_response(packet.type)) {
      return is_robot_ == (packet.type == request) ||
             (state_ >= State::open && packet.number >= opening_number_);
    }
    return (packet.type == close_request && !is_robot_) ||
           (packet.type == data && state_ == State::respond);
  }
  void advance_handshake(TimePoint now, const NumberedPacket& packet);
  void queue_sync(TimePoint now, const NumberedPacket& packet);
  void queue_packet(const ControlPacket& packet);
  [[nodiscard]] wire::PacketType get_retransmitted_type() const;

  FeatureNegotiation features_;
  State state_;
  bool is_robot_;
  SequenceState sequence_;
  /// OSR: the sequence number of the packet that opened the subflow.
  PacketNumber opening_number_ = 0;
  /// FGSR + 1: feature options on a packet with a lower sequence number are outdated.
  PacketNumber next_feature_number_ = 0;
  TimePoint next_sync_time_ = TimePoint::min();
  Duration request_interval_{};
  Duration handshake_rtt_{};
  RetransmissionTimer timer_;
  /// When the latest control packets were sent, indexed by sequence number modulo the size.
  std::array<TimePoint, kSendTimeCount> send_times_{};
  boost::container::static_vector<ControlPacket, kMaxQueuedPackets> queue_;
};

}  // namespace mpdgram::subflow
