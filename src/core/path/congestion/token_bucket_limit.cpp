#include "core/path/congestion/token_bucket_limit.h"

namespace mpdgram::congestion {
namespace {

constexpr Duration kTrainInterval = 2s;
/// The measured depth may be too low by a packet or two, so one train is no proof.
constexpr int kRequiredPassCount = 3;
/// A longer train would itself delay other traffic on the link.
constexpr double kMaxTrainBytes = 64'000;
constexpr Duration kMaxTrainDuration = 2ms;

}  // namespace

void TokenBucketLimit::start_limit(TimePoint now) {
  measurement_time_ = now;
  train_.reset();
  next_train_time_ = now + kTrainInterval;
  pass_count_ = 0;
}

void TokenBucketLimit::handle_packet_sent(const estimation::SentPacket& packet) {
  const TimePoint now = packet.send_time;
  const bool was_in_use = model_.is_in_use(now);
  model_.handle_packet_sent(now, packet.size);
  low_priority_time_ = packet.priority == Priority::low ? now : low_priority_time_;
  if (packet.is_data && !was_in_use && model_.is_in_use(now)) {
    next_train_time_ = now + kTrainInterval;  // The traffic itself tests the bucket.
  }
}

void TokenBucketLimit::handle_delivery(const PathConditions& path,
                                       const estimation::SentPacket& packet) {
  if (!is_in_train(packet)) {
    return;
  }
  const Duration wait = path.model.get_cross_queue_delay() + path.model.get_link().get_own_delay();
  train_->delivered_bytes += packet.size;
  if (train_->delivered_bytes - model_.get_bucket().rate * to_seconds(wait) >=
      train_->tokens + (pass_count_ + 0.25) * compute_train_excess()) {
    train_.reset();
    next_train_time_ = path.now;
    if (++pass_count_ >= kRequiredPassCount) {
      *this = TokenBucketLimit{mechanisms_};
    }
  }
}

double TokenBucketLimit::handle_refusal(TimePoint now) {
  model_.handle_refusal();
  if (!is_active(now) || now < next_train_time_ ||
      !mechanisms_.is_enabled(Mechanism::bucket_prober)) {
    return 0;
  }
  if (!model_.is_in_use(now)) {
    return plan_train(now, model_.get_bucket().depth);
  }
  if (!model_.tolerates_excess()) {
    return 0;
  }
  // The traffic first uses the tokens, which the padding would otherwise waste.
  model_.suspend_reserve(now);
  const double tokens = std::max(model_.get_tokens(now), 0.0);
  return tokens < 2 * kSegmentSize ? plan_train(now, tokens) : 0;
}

double TokenBucketLimit::plan_train(TimePoint now, double tokens) {
  if (tokens > kMaxTrainBytes) {
    return 0;
  }
  next_train_time_ = now + kTrainInterval;
  pass_count_ = std::exchange(train_, Train{now, tokens}) ? 0 : pass_count_;
  return tokens + (pass_count_ + 1) * compute_train_excess();
}

double TokenBucketLimit::compute_train_excess() const {
  return std::max(model_.get_bucket().rate * to_seconds(40ms), 2 * kSegmentSize);
}

bool TokenBucketLimit::is_in_train(const estimation::SentPacket& packet) const {
  return train_ && packet.send_time >= train_->time &&
         packet.send_time <= train_->time + kMaxTrainDuration;
}

bool TokenBucketLimit::is_loss_expected(const estimation::SentPacket& packet) const {
  return !packet.is_data && is_in_train(packet) && train_->tokens < model_.get_bucket().depth;
}

TimePoint TokenBucketLimit::get_policer_time() const {
  return model_.get_bucket().rate_error < 0.1 ? measurement_time_.value_or(kDistantPast)
                                              : kDistantPast;
}

SendLimit TokenBucketLimit::get_limit(TimePoint now, Priority priority) const {
  SendLimit limit = model_.get_limit(now, priority);
  limit.needs_renewal = model_.tolerates_excess() && !is_active(now + kLifetime / 3);
  if (priority == Priority::normal && now - low_priority_time_ < kDefaultLifetime) {
    limit.credit = kUnlimited;  // `low` has taken the tokens, and is refused until they are back.
  }
  return limit;
}

}  // namespace mpdgram::congestion
