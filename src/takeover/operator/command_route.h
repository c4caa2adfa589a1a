#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/rate_limiter.h"
#include "takeover/operator/link.h"

namespace mpdgram::takeover {

/// Selects the link that carries an operator's commands.
///
/// A robot delivers nothing from its old gateway after a datagram from the new one, which can wait
/// only until its own deadline. So in a planned move, a batch takes the new link only if no long
/// batch with a later deadline may still be on the old one. A barrier request and its BarrierAnswer
/// prove that the old gateway has transmitted the last of those.
class CommandRoute {
 public:
  struct Selection {
    Link* link = nullptr;
    bool is_long = false;  ///< The batch may outlive later commands on its way.
  };

  /// Changes the link at once.
  void set_link(Link& link);
  /// Has update_link change to `link`. In a planned move, it waits for a BarrierAnswer while the
  /// old gateway is responsive.
  void request_link(Link& link, bool is_planned_move);
  /// Returns true if the gateways need a LeaseRequest now: the link has changed, or a barrier is
  /// due.
  [[nodiscard]] bool update_link();

  /// While `is_limited`, long batches are admitted only in amounts that need no barrier. Returns
  /// true if that is a change.
  bool set_limited(bool is_limited) { return std::exchange(is_limited_, is_limited) != is_limited; }
  [[nodiscard]] bool is_limited() const { return is_limited_; }
  /// Returns the link for a batch with the application's `options`. Returns nothing if that limit
  /// refuses it, or if it must take the new link and could not wait for the old one.
  [[nodiscard]] std::optional<Selection> select_link(Batch batch, const SendOptions& options);
  /// Notes that the link has accepted that batch, which ends the first `command_count` commands.
  void record_batch(Selection selection, const SendOptions& options, std::uint64_t command_count);
  void handle_answer(const Link& link, const BarrierAnswer& answer);

  /// Returns true while a change of the link is pending.
  [[nodiscard]] bool is_changing() const { return next_.link != nullptr; }
  /// Returns true if no BarrierAnswer covers the latest long batch. Barriers before a move spare
  /// it a round trip of waiting for a batch that has long arrived.
  [[nodiscard]] bool needs_barrier() const { return current_.long_batch.command_count != 0; }
  /// See OperatorState::is_ready_for_move.
  [[nodiscard]] bool is_ready_for_move() const { return is_limited_ && !needs_barrier(); }
  /// Returns null until the robot has answered.
  [[nodiscard]] Link* get_link() const { return current_.link; }

 private:
  /// The latest batch that may outlive later commands, until it is answered.
  struct LongBatch {
    std::uint64_t command_count = 0;
    TimePoint deadline = TimePoint::min();  ///< The latest of this batch and the earlier ones.
    bool has_barrier = false;
  };
  struct Route {
    Link* link = nullptr;
    LongBatch long_batch;
    std::set<std::uint16_t> used_subchannels;
  };

  /// Returns true if the current link may carry a batch that outlives a command which is sent now.
  [[nodiscard]] bool has_long_batch() const;
  /// Returns true if `batch` is within the amounts that need no barrier, and then counts it.
  [[nodiscard]] bool charge_small_batch(Batch batch, const SendOptions& options);

  Route current_;
  Route next_;
  bool is_planned_move_ = false;
  bool is_limited_ = false;
  RateLimiter byte_limiter_;
  Duration min_lifetime_ = kDefaultLifetime;
  std::map<std::uint16_t, Duration> min_lifetimes_;  ///< By get_command_subchannel.
};

}  // namespace mpdgram::takeover
