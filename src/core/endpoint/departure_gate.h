#pragma once

#include "core/connection/connection.h"
#include "core/path/estimation/filters.h"

namespace mpdgram::endpoint {

/// Selects the moment at which a connection's sending direction can pass to another connection.
///
/// A receiver delivers nothing from the old connection after a datagram of the new one, which can
/// wait only for its own lifetime. So the old send queue must be short at the switch: it must drain
/// within the shortest lifetime that the application uses. See journal/planned-moves.md.
class DepartureGate {
 public:
  /// `connection` must outlive the gate.
  explicit DepartureGate(const connection::Connection& connection) : connection_(connection) {}

  /// Call it before each batch is offered to the connection. Returns false if the gate limits the
  /// queue, and `batch` would exceed that limit.
  [[nodiscard]] bool admit_offer(TimePoint now, Batch batch, const SendOptions& options);
  /// While `is_limited`, no batch may make the queue long, or exceed the bound of commit_timing.
  void set_limited(bool is_limited);
  /// Gateway only: returns the downlink's part of a permission, and keeps its bound from now on.
  [[nodiscard]] wire::MoveTiming commit_timing(TimePoint now);
  /// Call it after every input to the connection.
  void update_state(TimePoint now);
  /// Returns the least lifetime that a recent batch had left when it was offered.
  [[nodiscard]] Duration get_min_remaining_lifetime() const;
  [[nodiscard]] bool has_long_queue() const { return has_long_queue_; }
  /// Returns true if update_state has no effect until the next offer.
  [[nodiscard]] bool is_idle() const { return !queued_batch_ && !has_long_queue_; }
  /// Returns true if the queue is short, and has either just become so or is expected to stay so.
  [[nodiscard]] bool is_open(TimePoint now) const;

 private:
  struct BatchSample {
    TimePoint time = kDistantPast;
    std::size_t byte_count = 0;
  };

  [[nodiscard]] bool is_queue_long(TimePoint now, std::size_t additional_bytes) const;

  const connection::Connection& connection_;
  Duration min_lifetime_ = kMaxLifetime;
  bool has_long_queue_ = false;
  bool is_limited_ = false;
  Duration flush_time_limit_ = Duration::max();
  /// Of the recent offers. The second leaves out those that met a long queue.
  estimation::WindowedMinimum<2> min_remaining_lifetime_{std::chrono::seconds{5}};
  estimation::WindowedMaximum<2> max_flush_time_{std::chrono::seconds{1}};
  TimePoint long_queue_end_time_ = kDistantPast;
  /// When the latest batch made the queue long, and the time since the one before.
  TimePoint long_batch_time_ = kDistantPast;
  Duration long_batch_interval_{};
  std::optional<BatchSample>
      queued_batch_;        ///< The latest with a long lifetime, until it has left.
  BatchSample slow_batch_;  ///< The latest of those that left slowly.
};

}  // namespace mpdgram::endpoint
