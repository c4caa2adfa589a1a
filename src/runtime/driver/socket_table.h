#pragma once

#include <map>
#include <memory>
#include <vector>

#include "core/endpoint/endpoint_core.h"
#include "runtime/driver/packet_sender.h"
#include "runtime/io/packet_capture.h"
#include "runtime/io/poller.h"
#include "runtime/io/udp_socket.h"
#include "runtime/paths/path_discovery.h"

namespace mpdgram::driver {

/// An error with which the kernel has refused a packet, or that ICMP has reported.
struct SocketError {
  TimePoint time;
  int error_number = 0;
  bool is_local = false;
};

/// An endpoint's UDP sockets. Moves packets between them and the core.
class SocketTable {
 public:
  /// Sockets are added to `poller` with their PathId as the token. `capture` may be null.
  SocketTable(io::Poller& poller, const io::Clock& clock, std::size_t batch_capacity,
              std::shared_ptr<io::PacketCapture> capture);

  /// Makes `path_id` send from `socket`. Two of its previous sockets keep receiving: the oldest, to
  /// which the peer may still send, and the newest, to which an answer may be on its way.
  /// `open_send_socket` is for the PacketSender. If `is_replaceable`, its result also receives.
  [[nodiscard]] Result<void> add_socket(PathId path_id, io::UdpSocket socket,
                                        SendSocketOpener open_send_socket = {},
                                        bool is_replaceable = false);
  void remove_previous_sockets(PathId path_id) { close_sockets(path_id, 0, 1); }
  void remove_sockets(PathId path_id);
  /// Makes `path_id` send from its oldest socket again, and closes the others.
  void restore_oldest_socket(PathId path_id) { close_sockets(path_id, 1, 0); }
  /// Returns true if `path_id` has several sockets, and the newest has received nothing.
  [[nodiscard]] bool has_unanswered_socket(PathId path_id);
  /// While that is so, the oldest socket sends the datagrams. The newest sends the other packets,
  /// and the oldest repeats those of every `copy_interval`th transmission. After each call, the
  /// newest sends the next packet of either kind, so that it can be answered.
  void test_newest_socket(PathId path_id, unsigned copy_interval);
  /// Makes the newest socket use the source address that is `offset` after that of the oldest.
  void set_source_offset(PathId path_id, std::size_t offset);
  /// Makes the newest socket use the first source address.
  void select_best_source(PathId path_id) { find_entry(path_id)->source_index = 0; }
  /// Returns the newest socket of `path_id`, or null.
  [[nodiscard]] const io::UdpSocket* find_socket(PathId path_id);

  /// Each socket keeps its source address if `routing` has it. Returns true if another one has
  /// become the best, and the newest socket does not use that.
  bool set_routing(PathId path_id, const paths::PathRouting& routing);
  /// Makes `path_id` send to its unverified neighbors from `socket`, until they answer. Their
  /// packets then take no space from the others.
  [[nodiscard]] Result<void> add_neighbor_socket(PathId path_id, io::UdpSocket socket);
  /// While `is_enabled` is false, arriving packets do not make the poller readable, and
  /// receive_packets reads every socket.
  void set_wakeups_enabled(bool is_enabled);

  /// Notes that the poller reported a socket of `path_id`.
  void mark_readable(PathId path_id);
  /// Passes waiting packets to `core`, until a socket has yielded `max_packet_count`. Returns
  /// how many it has read. `shared_batch` replaces the table's own for this call.
  std::size_t receive_packets(endpoint::EndpointCore& core, std::size_t max_packet_count,
                              io::ReceiveBatch* shared_batch = nullptr);
  /// Returns true if receive_packets stopped at its bound.
  [[nodiscard]] bool has_backlog() const;
  /// Sends all the packets that `core` has.
  void transmit_packets(endpoint::EndpointCore& core, TimePoint now);

  /// See UdpSocket::estimate_unsent_bytes. It covers the ordinary sockets of `path_id`.
  [[nodiscard]] std::size_t estimate_unsent_bytes(PathId path_id) const;
  /// Returns the packets that the kernel or the core's LoadMonitor has dropped so far.
  [[nodiscard]] std::uint64_t count_receive_drops() const;
  /// Returns the latest error of a socket of `path_id`.
  [[nodiscard]] std::optional<SocketError> find_error(PathId path_id) const;
  void fill_statistics(Statistics& statistics) const;

 private:
  struct Entry {
    PathId path_id;
    io::UdpSocket socket;
    PacketSender sender;
    bool is_polled = false;
    bool is_readable = false;
    bool is_for_neighbors = false;
    bool is_replaceable = false;
    bool has_received = false;
    bool is_test_due = false;
    unsigned copy_interval = 1;
    unsigned transmission_count = 0;  ///< The batches that it has sent.
    std::size_t source_index = 0;     ///< Modulo the number of a destination's source addresses.

    [[nodiscard]] bool is_ordinary_socket(PathId id) const {
      return path_id == id && !is_for_neighbors;
    }
  };

  /// Returns the newest socket of `path_id`, or null.
  [[nodiscard]] Entry* find_entry(PathId path_id);
  /// Closes the sockets of `path_id`, except its `oldest_count` oldest and `newest_count` newest.
  void close_sockets(PathId path_id, std::ptrdiff_t oldest_count, std::ptrdiff_t newest_count);
  [[nodiscard]] Entry& get_oldest_entry(PathId path_id);
  /// Adapts the sockets of `path_id` to the new order of the source addresses.
  void keep_source_addresses(PathId path_id, std::span<const SocketAddress> previous,
                             std::span<const SocketAddress> current);
  [[nodiscard]] bool is_unverified_neighbor(const Route& route) const;
  /// Returns the socket that sends `transmit`, or null.
  [[nodiscard]] Entry* select_entry(const Transmit& transmit);
  [[nodiscard]] Route apply_source_address(Route route, const Entry& entry) const;
  void copy_to_oldest_socket(const Entry& entry, const Route& route,
                             std::span<const std::byte> packet);
  Result<void> update_polling(Entry& entry, bool is_polled);
  /// Continues on the new socket of the PacketSender, if it has one.
  void replace_socket(Entry& entry);
  std::size_t receive_batch(endpoint::EndpointCore& core, Entry& entry, io::ReceiveBatch& batch);
  void send_batches(endpoint::EndpointCore& core, TimePoint now);

  io::Poller& poller_;
  io::Clock clock_;
  std::shared_ptr<io::PacketCapture> capture_;
  std::vector<Entry> entries_;                     ///< Oldest first.
  std::map<PathId, paths::PathRouting> routings_;  ///< Only those that are not empty.
  std::map<PathId, SocketError> errors_;
  std::set<std::pair<PathId, SocketAddress>> answered_neighbors_;
  io::ReceiveBatch receive_batch_;
  std::array<std::byte, kMaxPacketSize> scratch_buffer_{};
  PathId transmit_path_id_{};  ///< Of the latest packet.
  bool has_wakeups_ = true;
  std::uint64_t send_error_count_ = 0;
  std::uint64_t other_drop_count_ = 0;  ///< By sockets that have since been removed.
  std::uint64_t discard_count_ = 0;     ///< Packets that the core did not admit.
};

}  // namespace mpdgram::driver
