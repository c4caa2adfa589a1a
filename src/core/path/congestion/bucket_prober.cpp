#include "core/path/congestion/bucket_prober.h"

#include "core/path/congestion/send_limit.h"

namespace mpdgram::congestion {
namespace {

/// The measured depth may be too low by a packet or two, so one train is no proof.
constexpr int kRequiredPassCount = 3;
/// A longer train would itself delay other traffic on the link.
constexpr double kMaxTrainBytes = 64'000;
constexpr Duration kMaxTrainDuration = 2ms;

/// Returns by how many bytes each train exceeds the previous one.
double compute_train_excess(const estimation::TokenBucket& bucket) {
  return std::max(bucket.rate * to_seconds(40ms), 2 * kSegmentSize);
}

}  // namespace

double BucketProber::plan_train(TimePoint now, const estimation::TokenBucket& bucket,
                                double tokens) {
  if (!is_due(now) || tokens > kMaxTrainBytes) {
    return 0;
  }
  defer_train(now);
  pass_count_ = std::exchange(train_time_, now) == kDistantPast ? pass_count_ : 0;
  delivered_bytes_ = 0;
  train_tokens_ = tokens;
  return tokens + (pass_count_ + 1) * compute_train_excess(bucket);
}

bool BucketProber::is_in_train(const estimation::SentPacket& packet) const {
  return packet.send_time >= train_time_ && packet.send_time <= train_time_ + kMaxTrainDuration;
}

bool BucketProber::add_delivery(const estimation::SentPacket& packet, Duration queue_delay,
                                const estimation::TokenBucket& bucket) {
  if (!is_in_train(packet)) {
    return false;
  }
  delivered_bytes_ += packet.size;
  if (delivered_bytes_ - bucket.rate * to_seconds(queue_delay) <
      train_tokens_ + (pass_count_ + 0.25) * compute_train_excess(bucket)) {
    return false;
  }
  train_time_ = next_time_ = kDistantPast;
  return ++pass_count_ >= kRequiredPassCount;
}

}  // namespace mpdgram::congestion
