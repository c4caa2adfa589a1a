#pragma once

#include "base/link_id.h"
#include "core/endpoint/basic_core.h"
#include "core/robot/gateway_search.h"

namespace mpdgram::station {

/// Keeps an operator connected to one gateway, under any of the keys and addresses that it has had.
class GatewayLink {
 public:
  /// The references must outlive the link, which sees later changes to `config` and `paths`.
  GatewayLink(const robot::RobotCoreConfig& config, const robot::LocalPaths& paths,
              endpoint::SessionTable& sessions, RingQueue<Event>& events, RandomSource& random)
      : config_(config),
        paths_(paths),
        sessions_(sessions),
        search_(config, paths, events, random) {}

  /// In `gateways`, the entries of all other links must be retired.
  void set_gateways(TimePoint now, std::span<const robot::KnownGateway> gateways, PeerId first);
  /// Handles a packet that belongs to no session. Returns why it was dropped, if it was.
  [[nodiscard]] std::optional<DropReason> handle_packet(TimePoint now, const ReceivedPacket& packet,
                                                        const wire::PacketView& view);
  void handle_new_credential(TimePoint now) { search_.handle_new_credential(now); }
  [[nodiscard]] GrantError get_grant_error() const { return search_.get_grant_error(); }
  void handle_path_change(TimePoint now, PathId path_id);
  /// Call it after every input to the link's session, and at get_next_timeout.
  void update_state(TimePoint now);
  /// Opens no further session, unless a later set_gateways has a member.
  void stop();

  /// Returns true if the link is connected, and has neither a timer nor a packet of its own.
  [[nodiscard]] bool is_steady() const;
  [[nodiscard]] std::optional<Transmit> poll_transmit(TimePoint now, std::span<std::byte> buffer) {
    return search_.poll_transmit(now, buffer);
  }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(search_.get_next_timeout(), timeout_);
  }
  /// Returns null unless the link has a session that has not finished.
  [[nodiscard]] const endpoint::Session* find_session() const {
    return sessions_.find_session(destination_.connection_id);
  }
  [[nodiscard]] endpoint::Destination& get_destination() { return destination_; }
  [[nodiscard]] const endpoint::Destination& get_destination() const { return destination_; }
  [[nodiscard]] PeerId get_gateway() const { return gateway_; }
  [[nodiscard]] bool is_listed() const { return !members_.empty(); }
  [[nodiscard]] bool has_been_connected() const { return open_time_ != kNever; }
  [[nodiscard]] Epoch get_latest_epoch() const { return search_.get_latest_epoch(); }
  void set_epoch_limit(Epoch limit) { search_.set_epoch_limit(limit); }

 private:
  void open_session(TimePoint now, const endpoint::SessionSetup& setup);
  void update_session(TimePoint now, endpoint::Session& session);
  /// Leaves a draining gateway once the robots have moved, and no datagram arrives.
  void follow_drain(TimePoint now, endpoint::Session& session);

  const robot::RobotCoreConfig& config_;
  const robot::LocalPaths& paths_;
  endpoint::SessionTable& sessions_;
  robot::GatewaySearch search_;
  endpoint::Destination destination_;
  std::vector<PeerId> members_;  ///< The link's entries that the gateway list has.
  PeerId gateway_{};
  bool is_stopped_ = true;
  TimePoint open_time_ = kNever;  ///< Of the latest session.
  PathId first_path_{};           ///< Of that session.
  /// When its first subflow must be established, or when to leave its draining gateway.
  TimePoint timeout_ = kNever;
  SequenceNumber receive_count_ = 0;  ///< When the time to leave was set.
};

}  // namespace mpdgram::station
