#pragma once

#include <cstring>

#include "lab/checker/latency_histogram.h"
#include "mpdgram/datagram.h"
#include "runtime/io/clock.h"

namespace mpdgram::bench {

/// The start of each payload. The times are host times.
struct PayloadHeader {
  /// When the schedule called for the datagram. The deadline counts from here, so that a stalled
  /// sender causes misses instead of lowering the load unnoticed.
  TimePoint scheduled_time;
  TimePoint send_time;
};

/// The half-open interval of scheduled times whose datagrams are counted.
struct MeasurementWindow {
  TimePoint begin = kNever;
  TimePoint end = kNever;
  [[nodiscard]] bool contains(TimePoint time) const { return begin <= time && time < end; }
};

/// Counts the datagrams that one worker hands to its application.
struct DeliveryRecorder {
  MeasurementWindow window;
  std::uint64_t on_time_count = 0;
  checker::LatencyHistogram latencies;

  void record_delivery(Payload payload) {
    PayloadHeader header;
    if (payload.size() < sizeof(header)) {
      return;
    }
    std::memcpy(&header, payload.data(), sizeof(header));
    if (window.contains(header.scheduled_time)) {
      const TimePoint now = io::read_host_time();
      on_time_count += now - header.scheduled_time <= kDefaultLifetime ? 1 : 0;
      latencies.add_sample(now - header.send_time);
    }
  }
};

}  // namespace mpdgram::bench
