#pragma once

#include "takeover/relay/forwarder.h"
#include "takeover/relay/robot_connection.h"

namespace mpdgram::takeover {

/// The observers of one robot at one gateway. Each batch goes once to each of their workers, and
/// nothing returns from them. They affect the robot only through its ReadChannels events, whose
/// new channels each cost a keyframe.
class ObserverSet {
 public:
  ObserverSet(PeerId robot, Forwarder& forwarder, RobotConnection& connection)
      : robot_(robot), forwarder_(forwarder), connection_(connection) {}

  void set_observers(std::vector<Observer> observers);
  void post_batch(Direction direction, ChannelId channel, const RelayBatch& batch);

  void request_keyframes(const ChannelSet& channels) { keyframe_channels_ |= channels; }
  /// Takes LeaseStatus::observed_channels. A camera must not start before its channel has headers.
  void set_numbered_channels(const ChannelSet& channels) { numbered_channels_ = channels; }
  /// Announces all channels at once, so that a move does not pause a camera.
  void handle_connect();
  /// Changes get_announced_channels if that is due, and returns the channels whose keyframes are.
  /// Beside `other_channels`, that causes at most one event per second, unless it starts a camera
  /// of a robot that is not driven.
  [[nodiscard]] ChannelSet update_announcement(const ChannelSet& other_channels, bool is_driven);

  [[nodiscard]] const ChannelSet& get_channels(Direction direction = Direction::uplink) const {
    return channels_[static_cast<std::size_t>(direction)];
  }
  [[nodiscard]] const ChannelSet& get_announced_channels() const { return announced_channels_; }
  [[nodiscard]] bool has_unnumbered_channels() const {
    return (get_channels() & ~numbered_channels_).any();
  }

 private:
  PeerId robot_;
  Forwarder& forwarder_;
  RobotConnection& connection_;
  std::shared_ptr<const std::vector<Observer>> observers_;
  std::map<std::size_t, ObservedChannels> worker_channels_;  ///< By the worker's index.
  ObservedChannels channels_;
  ChannelSet numbered_channels_;
  ChannelSet announced_channels_;
  ChannelSet keyframe_channels_;
};

}  // namespace mpdgram::takeover
