#pragma once

#include <memory>
#include <vector>

#include "core/endpoint/endpoint_core.h"
#include "runtime/driver/overload_policy.h"
#include "runtime/io/packet_capture.h"
#include "runtime/io/poller.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::runtime {

/// An endpoint's UDP sockets, one per PathId. Moves packets between them and the core.
class SocketTable {
 public:
  /// Sockets are added to `poller` with their PathId as the token. `capture` may be null.
  SocketTable(io::Poller& poller, const io::Clock& clock, std::size_t batch_capacity,
              std::shared_ptr<io::PacketCapture> capture);

  [[nodiscard]] Result<void> add_socket(PathId path_id, io::UdpSocket socket);
  void remove_socket(PathId path_id);
  /// While `is_enabled` is false, arriving packets do not make the poller readable, and
  /// receive_packets reads every socket.
  void set_wakeups_enabled(bool is_enabled);

  /// Notes that the poller reported the socket of `path_id`.
  void mark_readable(PathId path_id);
  /// Passes a bounded number of waiting packets to `core`, and returns that number.
  std::size_t receive_packets(endpoint::EndpointCore& core);
  /// Returns true if receive_packets stopped at its bound.
  [[nodiscard]] bool has_backlog() const;
  /// Sends all the packets that `core` has.
  void transmit_packets(endpoint::EndpointCore& core, TimePoint now);

  void fill_statistics(Statistics& statistics) const;

 private:
  struct Entry {
    PathId path_id;
    io::UdpSocket socket;
    bool is_polled = false;
    bool is_readable = false;
    OverloadPolicy overload_policy;
  };

  [[nodiscard]] Entry* find_entry(PathId path_id);
  Result<void> update_polling(Entry& entry, bool is_polled);
  std::size_t receive_batch(endpoint::EndpointCore& core, Entry& entry);
  void send_batch(Entry* entry);

  io::Poller& poller_;
  io::Clock clock_;
  std::shared_ptr<io::PacketCapture> capture_;
  std::vector<Entry> entries_;
  io::ReceiveBatch receive_batch_;
  io::SendBatch send_batch_;
  bool has_wakeups_ = true;
  std::uint64_t send_error_count_ = 0;
  /// Packets dropped under overload, or by sockets that have since been removed.
  std::uint64_t other_drop_count_ = 0;
};

}  // namespace mpdgram::runtime
