#pragma once

#include <map>

#include "core/endpoint/endpoint_core.h"
#include "runtime/log/event_recorder.h"
#include "runtime/log/log_writer.h"

namespace mpdgram::driver {

/// Passes the log batches of a core to a LogWriter, and adds the EventRecords.
///
/// The core's statistics are sampled once per commit interval, and the records join the batch that
/// is due anyway, so they cost no timer and, under traffic, no write of their own.
class LogFeeder {
 public:
  LogFeeder(endpoint::EndpointCore& core, log::LogWriter& writer) : core_(core), writer_(writer) {}

  /// Submits what is due at `now`.
  void submit_batches(TimePoint now);
  /// Implements Driver::record_event.
  void record_event(std::optional<PeerId> peer, EventRecord record);

 private:
  [[nodiscard]] bool is_idle_sample_due(TimePoint now) const;
  void add_peer_events();
  [[nodiscard]] bool has_peer(const ConnectionOpenedRecord& opened, PeerId peer) const;
  void remove_closed_connections();
  void sample_statistics(TimePoint now);

  endpoint::EndpointCore& core_;
  log::LogWriter& writer_;
  LogBatch batch_;
  std::vector<std::pair<std::optional<PeerId>, EventRecord>> peer_events_;
  TimePoint idle_sample_time_ = TimePoint::min();

  struct TrackedConnection {
    ConnectionOpenedRecord opened;
    log::EventRecorder recorder{opened.connection_id};
  };
  std::multimap<Epoch, TrackedConnection> connections_;
  log::EventRecorder unconnected_paths_{ConnectionId{}};
};

}  // namespace mpdgram::driver
