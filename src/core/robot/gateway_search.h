#pragma once

#include <list>

#include "core/robot/candidate_prober.h"
#include "core/robot/handshake_attempt.h"
#include "core/robot/liveness_scan.h"
#include "core/robot/suspect_paths.h"

namespace mpdgram::robot {

enum class SearchCause : std::uint8_t {
  none,
  disconnected,
  silence,          ///< The gateway's answer is overdue.
  drain,            ///< The gateway requires the robot to leave.
  migration_offer,  ///< The robot may leave, if another gateway would serve it better.
  precaution,       ///< The robot is driven, and lacks its standby.
};

struct SearchGoal {
  SearchCause cause = SearchCause::none;
  std::optional<PeerId> current_gateway;
  std::optional<wire::MoveRequest> migration_offer;
  wire::ServiceNotice services;  ///< Of `current_gateway`.
  /// In a failover: how long a gateway may take to answer before the next one is contacted too.
  Duration answer_timeout{};
  /// In a failover: whether the probes of the first candidate follow its Request at once.
  bool probes_early = false;
  /// Whether the robot knows no distances yet, and contacts a gateway that answers a ping soonest.
  bool pings_first = false;
  /// The only gateway that may get `migration_offer`.
  std::optional<PeerId> offer_target;
};

/// Finds a gateway that accepts the robot. It contacts the members in the order of the
/// GatewayTable, each a little after the previous one unless that has answered, and repeats the
/// order indefinitely. While they are silent, it prefers those that answer a LivenessScan. A robot
/// that must move also contacts the fallbacks, in a cycle of their own, so that no number of them
/// delays a member. A migration offer is passed on only until one gateway has answered it. Every
/// handshake has a new, greater epoch.
class GatewaySearch {
 public:
  /// The references must outlive the search, which sees later changes to `config` and `paths`.
  /// Rejected events go to `events`.
  GatewaySearch(const RobotCoreConfig& config, const LocalPaths& paths, RingQueue<Event>& events,
                RandomSource& random);

  /// Starts at the first gateway at `start_time`, or only advances the start of an active search.
  void start(TimePoint start_time, const SearchGoal& goal);
  /// Abandons all handshakes, but starts or continues the LivenessScan of a failover from
  /// `gateway`, which a later `start` uses.
  void scan_gateways(TimePoint now, PeerId gateway, Duration answer_timeout);
  [[nodiscard]] const LivenessScan& get_scan() const { return scan_; }
  /// Abandons all handshakes, so that no epoch below a later one can become a connection.
  void stop();
  [[nodiscard]] bool is_active() const { return start_time_ != kNever; }
  /// Contacts `gateway` no earlier than between one and two times `delay` from `now`.
  void defer_gateway(TimePoint now, PeerId gateway, Duration delay);
  /// Makes the next search begin after `gateway`, so that consecutive standbys visit every member.
  void skip_standby_gateway(PeerId gateway) { next_start_ = {gateway, 1}; }
  /// Makes the next search begin at `gateway`.
  void prefer_standby_gateway(PeerId gateway) { next_start_ = {gateway, 0}; }
  /// Retransmits at once, and restarts the backoff.
  void handle_path_change(TimePoint now);
  /// Ends the handshakes with retired gateways.
  void set_gateways(TimePoint now, std::span<const KnownGateway> gateways);
  [[nodiscard]] GatewayTable& get_gateways() { return gateways_; }
  [[nodiscard]] const GatewayTable& get_gateways() const { return gateways_; }
  [[nodiscard]] const PublicKey& get_robot_key() const { return key_pair_.get_public_key(); }
  /// Their Responses are ignored while one on another path may still come.
  [[nodiscard]] SuspectPaths& get_suspect_paths() { return suspect_paths_; }

  /// Returns a gateway's acceptance, nothing for another valid reply, or why `packet` was dropped.
  /// A handshake is returned once, because two sessions with its keys would repeat nonces. It then
  /// replaces the other handshakes, and its probes collect evidence until `stop`.
  [[nodiscard]] Result<std::optional<endpoint::SessionSetup>, DropReason> handle_packet(
      TimePoint now, const ReceivedPacket& packet, const wire::PacketView& view);
  void handle_ping_reply(TimePoint now, const ReceivedPacket& packet, const wire::PacketView& view);
  /// Returns true if it began a round of FailoverEvidence.
  bool handle_timeout(TimePoint now);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer);
  [[nodiscard]] TimePoint get_next_timeout() const;
  [[nodiscard]] Epoch get_latest_epoch() const { return next_epoch_ - 1; }
  /// Returns why the latest authentic answer has refused `config.credential`, if it has.
  [[nodiscard]] GrantError get_grant_error() const { return grant_error_; }
  /// Forgets the refusals of the previous `config.credential`.
  void handle_new_credential(TimePoint now);
  void set_epoch_limit(Epoch limit) { epoch_limit_ = limit; }
  [[nodiscard]] FailoverEvidence get_evidence() const {
    return (candidates_.empty() ? CandidateProber{} : candidates_.front().prober).get_evidence();
  }

 private:
  struct Candidate {
    HandshakeAttempt attempt;
    TimePoint start_time;
    Duration timeout{};    ///< Without a reply.
    TimePoint round_time;  ///< Of the next Requests. kNever once the gateway has accepted them.
    bool has_reply = false;
    bool has_answered_ping = false;
    CandidateProber prober;
    std::optional<RejectionReason> hinted_reason;

    [[nodiscard]] bool is_accepted() const { return round_time == kNever; }
    [[nodiscard]] TimePoint get_expiry_time() const;
  };
  /// Gateways that are contacted in turn.
  struct Cycle {
    std::vector<PeerId> gateways;
    std::size_t next_index = 0;  ///< Modulo the size of `gateways`.
    TimePoint next_time = kNever;
  };
  using CandidateIterator = std::list<Candidate>::iterator;

  void abandon_handshakes();
  void update_cycles();
  /// Returns true if the migration offer may go to `gateway`.
  [[nodiscard]] bool is_offer_target(PeerId gateway) const;
  [[nodiscard]] Duration get_first_candidate_delay() const;
  /// Returns true if the search only makes the robot's situation better than it has to be.
  [[nodiscard]] bool is_optional() const { return goal_.cause >= SearchCause::migration_offer; }
  /// Contacts no further gateway before `time`.
  void postpone_candidates(TimePoint time);
  [[nodiscard]] bool is_eligible(TimePoint now, PeerId gateway) const;
  [[nodiscard]] std::optional<handshake::MigrationOffer> make_migration_offer(PeerId target) const;
  void add_member(TimePoint now);
  /// Returns the next eligible gateway of `cycle`, unless `max_count` of them are being contacted.
  [[nodiscard]] std::optional<PeerId> select_gateway(TimePoint now, Cycle& cycle,
                                                     std::ptrdiff_t max_count) const;
  /// Returns the first eligible member that has answered a ping.
  [[nodiscard]] std::optional<PeerId> find_responder(TimePoint now) const;
  Candidate& add_candidate(TimePoint now, PeerId gateway);
  void remove_expired_candidates(TimePoint now);
  void remove_candidate(TimePoint now, CandidateIterator candidate);
  void reject_candidate(TimePoint now, CandidateIterator candidate, RejectionReason reason);
  void handle_rejection(TimePoint now, CandidateIterator candidate,
                        const handshake::Rejection& rejection);
  [[nodiscard]] std::optional<endpoint::SessionSetup> handle_acceptance(
      TimePoint now, CandidateIterator candidate, const HandshakeAttempt::Acceptance& acceptance);
  [[nodiscard]] Duration draw_round_interval(TimePoint now, const Candidate& candidate);

  TimePoint start_time_ = kNever;
  std::list<Candidate> candidates_;
  const RobotCoreConfig& config_;
  const LocalPaths& paths_;
  SuspectPaths suspect_paths_{paths_};
  RingQueue<Event>& events_;
  RandomSource& random_;
  crypto::KeyPair key_pair_;
  GatewayTable gateways_;
  LivenessScan scan_{get_robot_key(), gateways_, paths_, random_};
  SearchGoal goal_;
  Cycle members_;
  Cycle fallbacks_;
  /// Each migration offer continues in `members_` where the previous one ended.
  std::size_t next_migration_offer_index_ = 0;
  std::pair<PeerId, wire::MoveCause> migration_offer_origin_;  ///< Of the latest one.
  std::optional<std::pair<PeerId, std::size_t>> next_start_;   ///< A member, and an offset from it.
  std::map<PeerId, TimePoint> retry_times_;
  Epoch next_epoch_;
  Epoch epoch_limit_ = UINT64_MAX;
  bool is_epoch_unverified_;
  GrantError grant_error_ = GrantError::none;
};

}  // namespace mpdgram::robot
