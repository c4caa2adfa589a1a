#pragma once

#include <map>

#include "takeover/stream/stream_receiver.h"

namespace mpdgram::takeover {

/// What a subscriber receives of one robot through any gateways: the robot's datagrams, and for an
/// observer the commands of each lease. Those have their gaps also after their lease has ended.
class RobotStream {
 public:
  using DeliveryHandler = std::function<void(Direction, const Delivery&)>;
  /// See StreamReceiver::GapHandler.
  using GapHandler = std::function<void(Direction, std::uint64_t count, std::uint64_t miss_count)>;

  /// Neither handler may call this object.
  RobotStream(std::string robot_name, DeliveryHandler handle_delivery, GapHandler handle_gap);

  /// Takes each status of the selected instance. The two sets have the channels whose datagrams and
  /// commands the subscriber now expects, so that a missing one is a gap. `is_holder` is true if
  /// `status` names the subscriber's lease ID.
  void handle_status(TimePoint now, const LeaseStatus& status, const ChannelSet& expected_channels,
                     const ChannelSet& expected_command_channels = {}, bool is_holder = false);
  /// See StreamReceiver.
  void unsubscribe_channels(Direction direction, const ChannelSet& channels);
  /// Excludes the commands of `lease_id`, which the subscriber itself sends, from the gaps.
  void exclude_lease(LeaseId lease_id);
  /// `delivery` has carried `datagram`. Returns false if that is of another robot or instance.
  bool handle_datagram(TimePoint now, const Delivery& delivery, const RelayedDatagram& datagram);
  /// See StreamReceiver. Only handle_datagram can make get_next_timeout earlier.
  void release_datagrams(TimePoint now, TimePoint horizon);

  [[nodiscard]] TimePoint get_next_timeout() const;
  /// Returns nothing before the first status.
  [[nodiscard]] std::optional<StreamId> get_id() const { return id_; }

 private:
  struct LeaseCommands : StreamReceiver {
    using StreamReceiver::StreamReceiver;

    TimePoint update_time;
    std::uint64_t lease_id_digest = 0;  ///< 0 until a status has listed the lease.
    ChannelSet early_channels;          ///< Those that were expected while its start was unknown.
  };

  void start_instance(const LeaseStatus& status);
  /// `command_term` is as in RelayedDatagram.
  [[nodiscard]] LeaseCommands& find_or_add_commands(TimePoint now, std::uint64_t command_term);

  std::string robot_name_;
  DeliveryHandler handle_delivery_;
  GapHandler handle_gap_;
  std::optional<StreamId> id_;
  StreamReceiver uplink_;
  std::map<std::uint64_t, LeaseCommands> commands_;  ///< By RelayedDatagram::command_term.
  /// Of the latest command that has arrived. Only that lease's commands can still be delivered.
  std::uint64_t arrival_term_ = 0;
  /// The leases of later terms began after the subscription, so their gaps start at index 0.
  std::uint64_t subscription_term_ = 0;
  ChannelSet command_channels_;
  std::vector<std::uint64_t> excluded_digests_;  ///< The oldest is first.
};

}  // namespace mpdgram::takeover
