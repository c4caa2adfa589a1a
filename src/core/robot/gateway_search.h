#pragma once

#include <list>

#include "core/robot/failover_evidence.h"
#include "core/robot/handshake_attempt.h"

namespace mpdgram::endpoint {

/// Finds a gateway that accepts the robot. It contacts the gateways in rendezvous order, each a
/// little after the previous one unless that has answered, and repeats the order indefinitely.
/// Every handshake has a new, greater epoch.
class GatewaySearch {
 public:
  struct Offer {
    SessionSetup setup;
    FailoverEvidence evidence;
  };

  /// The references must outlive the search, which sees later changes to `config` and `paths`.
  /// Rejected events go to `events`.
  GatewaySearch(const RobotCoreConfig& config, const LocalPaths& paths, RingQueue<Event>& events,
                RandomSource& random);

  /// Starts at the first gateway at `start_time`, or only advances the start of an active search.
  void start(TimePoint start_time, std::optional<PeerId> excluded_gateway);
  /// Abandons all handshakes, so that no epoch below a later one can become a connection.
  void stop();
  [[nodiscard]] bool is_active() const { return start_time_ != kNever; }
  /// Contacts `gateway` no earlier than between one and two times `delay` from `now`.
  void defer_gateway(TimePoint now, PeerId gateway, Duration delay);
  /// Retransmits at once, and restarts the backoff.
  void handle_path_change(TimePoint now);

  /// Returns a gateway's acceptance, nothing for another valid reply, or why `packet` was dropped.
  [[nodiscard]] Result<std::optional<Offer>, DropReason> handle_packet(
      TimePoint now, const ReceivedPacket& packet, const wire::PacketView& view);
  /// Returns true if it began a round of FailoverEvidence.
  bool handle_timeout(TimePoint now);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] Epoch get_latest_epoch() const { return next_epoch_ - 1; }

 private:
  struct Candidate {
    HandshakeAttempt attempt;
    TimePoint start_time;
    TimePoint round_time;
    bool has_reply = false;
    FailoverEvidence evidence;
    std::optional<RejectionReason> hinted_reason;

    [[nodiscard]] TimePoint get_expiry_time() const;
  };
  using CandidateIterator = std::list<Candidate>::iterator;

  [[nodiscard]] bool is_eligible(TimePoint now, PeerId gateway) const;
  void add_candidate(TimePoint now);
  void remove_expired_candidates(TimePoint now);
  void reject_candidate(TimePoint now, CandidateIterator candidate, RejectionReason reason);
  void handle_rejection(TimePoint now, CandidateIterator candidate, const Rejection& rejection);
  void record_reply(TimePoint now, Candidate& candidate);
  [[nodiscard]] Duration draw_round_interval(TimePoint now, const Candidate& candidate);

  TimePoint start_time_ = kNever;
  TimePoint next_candidate_time_ = kNever;
  std::list<Candidate> candidates_;
  const RobotCoreConfig& config_;
  const LocalPaths& paths_;
  RingQueue<Event>& events_;
  RandomSource& random_;
  crypto::KeyPair key_pair_;
  std::vector<PeerId> ranking_;
  std::size_t next_rank_ = 0;
  std::optional<PeerId> excluded_gateway_;
  std::vector<TimePoint> retry_times_;  ///< Indexed by PeerId.
  Epoch next_epoch_;
};

}  // namespace mpdgram::endpoint
