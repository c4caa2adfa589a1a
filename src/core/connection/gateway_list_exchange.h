#pragma once

#include <memory>
#include <string>
#include <vector>

#include "core/connection/control_outbox.h"
#include "core/crypto/connection_secret.h"

namespace mpdgram::connection {

inline constexpr std::size_t kMaxGatewayListTextSize = 1 << 16;

/// A gateway list, which the core does not interpret.
struct PublishedGatewayList {
  wire::GatewayListId id;
  std::string text;
};

/// Transfers a gateway list over one connection. The robot states which list it has. If the
/// gateway's is newer, it sends that list, one fragment per round trip. Options are readable on the
/// wire, so the list is encrypted as a whole.
class GatewayListExchange {
 public:
  /// The references must outlive the exchange.
  GatewayListExchange(const crypto::ConnectionSecret& secret, ControlOutbox& outbox)
      : secret_(secret), outbox_(outbox) {}

  /// Identifies the robot's list, if the robot has stated it.
  [[nodiscard]] const std::optional<wire::GatewayListId>& get_robot_list_id() const {
    return robot_list_id_;
  }
  /// Returns true on a gateway whose list has the version of the robot's, but other content.
  [[nodiscard]] bool has_conflict() const;

  // On a robot.
  void announce_list(const wire::GatewayListId& list_id);
  void handle_fragment(const wire::GatewayListFragment& fragment);
  /// Returns true while a robot has only a part of a list.
  [[nodiscard]] bool is_receiving() const { return !received_bytes_.empty(); }
  [[nodiscard]] bool has_list() const { return received_text_.has_value(); }
  /// Returns the text of a list once, when it is complete.
  [[nodiscard]] std::optional<std::string> poll_list();

  // On a gateway.
  void offer_list(std::shared_ptr<const PublishedGatewayList> list);
  void handle_list_id(const wire::GatewayListId& list_id) { robot_list_id_ = list_id; }
  /// Queues the next fragment, if there is one and the robot has confirmed the previous one.
  void queue_fragment();

 private:
  void seal_offer();

  const crypto::ConnectionSecret& secret_;
  ControlOutbox& outbox_;
  std::optional<wire::GatewayListId> robot_list_id_;
  std::shared_ptr<const PublishedGatewayList> offer_;
  bool is_offer_sealed_ = false;
  /// Counts the lists of this connection. Each has a key of its own.
  std::uint64_t list_count_ = 0;
  std::vector<std::byte> unsent_bytes_;
  std::vector<std::byte> received_bytes_;
  std::optional<std::string> received_text_;
};

}  // namespace mpdgram::connection
