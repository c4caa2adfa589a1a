#include "takeover/stream/robot_stream.h"

namespace mpdgram::takeover {

RobotStream::RobotStream(std::string robot_name, const DeliveryHandler& handle_delivery,
                         const GapHandler& handle_gap)
    : robot_name_(std::move(robot_name)),
      uplink_(std::bind_front(handle_delivery, Direction::uplink),
              std::bind_front(handle_gap, Direction::uplink)),
      commands_(std::bind_front(handle_delivery, Direction::commands),
                std::bind_front(handle_gap, Direction::commands)) {
  commands_.share_output(uplink_);
}

void RobotStream::handle_status(TimePoint now, const LeaseStatus& status,
                                const ChannelSet& expected_channels,
                                const ChannelSet& expected_command_channels) {
  if (const StreamId id = get_stream_id(robot_name_, status.identity.instance);
      std::exchange(id_, id) != id) {
    uplink_.reset_stream({});
    commands_.reset_stream({});
    command_term_ = 0;
    command_channels_.reset();
  }
  uplink_.handle_progress(now, status.progress, expected_channels);
  if (follow_term(now, std::uint64_t{status.term} + 1)) {
    command_channels_ = expected_command_channels;
    commands_.handle_progress(now, status.command_progress, command_channels_);
  }
}

bool RobotStream::handle_datagram(TimePoint now, const Delivery& delivery,
                                  const RelayedDatagram& datagram) {
  if (datagram.stream != id_) {
    return false;
  }
  Delivery unwrapped = delivery;
  unwrapped.payload = datagram.payload;
  if (datagram.command_term == 0) {
    uplink_.insert_datagram(now, datagram.header, std::move(unwrapped));
  } else if (follow_term(now, datagram.command_term)) {
    commands_.insert_datagram(now, datagram.header, std::move(unwrapped));
  }
  return true;
}

bool RobotStream::follow_term(TimePoint now, std::uint64_t command_term) {
  if (command_term > command_term_) {
    command_term_ = command_term;
    commands_.flush_datagrams(now);
    commands_.reset_stream(command_channels_);
  }
  return command_term == command_term_;
}

}  // namespace mpdgram::takeover
