#include "core/send/admission.h"

#include <algorithm>

namespace mpdgram::transfer {

std::optional<RefusalReason> validate_batch(TimePoint now, Batch batch,
                                            const SendOptions& options) {
  const TimePoint capture_time = options.capture_time.value_or(now);
  if (batch.empty() || batch.size() > kMaxBatchSize || options.lifetime < kMinLifetime ||
      options.lifetime > kMaxLifetime || options.priority > Priority::low || capture_time > now) {
    return RefusalReason::invalid_argument;
  }
  if (std::ranges::any_of(batch,
                          [](Payload payload) { return payload.size() > kMaxPayloadSize; })) {
    return RefusalReason::too_large;
  }
  if (capture_time <= now - options.lifetime) {
    return RefusalReason::expired;
  }
  return std::nullopt;
}

scheduler::Candidate make_candidate(TimePoint now, const PeerClock& peer_clock, const Path& path,
                                    const scheduler::Demand& demand) {
  scheduler::Candidate candidate{
      .slot = path.slot,
      .priority = path.properties.priority,
      .is_size_validated =
          demand.payload_size + wire::kDataPacketOverhead <= path.properties.validated_packet_size};
  path.sender.fill_candidate(now, peer_clock.get_lower_bound(now),
                             path.get_wire_size(demand.payload_size), demand.priority, candidate);
  return candidate;
}

RefusalReason get_lateness_reason(TimePoint now, const Paths& paths) {
  const bool is_any_responsive = std::ranges::any_of(paths, [now](const auto& path) {
    return !path->is_disabled() && path->sender.is_responsive(now);
  });
  return is_any_responsive ? RefusalReason::paths_too_slow : RefusalReason::no_usable_path;
}

std::optional<RefusalReason> collect_candidates(TimePoint now, const PeerClock& peer_clock,
                                                const Paths& paths, const scheduler::Demand& demand,
                                                scheduler::Candidates& candidates) {
  if (!peer_clock.has_sample()) {
    return RefusalReason::not_connected;
  }
  if (demand.remaining_lifetime <= Duration::zero()) {
    return RefusalReason::expired;
  }
  auto reason = RefusalReason::no_usable_path;
  for (const auto& path : paths) {
    if (path->is_disabled() || path->sender.has_failed(now)) {
      continue;
    }
    if (demand.payload_size > path->get_max_payload_size()) {
      reason = RefusalReason::too_large;
      continue;
    }
    candidates.push_back(make_candidate(now, peer_clock, *path, demand));
    if (candidates.back().base_delay > demand.remaining_lifetime) {
      reason = get_lateness_reason(now, paths);
      candidates.pop_back();
    }
  }
  return candidates.empty() ? std::optional{reason} : std::nullopt;
}

Room measure_room(const scheduler::Candidates& candidates, const scheduler::Demand& demand) {
  Room room;
  for (const scheduler::Candidate& path : candidates) {
    // A predicted queue may be gone by now, and a high-priority datagram is worth that chance.
    const Duration delay =
        demand.priority == Priority::high ? path.base_delay : path.predicted_delay;
    const Duration slack = demand.remaining_lifetime - delay;
    if (slack >= Duration::zero()) {
      room.window_bytes += std::max(path.admissible_bytes, 0.0);
      // The predicted delay already includes the first packet.
      room.on_time_bytes +=
          kMaxPacketSize + divide_durations(slack, std::max<Duration>(path.time_per_byte, 1ns));
    }
  }
  return room;
}

}  // namespace mpdgram::transfer
