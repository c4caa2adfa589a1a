#pragma once

#include "core/path/connection_context.h"
#include "core/path/path.h"
#include "core/send/scheduler.h"

namespace mpdgram::feedback {

/// Decides when a path that carries no data is probed. Probes keep its estimates and NAT mappings
/// fresh, find out when a failed path returns, and tell a dead path from a silent peer.
class Prober {
 public:
  Prober(path::ConnectionContext& context, const path::Paths& paths)
      : context_(context), paths_(paths) {}

  void handle_packet_received(TimePoint now, bool is_data) {
    // Only an acknowledgement answers a robot, so it must go on to probe its other paths.
    if (!context_.config.is_robot || paths_.size() < 2) {
      handle_answer();
    }
    if (is_data) {
      latest_data_arrival_ = now;
    }
  }
  void handle_answer() { unanswered_since_ = alarm_time_ = kNever; }
  /// Notes a Data packet or probe on `path`, which the peer may take `delay` to acknowledge.
  void handle_ack_eliciting_sent(TimePoint now, const path::Path& path, Duration delay);
  void handle_path_closed(TimePoint now);
  void request_probes(TimePoint now) { request_time_ = now; }

  /// Returns when `path` is next probed. `idle_interval` is set while this end sends.
  [[nodiscard]] TimePoint get_probe_time(TimePoint now, const path::Path& path,
                                         std::optional<Duration> idle_interval) const;
  /// Takes the receive limits of both ends. Late answers cause probes, which would keep an
  /// overloaded end overloaded, so a limit spaces them. A gateway that sends nothing defers its
  /// probes to a random time after its limit or backlog (journal/gateway-tail-latency.md).
  void update_overload(TimePoint now, bool is_sending, std::optional<std::uint32_t> peer_limit,
                       std::optional<std::uint32_t> own_limit);
  /// Returns the time before which update_overload allows no probe on `path`.
  [[nodiscard]] TimePoint get_earliest_probe_time(TimePoint now, const path::Path& path) const;
  /// Returns true if the arrival of a Data packet could advance a probe.
  [[nodiscard]] bool depends_on_data_arrivals(TimePoint now) const;
  [[nodiscard]] TimePoint get_unanswered_since() const { return unanswered_since_; }

 private:
  [[nodiscard]] Duration get_regular_interval(TimePoint now, const path::Path& path,
                                              std::optional<Duration> idle_interval) const;
  /// Returns the fastest working path if `path` is too slow to show that the peer is reachable,
  /// and else `path`.
  [[nodiscard]] const path::Path& select_reference_path(TimePoint now,
                                                        const path::Path& path) const;
  /// Returns the path whose turn it is to carry a robot's keepalive.
  [[nodiscard]] const path::Path& select_keepalive_path(TimePoint now) const;

  path::ConnectionContext& context_;
  const path::Paths& paths_;
  TimePoint unanswered_since_ = kNever;
  /// When the acknowledgement of `unanswered_since_` has timed out, grace period included.
  TimePoint alarm_time_ = kNever;
  TimePoint keepalive_time_ = kDistantPast;
  TimePoint latest_data_arrival_ = kDistantPast;
  TimePoint request_time_ = kDistantPast;
  TimePoint deferral_end_ = kDistantPast;
  Duration min_interval_{};
  double backoff_jitter_ = 1;
  /// Spreads the probes of a gateway's connections, which a change of limits synchronizes.
  double sparse_jitter_ = 0.75 + (0.5 * context_.draw_fraction());
};

}  // namespace mpdgram::feedback
