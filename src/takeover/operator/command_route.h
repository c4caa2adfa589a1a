#pragma once

#include "takeover/operator/link.h"

namespace mpdgram::takeover {

/// Selects the link that carries an operator's commands.
///
/// A robot delivers nothing from its old gateway after a datagram from the new one, and a command
/// can wait there only for its own lifetime. A batch of several packets may need longer than that
/// for its two legs. So in a planned move the commands keep the old link until its gateway has
/// transmitted the last such batch, which a barrier request and its BarrierAnswer prove.
class CommandRoute {
 public:
  /// Changes the link at once.
  void set_link(Link& link);
  /// Has update_link change to `link`. In a planned move, it waits for a BarrierAnswer until
  /// `barrier_deadline` at the latest, and only while the old gateway is responsive.
  void request_link(Link& link, std::optional<TimePoint> barrier_deadline);
  /// Returns true if the gateways need a LeaseRequest now: the link has changed, or a barrier is
  /// due.
  [[nodiscard]] bool update_link();

  /// Records a `batch` that the link has accepted, and which ends the first `command_count`
  /// commands.
  void record_batch(Batch batch, std::uint64_t command_count, TimePoint deadline);
  void handle_answer(const Link& link, const BarrierAnswer& answer);

  /// Returns true while a change of the link is pending.
  [[nodiscard]] bool is_changing() const { return next_link_ != nullptr; }
  /// Returns true if no BarrierAnswer covers the latest large batch. Barriers before a move spare
  /// it a round trip of waiting for a batch that has long arrived.
  [[nodiscard]] bool needs_barrier() const { return large_batch_.command_count != 0; }
  /// Returns null until the robot has answered.
  [[nodiscard]] Link* get_link() const { return link_; }

 private:
  /// The latest batch of several packets that may still be on its way through `link_`.
  struct LargeBatch {
    std::uint64_t command_count = 0;
    TimePoint deadline = TimePoint::min();  ///< The latest of this batch and the earlier ones.
    bool has_barrier = false;
  };

  Link* link_ = nullptr;
  Link* next_link_ = nullptr;
  std::optional<TimePoint> barrier_deadline_;  ///< Empty unless the move is planned.
  LargeBatch large_batch_;
};

}  // namespace mpdgram::takeover
