#include "core/path/estimation/loss_detector.h"

#include <algorithm>
#include <utility>

namespace mpdgram::estimation {
namespace {

/// A loss adds 1 to the score, so the score rises while more than 1 packet in 71 is lost.
constexpr double kScorePerAcknowledgement = 1.0 / 70;
constexpr double kLossyScore = 3.2;
/// A healthy path reaches kLossyScore by chance now and then. Unless the score goes on to
/// kConfirmedScore, the path counts as lossy only until the score is back at kUnconfirmedEndScore.
constexpr double kConfirmedScore = 4;
constexpr double kUnconfirmedEndScore = 2.5;
/// Bounds the number of acknowledgements after which a recovered path is no longer lossy.
constexpr double kMaxScore = 5;
/// A longer run of losses is an outage, which has ended by the time that it is reported.
constexpr std::size_t kMaxRunLength = 5;
/// The scheduler's risk for each datagram per second that recent outages cost, and its limit.
constexpr double kRiskPerMissRate = 0.0075;
constexpr double kMaxOutageRisk = 0.004;
/// The decay constant of the loss ratio.
constexpr double kMemoryPackets = 1000;
/// Loss-free packets assumed in advance, which keep a ratio over few packets low.
constexpr double kPriorPackets = 100;

}  // namespace

void LossDetector::Counts::add_counts(double packet_count, double loss_count) {
  const double retention = kMemoryPackets / (kMemoryPackets + packet_count);
  packets = packets * retention + packet_count;
  losses = losses * retention + loss_count;
}

double LossDetector::Counts::get_ratio() const { return losses / (packets + kPriorPackets); }

void LossDetector::handle_feedback(TimePoint now, std::size_t acknowledged_count,
                                   std::size_t lost_count) {
  if (lost_count > kMaxRunLength) {
    handle_outage(now, std::exchange(lost_count, 1));
  }
  const auto losses = static_cast<double>(lost_count);
  const auto acknowledgements = static_cast<double>(acknowledged_count);
  recent_.add_counts(acknowledgements + losses, losses);
  score_ =
      std::clamp(score_ + losses - acknowledgements * kScorePerAcknowledgement, 0.0, kMaxScore);
  if (score_ == 0) {
    is_lossy_ = is_confirmed_ = false;
    excursion_ = {};
  } else {
    is_confirmed_ = is_confirmed_ || score_ >= kConfirmedScore;
    is_lossy_ = is_confirmed_ || score_ >= (is_lossy_ ? kUnconfirmedEndScore : kLossyScore);
    excursion_.add_counts(acknowledgements + losses, losses);
  }
}

void LossDetector::handle_outage(TimePoint now, std::size_t missed_count) {
  // The rest of a long run are probes, which cost nothing.
  outage_miss_rate_.add_amount(now, static_cast<double>(std::min(missed_count, kMaxRunLength)));
}

double LossDetector::get_outage_risk(TimePoint now) const {
  return std::min(outage_miss_rate_.get_rate(now) * kRiskPerMissRate, kMaxOutageRisk);
}

}  // namespace mpdgram::estimation
