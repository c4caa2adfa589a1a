#pragma once

#include <absl/container/flat_hash_set.h>

#include "core/gateway/shared_monitors.h"

namespace mpdgram::gateway {

/// Decides when one worker sheds robots because of the queue that the IngressMonitor shows.
class IngressRelief {
 public:
  /// `monitors` must outlive this object.
  explicit IngressRelief(SharedMonitors& monitors) : monitors_(monitors) {}

  /// Call it after each sweep of the TrafficSampler.
  void observe_queue(TimePoint now);
  [[nodiscard]] bool should_shed_load(TimePoint now) const {
    return is_queue_lasting_ && now < end_time_;
  }

  void record_offer(ConnectionId id) { offered_ids_.insert(id); }
  [[nodiscard]] bool has_offers() const { return !offered_ids_.empty(); }
  /// Call it for any session that leaves in a planned move.
  void handle_departure(TimePoint now, ConnectionId id);

 private:
  SharedMonitors& monitors_;
  double queue_share_ = 0;  ///< The moving average of IngressMonitor::has_queue.
  bool is_queue_lasting_ = false;
  TimePoint end_time_ = kDistantPast;  ///< Of the offers.
  absl::flat_hash_set<ConnectionId> offered_ids_;
};

}  // namespace mpdgram::gateway
