#pragma once

#include <map>
#include <set>

#include "core/robot/handshake_attempt.h"

namespace mpdgram::robot {

/// Asks the witnesses of a Membership which list they publish, and fetches the lists that it lacks.
/// The queries need no connection, so the robot's own gateway cannot disturb them.
class ListPoller {
 public:
  struct Target {
    PeerId peer{};
    membership::Witness witness;
  };

  /// The references must outlive the poller.
  ListPoller(TimePoint now, const RobotCoreConfig& config, const LocalPaths& paths,
             RandomSource& random);

  /// Call it after each change of the membership's revision.
  void set_targets(TimePoint now, std::span<const Target> targets);
  /// Returns false if the packet is not the reply to a query.
  [[nodiscard]] bool handle_packet(TimePoint now, const ReceivedPacket& packet,
                                   const wire::PacketView& view);
  void handle_timeout(TimePoint now);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer);
  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }

 private:
  struct Schedule {
    Target target;
    TimePoint urgent_time = kNever;
    Duration urgent_interval{};
    TimePoint periodic_time = kNever;
    /// The latest periodic query confirmed no answer, so a second one follows its own.
    bool needs_confirmation = false;

    [[nodiscard]] TimePoint get_due_time() const { return std::min(urgent_time, periodic_time); }
  };
  /// The start of a list.
  struct Download {
    wire::GatewayListId list_id;
    std::string text;
  };
  struct Query {
    GatewayAddress gateway;
    HandshakeAttempt attempt;
    std::optional<Download> download;  ///< If set, the query asks for its next part.
  };

  void start_due_queries(TimePoint now);
  void start_query(PeerId peer, const GatewayAddress& gateway, std::optional<Download> download);
  void handle_answer(TimePoint now, Query query, const handshake::Rejection& answer);
  void handle_missing_answer(TimePoint now, const GatewayAddress& gateway);
  void update_timeout();

  TimePoint timeout_ = kNever;
  std::map<PeerId, Query> queries_;
  std::set<PeerId> answered_peers_;  ///< The next query of each confirms its answer.
  const RobotCoreConfig& config_;
  const LocalPaths& paths_;
  RandomSource& random_;
  std::vector<Schedule> schedules_;
  std::uint64_t query_revision_ = 0;
  TimePoint check_time_ = kNever;        ///< Of the next periodic queries.
  TimePoint round_time_ = kDistantPast;  ///< No query starts or is repeated before it.
};

}  // namespace mpdgram::robot
