#pragma once

#include <array>
#include <map>
#include <memory>

#include "daemon/channels/background_lister.h"
#include "daemon/channels/receiver_group.h"

namespace mpdgram::daemon {

/// The ReceiverGroup of each address that one worker sends to. A listing walks the kernel's whole
/// table of sockets, so one serves all groups, and a slow one is left to a BackgroundLister.
class ReceiverRegistry {
 public:
  /// `inspector` must outlive the object.
  ReceiverRegistry(SocketInspector& inspector, std::shared_ptr<BackgroundLister> lister)
      : inspector_(inspector), lister_(std::move(lister)) {}

  /// Returns the group of the socket `cookie`. If that is new, the next update_groups is due.
  [[nodiscard]] std::shared_ptr<ReceiverGroup> find_or_create_group(
      const SocketAddress& destination, std::uint64_t cookie);
  /// Lists the sockets if that is due. Must directly follow SocketInspector::find_socket.
  void update_groups(TimePoint now);

  /// Returns the interval at which the worker's own listings take a small part of its time.
  [[nodiscard]] Duration get_listing_interval() const;
  /// Proves that the groups know each socket that existed at `time`, from a listing or from the
  /// report of its closure.
  [[nodiscard]] Proof prove_sockets_known(TimePoint time) const;
  /// Returns when the kernel last failed to report the closed sockets.
  [[nodiscard]] TimePoint get_report_failure_time() const { return report_failure_time_; }

 private:
  struct ListingTimes {
    TimePoint start_time;
    TimePoint end_time;
  };

  void apply_listing(SocketListing listing);
  void collect_closures(PortRange ports);

  SocketInspector& inspector_;
  std::shared_ptr<BackgroundLister> lister_;
  std::map<SocketAddress, std::shared_ptr<ReceiverGroup>> groups_;
  TimePoint next_listing_time_ = kDistantPast;
  // Of the latest listing.
  TimePoint listing_start_time_ = kDistantPast;
  TimePoint listing_end_time_ = kDistantPast;
  std::array<Duration, 2> listing_durations_{};  ///< The latest ones.
  /// The listings that may lack a socket whose closure has not been reported yet.
  RingQueue<ListingTimes> recent_listings_;
  TimePoint known_time_ = kDistantPast;  ///< The start of the latest listing before those.
  TimePoint report_failure_time_ = kDistantPast;
};

}  // namespace mpdgram::daemon
