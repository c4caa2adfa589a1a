#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "base/receipt_format.h"
#include "daemon/channels/channel_host.h"

namespace mpdgram::daemon {

class ReceiptTracker;

/// The socket on which one worker gets the receipts of all its channels. It carries no payloads.
class ReceiptPort {
 public:
  /// No channel has a source port in this range, so a receipt for an earlier process is no reply.
  static constexpr std::uint16_t kFirstPort = 28672;
  static constexpr std::uint16_t kLastPort = 29695;
  static constexpr std::uint64_t kPollerToken = ChannelHost::kTimerToken - 1;

  explicit ReceiptPort(ChannelHost& host) : host_(host), secret_(host.draw_secret()) {}

  /// Binds the first free port of the range for which `is_reserved` is false.
  [[nodiscard]] Result<void> open_socket(absl::FunctionRef<bool(std::uint16_t)> is_reserved);
  /// Passes the waiting receipts to their trackers. Returns false if more may be waiting.
  bool read_receipts();
  /// Returns true if `datagram` is a receipt with a token of this port.
  [[nodiscard]] bool is_receipt(std::span<const std::byte> datagram) const;

  /// Returns the identifier of `tracker`, which must be removed before its destruction.
  [[nodiscard]] std::uint32_t add_tracker(ReceiptTracker& tracker);
  void remove_tracker(std::uint32_t tracker_id) { trackers_.erase(tracker_id); }

  /// Returns a header without a deadline and a token. Needs the socket.
  [[nodiscard]] receipts::Header make_header(std::uint8_t flags) const;
  /// Returns the token of a tracker's datagram `index`. `nonce` is a result of draw_nonce.
  [[nodiscard]] receipts::Token make_token(std::uint32_t tracker_id, std::uint32_t index,
                                           std::uint32_t nonce) const;
  [[nodiscard]] std::uint32_t draw_nonce() const { return host_.draw_secret(); }

 private:
  ChannelHost& host_;
  std::uint32_t secret_;
  std::unique_ptr<ChannelSocket> socket_;
  absl::flat_hash_map<std::uint32_t, ReceiptTracker*> trackers_;
  std::uint32_t next_tracker_id_ = 0;
};

}  // namespace mpdgram::daemon
