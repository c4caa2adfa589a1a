#pragma once

#include <cstdint>
#include <string_view>

#include <fmt/format.h>

#include "api/delivery.h"
#include "base/channel_set.h"
#include "base/log_statement.h"
#include "runtime/log/diagnostics.h"

namespace mpdgram::takeover {

using api::Delivery;
using LogLevel = log::Severity;

/// How often a host calls handle_tick.
inline constexpr Duration kTickInterval = std::chrono::milliseconds{100};

/// A Delivery that owns its payload, and has no relay header.
class HeldDelivery : public Delivery {
 public:
  HeldDelivery() = default;
  explicit HeldDelivery(Delivery delivery)
      : Delivery(std::move(delivery)), bytes_(payload.begin(), payload.end()) {
    payload = bytes_;
    relay_header = {};
  }
  HeldDelivery(HeldDelivery&&) = default;
  HeldDelivery& operator=(HeldDelivery&&) = default;

 private:
  std::vector<std::byte> bytes_;
};

/// The drops of takeover logic that a daemon counts per channel set.
enum class HostDropReason : std::uint8_t { not_lease_holder, relay_overflow, relay_refused };

/// The process around a LeaseServer, a Relay or a TakeoverClient: its applications and its log.
/// The daemons implement it with sockets, and the simulator with test applications.
class Host {
 public:
  virtual ~Host() = default;

  /// Returns the channels of `peer` that an application reads.
  [[nodiscard]] virtual ChannelSet get_read_channels(PeerId peer) const = 0;
  /// Returns a number that increases whenever those may have changed for any peer.
  [[nodiscard]] virtual std::uint64_t get_reader_version() const { return 0; }
  /// Returns the channels that clients have started to read since the previous call, while `peer`
  /// was leased. Such a reader cannot send a request for a keyframe.
  [[nodiscard]] virtual ChannelSet take_new_readers(PeerId /*peer*/) { return {}; }
  /// Returns the result of the endpoints' TransmissionObserver.
  [[nodiscard]] virtual SendId get_logged_send_id(SendToken /*token*/, SendId send_id) const {
    return send_id;
  }
  /// Returns false if an operator's takeover must end when its lease expires.
  [[nodiscard]] virtual bool resumes_expired_lease() const { return true; }
  /// The host confirms the receipt once an application has the datagram.
  virtual void write_delivery(const Delivery& delivery, std::string_view sender_name) = 0;
  virtual void write_event(const Event& event, std::string_view peer_name) = 0;
  virtual void count_drops(HostDropReason reason, std::uint64_t count) = 0;
  virtual void write_log(LogLevel level, const LogStatement& statement,
                         fmt::format_args arguments) = 0;

  template <typename... Arguments>
  void log_message(LogLevel level, LogFormat<Arguments...> format, const Arguments&... arguments) {
    write_log(level, format, fmt::make_format_args(arguments...));
  }
};

}  // namespace mpdgram::takeover
