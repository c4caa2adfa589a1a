#pragma once

#include "base/ring_queue.h"
#include "core/path/congestion/send_limit.h"
#include "core/path/estimation/sent_packets.h"
#include "core/path/estimation/shaper_meter.h"

namespace mpdgram::congestion {

/// Measures the token bucket that drops a subflow's packets, and counts its tokens.
///
/// For a given rate, the recent deliveries determine the *level*, which is the tokens missing from
/// a full bucket. The depth is the highest level, and a bucket drops only packets that would exceed
/// it. The model takes the rate at which that explains the most losses.
class PolicerModel {
 public:
  using Bucket = estimation::TokenBucket;

  /// Takes packets in sending order. `send_rate` is the subflow's. Losses around a packet that
  /// `has_queue` are ignored. Returns true if the losses have measured a bucket.
  [[nodiscard]] bool add_resolution(TimePoint now, const estimation::SentPacket& packet,
                                    double send_rate, bool has_queue);
  /// Starts counting the tokens of `bucket`, which is empty at `now`.
  void set_bucket(TimePoint now, Bucket bucket);
  void handle_packet_sent(TimePoint now, double size);

  /// Takes a batch that got would_block.
  void handle_refusal() { has_refused_ = true; }

  /// The age determines when the next higher rate is tested. See `age_`.
  [[nodiscard]] double get_age() const { return age_; }
  void inherit_state(TimePoint now, double age, double tokens) {
    age_ = age;
    tokens_ = std::min(tokens, bucket_.depth);
    full_time_ = tokens_ > bucket_.depth / 2 ? now : full_time_;
  }
  [[nodiscard]] const Bucket& get_bucket() const { return bucket_; }
  /// Returns the allowed rate. It grows while it is in use, until losses measure the bucket again.
  [[nodiscard]] double get_rate() const { return rate_; }
  [[nodiscard]] double get_tokens(TimePoint now) const {
    return std::min(tokens_ + rate_ * to_seconds(now - token_time_), bucket_.depth);
  }
  /// Returns true if the traffic needs the bucket's rate.
  [[nodiscard]] bool is_in_use(TimePoint now) const {
    return get_tokens(now) < 0.7 * bucket_.depth;
  }
  /// Returns true if padding beyond the tokens delays no datagram for long: the bucket drops its
  /// excess, and soon has tokens again.
  [[nodiscard]] bool tolerates_excess() const;
  /// For a moment, lets `low` use up the tokens even under overload, and `normal` wait for new
  /// ones.
  void suspend_reserve(TimePoint now) { reserve_time_ = now + kDefaultLifetime; }
  [[nodiscard]] SendLimit get_limit(TimePoint now, Priority priority) const;

 private:
  /// One lost packet, or delivered packets that were sent together.
  struct Entry {
    float seconds = 0;  ///< Since the previous entry.
    float size = 0;
    bool is_lost = false;
  };
  struct Fit {
    Bucket bucket;
    /// Approximate log-likelihood ratios against random loss: of all losses, and of the new ones.
    double evidence = 0;
    double new_evidence = 0;
  };

  [[nodiscard]] bool measure_bucket(TimePoint now, double send_rate);
  [[nodiscard]] bool has_recent_loss_run() const;
  /// Returns the fit in the range of rates with the most evidence, or `best` if that has more.
  [[nodiscard]] Fit find_fit(double min_rate, double max_rate, Fit best) const;
  /// Returns the fit at `max_rate`, with an upper bound of the evidence in the range.
  [[nodiscard]] Fit replay_history(double min_rate, double max_rate) const;

  RingQueue<Entry> history_;
  TimePoint entry_time_ = kDistantPast;
  /// Losses are new if they were sent after the latest measurement or queue.
  TimePoint reset_time_ = kDistantPast;
  int new_loss_count_ = 0;
  /// A measurement is costly, so without a bucket it needs more recent losses than the last.
  double recent_losses_ = 0;
  double min_recent_losses_ = 0;
  /// The deliveries until the next measurement, or 0 if none is due.
  int countdown_ = 0;
  Bucket bucket_;
  bool drops_excess_ = false;  ///< Losses have measured `bucket_`, so it is no shaper.
  bool has_refused_ = false;   ///< Since the latest measurement.
  double rate_ = 0;
  double tokens_ = 0;
  TimePoint token_time_ = kDistantPast;
  TimePoint full_time_ = kDistantPast;
  TimePoint reserve_time_ = kDistantPast;  ///< When tokens are reserved for `normal` again.
  /// The seconds for which the traffic has used up the tokens since the latest measurement.
  double age_ = 0;
};

}  // namespace mpdgram::congestion
