#pragma once

#include <memory>
#include <string>
#include <vector>

#include "core/connection/control_outbox.h"
#include "core/crypto/connection_secret.h"

namespace mpdgram::connection {

inline constexpr std::size_t kMaxGatewayListTextSize = 1 << 16;

/// Compares as serial numbers (RFC 1982), so that a mistaken version always has a successor. The
/// version 0 stands for no list.
[[nodiscard]] constexpr bool is_newer_version(std::uint64_t version, std::uint64_t reference) {
  return version != 0 && (reference == 0 || static_cast<std::int64_t>(version - reference) > 0);
}

/// A gateway list, which the core does not interpret.
struct PublishedGatewayList {
  std::uint64_t version = 0;
  std::string text;
};

/// Transfers a gateway list over one connection. The robot states the version that it has. If the
/// gateway's is newer, it sends that list, one fragment per round trip. Options are readable on the
/// wire, so the list is encrypted as a whole.
class GatewayListExchange {
 public:
  /// The references must outlive the exchange.
  GatewayListExchange(const crypto::ConnectionSecret& secret, ControlOutbox& outbox)
      : secret_(secret), outbox_(outbox) {}

  /// Returns the version of the robot's list, if the robot has stated it.
  [[nodiscard]] std::optional<std::uint64_t> get_robot_version() const { return robot_version_; }

  // On a robot.
  void announce_version(std::uint64_t version);
  void handle_fragment(const wire::GatewayListFragment& fragment);
  [[nodiscard]] bool has_list() const { return received_text_.has_value(); }
  /// Returns the text of a list once, when it is complete.
  [[nodiscard]] std::optional<std::string> poll_list();

  // On a gateway.
  void offer_list(std::shared_ptr<const PublishedGatewayList> list) { offer_ = std::move(list); }
  void handle_version(std::uint64_t version) { robot_version_ = version; }
  /// Queues the next fragment, if there is one and the robot has confirmed the previous one.
  void queue_fragment();

 private:
  void seal_offer();

  const crypto::ConnectionSecret& secret_;
  ControlOutbox& outbox_;
  std::optional<std::uint64_t> robot_version_;
  std::shared_ptr<const PublishedGatewayList> offer_;  ///< Null once it is sealed or not needed.
  /// Counts the lists of this connection. Each has a key of its own.
  std::uint64_t list_count_ = 0;
  std::vector<std::byte> unsent_bytes_;
  std::vector<std::byte> received_bytes_;
  std::optional<std::string> received_text_;
};

}  // namespace mpdgram::connection
