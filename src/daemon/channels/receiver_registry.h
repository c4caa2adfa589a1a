#pragma once

#include <map>
#include <memory>

#include "daemon/channels/receiver_group.h"

namespace mpdgram::daemon {

/// The ReceiverGroup of each address that one worker sends to. A listing walks the kernel's whole
/// table of sockets, so one serves all groups.
class ReceiverRegistry {
 public:
  /// `inspector` must outlive the object.
  explicit ReceiverRegistry(SocketInspector& inspector) : inspector_(inspector) {}

  /// Returns the group of the socket `cookie`. If that is new, the next update_groups is due.
  [[nodiscard]] std::shared_ptr<const ReceiverGroup> find_or_create_group(
      const SocketAddress& destination, std::uint64_t cookie);
  /// Lists the sockets if that is due. Must directly follow SocketInspector::find_socket.
  void update_groups(TimePoint now);

 private:
  SocketInspector& inspector_;
  std::map<SocketAddress, std::shared_ptr<ReceiverGroup>> groups_;
  TimePoint next_listing_time_ = kDistantPast;
  Duration listing_duration_{};  ///< Of the latest listing.
};

}  // namespace mpdgram::daemon
