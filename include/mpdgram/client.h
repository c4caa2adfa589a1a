#pragma once

#include <chrono>
#include <filesystem>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "mpdgram/endpoint.h"

namespace mpdgram {

/// The current gateway of a robot daemon, or the robot that an operator daemon was started for. If
/// it was started without one: the robot of the latest AccessChange with an active lease that
/// poll_event has returned, so a send never goes to a robot of which the application knows nothing.
inline constexpr PeerId kDefaultPeer{std::numeric_limits<std::uint32_t>::max()};
inline constexpr Duration kDefaultReplyTimeout = std::chrono::milliseconds{20};
inline constexpr Duration kMaxReplyTimeout = std::chrono::minutes{1};
inline constexpr Duration kDefaultHintLifetime = std::chrono::seconds{10};
inline constexpr Duration kMaxHintLifetime = std::chrono::minutes{10};

struct ClientConfig {
  /// The daemon's client socket, or the directory that has it as client.sock.
  std::filesystem::path socket_path;
  /// The channels to receive. A client may send on any channel but kReservedChannel.
  std::vector<ChannelId> channels;
  /// The names of the only robots that this client sees. Empty: all. For a gateway daemon, or an
  /// operator daemon that was started without a robot.
  std::vector<std::string> robots;
  /// How long a send or a rate query waits for the daemon's reply. A send without a reply counts as
  /// accepted, and its refusal becomes an OutcomeReport. A rate query returns the previous reply.
  Duration reply_timeout = kDefaultReplyTimeout;
  /// If true, open_client succeeds although no daemon listens yet. The client then behaves as it
  /// does while its daemon restarts.
  bool allows_absent_daemon = false;
};

/// Uses the connections of a robot, gateway or operator daemon on the same host.
///
/// If the daemon ends, the outstanding outcomes are `unknown` and each connection has a Reset. The
/// client attaches again when the daemon returns. Its PeerId and SendId values are its own, with
/// one SendId counter for all peers, and stay valid throughout. Closing it ends no connection.
///
/// A PeerId always stands for the same peer, and a send to a robot reaches no other robot. A robot
/// daemon chooses its gateway itself, so its client may name any gateway to reach the current one.
class Client : public Endpoint {
 public:
  [[nodiscard]] virtual SendResult send_batch(PeerId peer, Batch batch,
                                              const SendOptions& options) = 0;
  [[nodiscard]] SendResult send_batch(Batch batch, const SendOptions& options) {
    return send_batch(kDefaultPeer, batch, options);
  }
  [[nodiscard]] SendResult send(PeerId peer, Payload payload, const SendOptions& options = {}) {
    return send_batch(peer, {&payload, 1}, options);
  }
  [[nodiscard]] SendResult send(Payload payload, const SendOptions& options = {}) {
    return send(kDefaultPeer, payload, options);
  }

  /// Returns the rate for all applications of the connection together.
  [[nodiscard]] SendRate get_send_rate(PeerId peer = kDefaultPeer) {
    return request_rate_share(peer, 0);
  }
  /// Returns this client's share of the connection's rate, at most `max_bits_per_second`, or the
  /// whole rate if that is 0. The rate that other applications leave is divided max-min fairly
  /// among the clients that have requested a share within the last second.
  [[nodiscard]] virtual SendRate request_rate_share(PeerId peer,
                                                    std::uint64_t max_bits_per_second) = 0;

  // For an operator daemon that was started without a robot. Each call waits up to 5 s for the
  // daemon to accept it, and an AccessChange reports the result. Leases and observations belong to
  // the daemon, and outlast the client.

  /// Requests the lease of `robot_name`, and releases that of any other robot.
  [[nodiscard]] virtual Result<PeerId> acquire_lease(std::string_view robot_name) = 0;
  /// Takes effect after the accepted commands. With `robot_name`, it releases no other robot.
  [[nodiscard]] virtual Result<void> release_lease(std::string_view robot_name) = 0;
  [[nodiscard]] Result<void> release_lease() { return release_lease({}); }
  /// Receives the datagrams of `robot_name`, whoever drives it.
  [[nodiscard]] virtual Result<PeerId> observe_robot(std::string_view robot_name) = 0;
  [[nodiscard]] virtual Result<void> unobserve_robot(std::string_view robot_name) = 0;

  // For a robot daemon, as in Robot. The first two wait up to 5 s for the daemon. Their hint lasts
  // for `lifetime`, so that a crashed application leaves nothing behind: repeat it.

  [[nodiscard]] virtual Result<void> set_path_priority(std::string_view path_name,
                                                       unsigned priority, Duration lifetime) = 0;
  [[nodiscard]] Result<void> set_path_priority(std::string_view path_name, unsigned priority) {
    return set_path_priority(path_name, priority, kDefaultHintLifetime);
  }
  [[nodiscard]] virtual Result<void> set_path_available(std::string_view path_name,
                                                        bool is_available, Duration lifetime) = 0;
  [[nodiscard]] Result<void> set_path_available(std::string_view path_name, bool is_available) {
    return set_path_available(path_name, is_available, kDefaultHintLifetime);
  }
  /// Waits like a send, and succeeds without a reply. The daemon ignores a report that is delayed.
  [[nodiscard]] virtual Result<void> report_path_queue(std::string_view path_name,
                                                       std::size_t queued_bytes) = 0;

  /// Fails while the client is not attached, with the cause of the latest failure. The code is
  /// `not_connected` if the daemon is merely not running.
  [[nodiscard]] virtual Result<void> check_attachment() const = 0;
  /// Whether the daemon is a gateway, which has no default peer. False before the first attachment.
  [[nodiscard]] virtual bool is_gateway_client() const = 0;
  /// Returns the peer with `name`, if the daemon has told this client about it.
  [[nodiscard]] virtual std::optional<PeerId> find_peer(std::string_view name) const = 0;
};

/// Attaches to a running daemon. The client's first events describe the existing connections.
[[nodiscard]] Result<std::unique_ptr<Client>> open_client(const ClientConfig& config);

}  // namespace mpdgram
