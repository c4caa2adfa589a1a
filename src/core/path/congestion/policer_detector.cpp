#include "core/path/congestion/policer_detector.h"

#include <cmath>

#include "core/path/congestion/send_limit.h"

namespace mpdgram::congestion {
namespace {

/// This many random losses lie on a line a few times in a million. A run of three or more counts as
/// half of them.
constexpr int kMinEvidence = 20;
/// The rate is uncertain by one packet in the bytes between the first loss and the last.
constexpr double kMinBytes = 12 * kSegmentSize;

}  // namespace

void PolicerDetector::add_loss(TimePoint send_time, double size) {
  if (size == 0) {
    // An outage goes on dropping the small packets that still take the path.
    if (is_in_run_ && !runs_.empty()) {
      runs_.back().end = send_time;
    }
    return;
  }
  if (!std::exchange(is_in_run_, true) || runs_.empty()) {
    if (runs_.size() == 3 * kMinEvidence) {
      runs_.pop_front();
    }
    const double min_burst_size = std::max(0.8 * max_burst_size_.get_value(), 6 * kSegmentSize);
    runs_.push_back({.start = send_time,
                     .bytes = delivered_bytes_,
                     .ends_burst = burst_size_ > min_burst_size});
  }
  runs_.back().end = send_time;
  runs_.back().size = std::max(runs_.back().size, size);
  ++runs_.back().length;
}

std::optional<PolicerDetector::Bucket> PolicerDetector::add_delivery(TimePoint send_time,
                                                                     double size, double send_rate,
                                                                     double known_rate) {
  const double seconds = to_seconds(send_time - std::exchange(delivery_time_, send_time));
  burst_size_ = std::max(burst_size_ - 2 * send_rate * seconds, 0.0) + size;
  max_burst_size_.add_sample(send_time, burst_size_);
  delivered_bytes_ += size;
  if (runs_.empty()) {
    return std::nullopt;
  }
  Run& run = runs_.back();
  // The bucket may have held almost one packet at the loss.
  run.refill_rate = std::max(run.refill_rate, (delivered_bytes_ - run.bytes - run.size) /
                                                  to_seconds(send_time - run.end + 1ms));
  if (!std::exchange(is_in_run_, false)) {
    return std::nullopt;
  }
  // Random losses would lower a known rate with each fit, so only its confirmation needs fewer.
  auto bucket = fit_bucket(kMinEvidence / 5);
  if (bucket && std::abs(bucket->rate - known_rate) < 0.1 * known_rate) {
    bucket->is_confirmed = true;
    return bucket;
  }
  bucket = fit_bucket(kMinEvidence);
  if (!bucket && known_rate == 0 && run.ends_burst && run.length >= 4 &&
      run.end - run.start < 30ms) {
    // A keyframe was truncated. To wait for the next one would cost more than an error does.
    return Bucket{send_rate, max_burst_size_.get_value(), true};
  }
  return bucket;
}

std::optional<PolicerDetector::Bucket> PolicerDetector::fit_bucket(int min_evidence) const {
  const Run& last = runs_.back();
  std::size_t first = runs_.size();
  for (int evidence = 0; evidence < min_evidence || last.bytes - runs_[first].bytes < kMinBytes;) {
    if (first-- == 0) {
      return std::nullopt;
    }
    evidence += runs_[first].length >= 3 ? kMinEvidence / 2 : runs_[first].length;
  }
  const double rate =
      (last.bytes - runs_[first].bytes) / to_seconds(last.end - runs_[first].end + 1us);
  double min_tokens = 0;
  double max_tokens = 0;
  double size = 0;
  bool ends_bursts = true;
  bool exceeds_rate = false;
  for (std::size_t index = first; index < runs_.size(); ++index) {
    const Run& run = runs_[index];
    min_tokens =
        std::min(min_tokens, rate * to_seconds(run.start - last.end) + last.bytes - run.bytes);
    max_tokens =
        std::max(max_tokens, rate * to_seconds(run.end - last.end) + last.bytes - run.bytes);
    size = std::max(size, run.size);
    ends_bursts = ends_bursts && run.ends_burst;
    exceeds_rate = exceeds_rate || run.refill_rate > 1.5 * rate;
  }
  if (!ends_bursts && (exceeds_rate || max_tokens - min_tokens > 1.3 * size)) {
    return std::nullopt;
  }
  return Bucket{rate, max_burst_size_.get_value(), last.ends_burst};
}

}  // namespace mpdgram::congestion
