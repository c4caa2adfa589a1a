#pragma once

#include <optional>
#include <utility>

#include <boost/container/small_vector.hpp>

#include "base/channel_set.h"
#include "base/disposition.h"
#include "core/endpoint/read_result.h"
#include "core/path/estimation/filters.h"
#include "mpdgram/datagram.h"

namespace mpdgram::endpoint {

/// Tracks which taken datagrams of a connection a local application may still read. A planned move
/// waits for those.
class ReadTracker {
 public:
  /// Sets the channels that no local application reads, but an operator may.
  void set_relay_only_channels(const ChannelSet& channels) { relay_only_channels_ = channels; }

  void record_take(TimePoint now, const DeliveryId& id);
  void record_release(TimePoint now, const DeliveryId& id, ReadResult result);
  void record_settlement(TimePoint now, const DeliveryId& id, Disposition disposition);

  /// Returns the value for PhaseNotice::unsettled_channels.
  [[nodiscard]] ChannelSet get_pending_channels() const;
  /// Returns true if an application may still read a datagram that another reader has confirmed, or
  /// a stalled one a datagram that a relay has.
  [[nodiscard]] bool has_withdrawable_copies() const;
  /// Returns true if a channel is pending whose latest released datagram an application has read.
  [[nodiscard]] bool awaits_applications() const;
  /// Returns the longest recent time from a datagram's take to its last read.
  [[nodiscard]] Duration get_max_read_time() const { return max_read_time_.get_value(); }
  /// Returns the channels that a move must hold until the deadlines of their datagrams.
  [[nodiscard]] ChannelSet get_stalled_channels() const;
  /// Returns the channels that have a working reader, which may be an operator.
  [[nodiscard]] ChannelSet get_delivered_channels() const;

 private:
  struct Channel {
    std::uint32_t unreleased_count = 0;
    std::uint32_t unsettled_count = 0;
    ReadResult latest_result = ReadResult::read;
    bool is_latest_delivered = false;  ///< Of the latest settled datagram.
    /// One datagram at a time measures how long applications need.
    std::optional<std::pair<SequenceNumber, TimePoint>> sample;
  };

  [[nodiscard]] bool is_held(ChannelId id, const Channel& channel) const {
    return !relay_only_channels_[id] && channel.unreleased_count > 0;
  }
  [[nodiscard]] bool is_pending(ChannelId id, const Channel& channel) const;
  /// Returns the channels for whose identifier and state `predicate` returns true.
  template <typename Predicate>
  [[nodiscard]] ChannelSet select_channels(Predicate predicate) const {
    ChannelSet selected;
    for (const auto& [id, channel] : channels_) {
      selected[id] = predicate(id, channel);
    }
    return selected;
  }
  void end_sample(TimePoint now, Channel& channel, SequenceNumber sequence, bool is_valid);

  /// Returns the state of the channel `id`, which is added if it is new.
  [[nodiscard]] Channel& get_channel(ChannelId id);

  /// Searched linearly, since a robot uses few channels. The first one needs no further cache miss.
  boost::container::small_vector<std::pair<ChannelId, Channel>, 1> channels_;
  ChannelSet relay_only_channels_;
  estimation::WindowedMaximum<2> max_read_time_{std::chrono::milliseconds{500}};
};

}  // namespace mpdgram::endpoint
