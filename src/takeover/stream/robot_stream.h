#pragma once

#include "takeover/stream/stream_receiver.h"

namespace mpdgram::takeover {

/// What a subscriber receives of one robot through any gateways: the robot's datagrams, and for an
/// observer the commands of whoever holds the lease.
class RobotStream {
 public:
  using DeliveryHandler = std::function<void(Direction, const Delivery&)>;
  using GapHandler = std::function<void(Direction, std::uint64_t count)>;

  /// Neither handler may call this object.
  RobotStream(std::string robot_name, const DeliveryHandler& handle_delivery,
              const GapHandler& handle_gap);

  /// Takes each status of the selected instance. The two sets have the channels whose datagrams and
  /// commands the subscriber now expects, so that a missing one is a gap.
  void handle_status(TimePoint now, const LeaseStatus& status, const ChannelSet& expected_channels,
                     const ChannelSet& expected_command_channels = {});
  /// `delivery` has carried `datagram`. Returns false if that is of another robot or instance.
  bool handle_datagram(TimePoint now, const Delivery& delivery, const RelayedDatagram& datagram);
  /// See StreamReceiver. Only handle_datagram can make get_next_timeout earlier.
  void release_datagrams(TimePoint now, TimePoint horizon) {
    uplink_.release_datagrams(now, horizon);
    commands_.release_datagrams(now, horizon);
  }

  [[nodiscard]] TimePoint get_next_timeout() const {
    return std::min(uplink_.get_next_timeout(), commands_.get_next_timeout());
  }
  /// Returns nothing before the first status.
  [[nodiscard]] std::optional<StreamId> get_id() const { return id_; }

 private:
  /// Returns false if `command_term` is that of an earlier lease.
  bool follow_term(TimePoint now, std::uint64_t command_term);

  std::string robot_name_;
  std::optional<StreamId> id_;
  StreamReceiver uplink_;
  StreamReceiver commands_;
  std::uint64_t command_term_ = 0;  ///< Of `commands_`. See RelayedDatagram.
  ChannelSet command_channels_;
};

}  // namespace mpdgram::takeover
