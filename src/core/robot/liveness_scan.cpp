#include "core/robot/liveness_scan.h"

#include <algorithm>
#include <utility>

namespace mpdgram::robot {
namespace {

/// A buffering modem releases all waves of a coverage gap at once, so they are small and few.
constexpr std::size_t kMaxWaveSize = 32;
/// After the backoff, every member gets a ping in the first time, unless that needs waves at a
/// shorter interval than the second.
constexpr Duration kPassDuration = std::chrono::seconds{4};
constexpr Duration kMinSteadyWaveInterval = std::chrono::milliseconds{500};
constexpr unsigned kRememberedWaveCount = 8;
/// Most false alarms end within this time. Lossy paths cause longer ones at more than this rate,
/// and there the first wave waits until the first candidate's answer is overdue.
constexpr Duration kEarlyWaveDelay = std::chrono::milliseconds{10};
constexpr RateLimit kEarlyWaveLimit{.events_per_second = 1, .burst_size = 3};

}  // namespace

void LivenessScan::start(TimePoint start_time, Duration interval,
                         std::optional<PeerId> current_gateway) {
  if (!is_active()) {
    wave_time_ = start_time;
    initial_interval_ = interval_ = interval;
    current_gateway_ = current_gateway;
  }
}

void LivenessScan::start_after_alarm(TimePoint alarm_time, Duration answer_timeout,
                                     PeerId current_gateway) {
  if (!is_active()) {
    start(alarm_time + kEarlyWaveDelay, answer_timeout, current_gateway);
    is_early_ = true;
  }
}

void LivenessScan::restart(TimePoint now) {
  if (is_active()) {
    wave_time_ = now;
    interval_ = initial_interval_;
  }
}

void LivenessScan::stop() {
  wave_time_ = kNever;
  result_time_ = kNever;
  is_early_ = false;
  wave_count_ = 0;
  next_index_ = 0;
  responders_.clear();
  pinger_.clear();
}

std::optional<PeerId> LivenessScan::handle_packet(TimePoint now, const ReceivedPacket& packet,
                                                  const wire::PacketView& view) {
  const auto answer = pinger_.handle_packet(packet, view);
  if (!answer || !responders_.insert(answer->gateway).second) {
    return std::nullopt;
  }
  result_time_ = std::min(result_time_, now + kGatheringTime);
  return answer->gateway;
}

void LivenessScan::handle_timeout(TimePoint now) {
  if (now < wave_time_) {
    return;
  }
  if (std::exchange(is_early_, false) && !early_waves_.take_token(now, kEarlyWaveLimit)) {
    wave_time_ = now + interval_ - kEarlyWaveDelay;
    return;
  }
  if (++wave_count_ % kRememberedWaveCount == 0) {
    pinger_.clear();
    responders_.clear();
  }
  std::vector<PeerId> wave = wave_count_ == 1 && current_gateway_
                                 ? gateways_.list_representatives(*current_gateway_)
                                 : gateways_.list_candidates(current_gateway_);
  const auto waves_per_pass = static_cast<Duration::rep>(wave.size() / kMaxWaveSize + 1);
  const Duration max_interval = std::max(kPassDuration / waves_per_pass, kMinSteadyWaveInterval);
  wave_time_ = now + std::exchange(interval_, std::min(2 * interval_, max_interval));
  if (wave.size() > kMaxWaveSize) {
    std::ranges::rotate(wave,
                        wave.begin() + static_cast<std::ptrdiff_t>(next_index_ % wave.size()));
    wave.resize(kMaxWaveSize);
    next_index_ += kMaxWaveSize;
  }
  // A search has no choice to make between fewer gateways.
  if (wave.size() > 1) {
    pinger_.queue_pings(wave, wave_count_);
  }
}

}  // namespace mpdgram::robot
