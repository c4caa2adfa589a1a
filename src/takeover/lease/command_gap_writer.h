#pragma once

#include <optional>
#include <utility>

#include "takeover/host.h"

namespace mpdgram::takeover {

/// Reports lost commands to a robot's applications. A command that was lost before the robot's leg
/// has no sequence number, so its Gap takes that of a control message, which no application gets.
class CommandGapWriter {
 public:
  explicit CommandGapWriter(Host& host) : host_(host) {}

  /// Notes that the applications have got `gap` of the connection `epoch`.
  void record_gap(TimePoint now, Epoch epoch, const Gap& gap) {
    gap_time_ = now;
    gap_position_ = {epoch, gap.first_sequence};
  }
  /// Makes a gap of `delivery`.
  void write_gap(TimePoint now, const Delivery& delivery, std::string_view gateway_name) {
    write_event(now, make_gap_event(delivery), gateway_name);
  }
  /// `has_loss` is true if the control message `delivery` has revealed a loss.
  void handle_control_message(TimePoint now, const Delivery& delivery, bool has_loss,
                              std::string_view gateway_name) {
    if (has_loss || is_gap_due_) {
      write_gap(now, delivery, gateway_name);
    } else {
      spare_gap_ = make_gap_event(delivery);
    }
  }
  /// Call it before the applications get the command `delivery`. `interval` is
  /// Command::interval.
  void handle_command(TimePoint now, const Delivery& delivery, Duration interval, bool has_loss,
                      std::string_view gateway_name) {
    const TimePoint latest_predecessor_send_time = now - kMinTransitTime - interval;
    const bool follows_gap =
        gap_time_ >= latest_predecessor_send_time && gap_position_ > command_position_;
    is_gap_due_ = is_gap_due_ || (has_loss && !follows_gap);
    command_position_ = {delivery.epoch, delivery.sequence};
    if (const auto spare = std::exchange(spare_gap_, std::nullopt);
        is_gap_due_ && spare && spare->epoch == delivery.epoch) {
      write_event(now, *spare, gateway_name);
    }
  }

 private:
  using Position = std::pair<Epoch, SequenceNumber>;

  /// Over both legs. It covers the time between a Gap and the datagram that has waited behind it.
  static constexpr Duration kMinTransitTime = std::chrono::milliseconds{1};

  [[nodiscard]] static Event make_gap_event(const Delivery& delivery) {
    return {delivery.peer, delivery.epoch, Gap{delivery.sequence, 1}};
  }
  void write_event(TimePoint now, const Event& event, std::string_view gateway_name) {
    is_gap_due_ = false;
    spare_gap_.reset();
    record_gap(now, event.epoch, std::get<Gap>(event.detail));
    host_.write_event(event, gateway_name);
  }

  Host& host_;
  bool is_gap_due_ = false;
  std::optional<Event> spare_gap_;  ///< For a control message after the latest command and gap.
  TimePoint gap_time_ = TimePoint::min();
  Position gap_position_;
  Position command_position_;
};

}  // namespace mpdgram::takeover
