#pragma once

#include <array>
#include <functional>
#include <map>

#include "base/deadline_queue.h"
#include "takeover/host.h"

namespace mpdgram::takeover {

/// Passes datagrams and gaps to a robot's applications with increasing (epoch, sequence number).
///
/// Everything keeps its connection's numbers if they are still unused, as they always are without a
/// takeover. But a command that was lost before the robot's leg has none, a command may wait while
/// later datagrams pass, and in a planned move a driven robot receives from both gateways at once.
/// A datagram of a gateway's application always keeps its peer and its epoch.
class DownlinkWriter {
 public:
  using Position = std::pair<Epoch, SequenceNumber>;

  /// Takes a Command message that has waited. It is empty unless a gateway's applications may send
  /// during a lease, so that no command waits for them.
  using CommandHandler = std::function<void(const Delivery&)>;

  DownlinkWriter(const api::InternalRobot& robot, Host& host, CommandHandler resume_command = {})
      : robot_(robot), host_(host), resume_command_(std::move(resume_command)) {}

  void start_connection(PeerId peer, Epoch epoch) { connections_[epoch_ = epoch] = {peer}; }
  void end_connection(Epoch epoch) { connections_.erase(epoch); }

  /// Returns true if the Command message `delivery` from the new gateway waits as a datagram of
  /// that gateway's applications does, for at most half of its remaining lifetime.
  [[nodiscard]] bool hold_command(TimePoint now, const Delivery& delivery);
  /// A command that can wait no longer takes a number of the old connection.
  void write_command(Delivery delivery, std::string_view operator_name);
  /// Takes a datagram of a gateway's application. That has no stream, so one from the new gateway
  /// waits for InternalRobot::awaits_old_applications, but not until it is late.
  void write_gateway_datagram(TimePoint now, const Delivery& delivery,
                              std::string_view gateway_name);
  /// `epoch` and `gap` are the connection's. With epoch 0, only the count matters.
  void write_gap(Epoch epoch, const Gap& gap, std::string_view peer_name);
  /// Returns the end of the numbers that were not the connection's own.
  [[nodiscard]] const Position& get_renumbered_end() const { return renumbered_end_; }

  /// Also call it after each run of the endpoint.
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_timeout() const { return held_.get_earliest_deadline(); }

 private:
  enum class Source : std::uint8_t { gateway, operator_station };
  enum class BatchState : std::uint8_t { ended, open, interrupted };
  struct Connection {
    PeerId peer{};
    SequenceNumber next_sequence = 0;
  };

  /// Returns true if `epoch` is the newest, and a datagram of an older one may still be delivered.
  [[nodiscard]] bool awaits_old_applications(Epoch epoch) const {
    return epoch == epoch_ && gateway_epoch_ != epoch_ && robot_.awaits_old_applications();
  }
  /// Returns false if `delivery` need not wait, for the old gateway or behind a held one.
  bool hold_delivery(const Delivery& delivery, std::string_view gateway_name, TimePoint due_time);
  void write_in_order(const Delivery& delivery, std::string_view gateway_name, bool is_late);
  /// A held datagram may be due inside the other source's batch, whose rest then becomes a gap.
  void write_delivery(Delivery delivery, std::string_view sender_name, Source source);
  /// Returns the first of `count` unused numbers from `position`, or nothing if they would be of a
  /// connection that has ended.
  [[nodiscard]] std::optional<Position> allocate_sequences(const Position& position,
                                                           std::uint64_t count);

  const api::InternalRobot& robot_;
  Host& host_;
  CommandHandler resume_command_;
  Epoch epoch_ = 0;                          ///< Of the newest connection.
  std::map<Epoch, Connection> connections_;  ///< Those that have not ended.
  Epoch written_epoch_ = 0;                  ///< Of the latest allocation.
  Position renumbered_end_;
  Epoch gateway_epoch_ = 0;  ///< Of the latest datagram of a gateway's application.
  DeadlineQueue<std::pair<HeldDelivery, std::string>> held_;  ///< With the gateway's name.
  /// By Priority and Source.
  std::array<std::array<BatchState, 2>, kPriorityCount> batch_states_{};
};

}  // namespace mpdgram::takeover
