#pragma once

#include <deque>

#include "core/endpoint/session.h"
#include "core/gateway/robot_registry.h"
#include "core/handshake/list_transfer.h"
#include "core/membership/signed_list.h"

namespace mpdgram::gateway {

/// The gateway list that a gateway announces on its connections, and serves outside them.
class GatewayListPublisher {
 public:
  /// `robots` must outlive the publisher.
  GatewayListPublisher(const PublicKey& current_key, RobotRegistry& robots, RandomSource& random);

  void set_list(const membership::SignedList& list);
  [[nodiscard]] const wire::GatewayListId& get_list_id() const { return list_.id; }
  void announce_list(endpoint::Session& session) const {
    session.get_connection().offer_gateway_list(list_.id);
  }

  /// Returns the answer to the query `packet`, which `robot` has authenticated with `header_key`.
  [[nodiscard]] handshake::ListOffer make_offer(TimePoint now, const ReceivedPacket& packet,
                                                ConnectionId request_id, PeerId robot,
                                                const crypto::Secret& header_key);
  [[nodiscard]] std::optional<DropReason> handle_part_request(TimePoint now,
                                                              const ReceivedPacket& packet,
                                                              const wire::PacketView& view);
  [[nodiscard]] std::optional<Transmit> poll_transmit(std::span<std::byte> buffer);

  /// Returns how often a robot has confirmed the answer to a query.
  [[nodiscard]] std::uint64_t get_query_count() const { return query_count_; }
  /// Clears `uses_previous_key` if the robot has saved a list with the current key.
  void complete_statistics(ConnectionStatistics& connection) const;

 private:
  struct TicketContent {
    TimePoint issue_time;
    PeerId robot{};
    crypto::Secret header_key;
  };
  /// The unsent parts of one PartRequest.
  struct Window {
    Route route;
    ConnectionId request_id{};
    crypto::Aead key;
    std::size_t next_index = 0;
    std::bitset<handshake::kListWindowSize> parts;  ///< Counted from `next_index`.
  };

  [[nodiscard]] const crypto::Aead& get_ticket_key();
  [[nodiscard]] std::optional<TicketContent> open_ticket(handshake::ListTicket ticket,
                                                         const SocketAddress& source,
                                                         ConnectionId request_id);

  PublicKey current_key_;
  RobotRegistry& robots_;
  RandomSource& random_;
  membership::SignedList list_;  ///< Empty without a list.
  bool has_current_key_ = false;
  std::optional<crypto::Aead> ticket_key_;
  std::uint64_t ticket_count_ = 0;  ///< The nonce of the next ticket.
  std::uint64_t query_count_ = 0;
  std::deque<Window> windows_;
};

}  // namespace mpdgram::gateway
