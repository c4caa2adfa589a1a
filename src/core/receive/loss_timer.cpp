#include "core/receive/loss_timer.h"

namespace mpdgram::receive {
namespace {

/// The datagrams of a longer stall expire, so it is no reason to wait.
constexpr Duration kMaxStall = 110ms;
/// Silence shortens a wait by at most this, so that long lifetimes outlast long stalls.
constexpr Duration kMaxWaitReduction = kDefaultLifetime;
/// A packet is overdue after four mean deviations and this, which is one HARQ retransmission.
constexpr Duration kRetransmissionDelay = 8ms;

}  // namespace

void LossTimer::record_stall(PathSlot slot, const estimation::Arrival& arrival, Duration rise,
                             Duration step) {
  resume_time_ = std::max(resume_time_, arrival.send_time + rise);
  Stall& longest = longest_stalls_[slot];
  if (step < kMaxStall && (step > longest.duration || arrival.time > longest.time + kStallMemory)) {
    longest = {step, arrival.time};
  }
}

void LossTimer::handle_path_closed(PathSlot slot) {
  closed_slots_.set(slot);
  longest_stalls_[slot] = {};
}

TimePoint LossTimer::compute_loss_time(const reorder::MissingDatagram& missing,
                                       bool uses_silence) const {
  TimePoint loss_time = kDistantPast;
  // A slot that was never open is that of a join in progress.
  std::bitset<kMaxSubflows> joining_slots = missing.slots & ~closed_slots_;
  for (const auto& path : paths_) {
    joining_slots.reset(path->slot);
    if (missing.slots.none() || missing.slots[path->slot]) {
      loss_time = std::max(loss_time, compute_path_loss_time(*path, missing, uses_silence));
    }
  }
  return joining_slots.any() || paths_.empty() ? kNever : loss_time;
}

TimePoint LossTimer::compute_path_loss_time(const path::Path& path,
                                            const reorder::MissingDatagram& missing,
                                            bool uses_silence) const {
  const estimation::ArrivalMeter& arrivals = path.arrivals;
  if (!arrivals.has_arrivals()) {
    return kNever;
  }
  const estimation::PeerTime send_time{missing.latest_send_time};
  const TimePoint latest_time = arrivals.get_latest_time();
  const Duration tolerance = arrivals.get_reorder_tolerance(latest_time);
  const estimation::DelayStatistics& delay = arrivals.get_delay();
  const TimePoint overdue_time = estimation::to_local_time(
      std::max(send_time, resume_time_),
      delay.get_mean() + 4 * delay.get_deviation() + kRetransmissionDelay + tolerance);
  if (arrivals.get_latest_send_time() > send_time) {
    return std::min(latest_time + tolerance, overdue_time);
  }
  if (!uses_silence) {
    return kNever;
  }
  const Stall& stall = longest_stalls_[path.slot];
  const Duration stall_duration = latest_time < stall.time + kStallMemory ? stall.duration : 0s;
  // The silence of an unused path counts only since the datagram can have arrived.
  const TimePoint silence_start = std::max(
      latest_time, estimation::to_local_time(estimation::PeerTime{missing.earliest_send_time},
                                             delay.get_mean()));
  return std::max({silence_start + std::max(kMinSilence, stall_duration + kStallMargin),
                   overdue_time, missing.release_time - kMaxWaitReduction});
}

}  // namespace mpdgram::receive
