#pragma once

#include <deque>
#include <map>

#include "base/rate_limiter.h"
#include "core/handshake/list_transfer.h"
#include "core/robot/handshake_attempt.h"
#include "core/robot/poll_schedule.h"

namespace mpdgram::robot {

/// Asks gateways which list they publish, and downloads a newer one from one of them. Neither needs
/// a connection, so the robot's own gateway cannot disturb them.
class ListPoller {
 public:
  /// The references must outlive the poller. `gateways` is indexed by PeerId.
  ListPoller(const RobotCoreConfig& config, const LocalPaths& paths,
             const std::vector<GatewayAddress>& gateways, RandomSource& random);

  /// See PollSchedule::set_gateways.
  void set_gateways(TimePoint now, const std::map<GatewayAddress, PeerId>& peers);
  void set_connected_gateway(TimePoint now, std::optional<PeerId> gateway);
  /// Records that `gateway` has announced the list `list_id` on its connection.
  void handle_announcement(TimePoint now, PeerId gateway, const wire::GatewayListId& list_id);
  /// Returns false if the packet belongs to no query.
  [[nodiscard]] bool handle_packet(TimePoint now, const ReceivedPacket& packet,
                                   const wire::PacketView& view);
  void handle_timeout(TimePoint now);
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer);
  [[nodiscard]] TimePoint get_next_timeout() const { return timeout_; }

 private:
  /// A gateway that has claimed a list that the robot needs. The claim may be false.
  struct Source {
    wire::GatewayListId list_id;
    TimePoint download_time = kNever;  ///< When to try it next.
    TimePoint backoff_end = kDistantPast;
    unsigned failure_count = 0;
    RateLimiter wasted_bytes;
  };
  struct Query {
    HandshakeAttempt attempt;
    /// Set if the query is to download the list. See Membership::reserve_download.
    std::optional<TimePoint> reservation_time;
    TimePoint round_time;
    unsigned round_count = 0;  ///< Since the latest progress.
    std::optional<handshake::ListDownload> download;
    Route route;             ///< Of the download, which is that of the answer.
    TimePoint request_time;  ///< Of the download's latest request.
  };
  using QueryIterator = std::map<PeerId, Query>::iterator;

  void record_claim(PeerId gateway, const wire::GatewayListId& list_id, TimePoint download_time);
  void start_due_download(TimePoint now);
  Query& start_query(TimePoint now, PeerId gateway);
  void start_round(TimePoint now, Query& query);
  /// Returns the path for the next round of `query`, which uses one at a time.
  [[nodiscard]] std::optional<PathId> select_path(const Query& query) const;
  void send_part_request(const Query& query, const handshake::PartRequest& request);
  void handle_offer(TimePoint now, QueryIterator entry, const handshake::ListOffer& offer);
  void handle_new_part(TimePoint now, QueryIterator entry);
  /// If the query was to download a list and `has_failed`, its gateway must back off.
  void finish_query(TimePoint now, QueryIterator entry, bool has_failed);
  void update_timeout();

  TimePoint timeout_ = kNever;
  std::map<PeerId, Query> queries_;
  std::deque<std::pair<Route, handshake::HandshakePacket>> part_requests_;
  const RobotCoreConfig& config_;
  const LocalPaths& paths_;
  const std::vector<GatewayAddress>& gateways_;
  RandomSource& random_;
  crypto::KeyPair key_pair_;
  PollSchedule schedule_;
  std::map<PeerId, Source> sources_;
  PathId answered_path_{};  ///< Of the latest answer.
};

}  // namespace mpdgram::robot
