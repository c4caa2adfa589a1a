#include "core/gateway/ingress_relief.h"

namespace mpdgram::gateway {
namespace {

/// A queue lasts if three successive sweeps show it, or half of a longer series. The handshakes of
/// a failover cause a shorter one.
constexpr double kQueueShareGain = 0.2;
constexpr double kMinQueueShare = 0.45;
/// All gateways may have the queue, and each offer costs a handshake. So the offers pause after the
/// first time, unless robots leave, each of which extends them by the second.
constexpr Duration kFirstOfferDuration = std::chrono::milliseconds{1100};
constexpr Duration kOfferExtension = std::chrono::seconds{2};
constexpr Duration kOfferPause = std::chrono::seconds{5};

}  // namespace

void IngressRelief::observe_queue(TimePoint now) {
  const bool has_queue = monitors_.ingress.has_queue();
  queue_share_ += ((has_queue ? 1 : 0) - queue_share_) * kQueueShareGain;
  is_queue_lasting_ = has_queue && queue_share_ >= kMinQueueShare;
  if (now >= end_time_) {
    offered_ids_.clear();
  }
  if (is_queue_lasting_ && now >= end_time_ + kOfferPause) {
    end_time_ = now + kFirstOfferDuration;
  }
}

void IngressRelief::handle_departure(TimePoint now, ConnectionId id) {
  if (offered_ids_.erase(id) > 0) {
    monitors_.ingress.limit_load(now, monitors_.load);
    end_time_ = now + kOfferExtension;
  }
}

}  // namespace mpdgram::gateway
