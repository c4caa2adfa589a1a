#include "lab/emulation/link_conditions.h"

#include "lab/emulation/random_stream.h"

namespace mpdgram::emulation {

// Time is divided into periods of `handover_interval`, with one handover at a random time in each.
void LinkConditions::apply_handovers(TimePoint time, Sample& sample) const {
  struct Handover {
    TimePoint start;
    Duration added_delay;
  };
  const ModemParameters& modem = sample.parameters.modem;
  const Duration interval = modem.handover_interval;
  const Duration length = std::min(modem.handover_duration, interval / 2);
  const auto draw_handover = [&](std::int64_t period) {
    RandomStream random{
        handover_seed_, RandomPurpose::handover, {static_cast<std::uint64_t>(period)}};
    return Handover{trace_origin_ + (period * interval) + random.draw_duration(interval - length),
                    random.draw_duration(modem.max_cell_delay)};
  };
  const std::int64_t period = (time - trace_origin_) / interval;
  const Handover current = draw_handover(period);
  const bool has_started = time >= current.start;
  const Handover previous = has_started ? current : draw_handover(period - 1);
  const Handover next = has_started ? draw_handover(period + 1) : current;

  sample.delay += previous.added_delay;
  sample.handover_end = previous.start + length;
  Segment<double>& rate = sample.bits_per_second;
  if (time < sample.handover_end) {
    rate = {0, sample.handover_end};
  } else {
    rate.end = std::min(rate.end, next.start);
  }
}

}  // namespace mpdgram::emulation
