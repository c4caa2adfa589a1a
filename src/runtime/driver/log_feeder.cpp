#include "runtime/driver/log_feeder.h"

#include <set>
#include <utility>

#include "core/endpoint/log_batcher.h"

namespace mpdgram::driver {
namespace {

/// Just above the commit interval, so that a batch of the core comes first if there is one.
constexpr Duration kIdleSampleInterval =
    endpoint::LogBatcher::kCommitInterval + std::chrono::milliseconds{20};

}  // namespace

void LogFeeder::submit_batches(TimePoint now) {
  while (core_.poll_log_batch(now, batch_) || is_idle_sample_due(now)) {
    idle_sample_time_ = now + kIdleSampleInterval;
    for (const ConnectionOpenedRecord& record : batch_.opened) {
      connections_.insert({record.epoch, {record}});
    }
    add_peer_events();
    sample_statistics(now);
    remove_closed_connections();
    if (batch_.batch_id != 0 || !batch_.events.empty()) {
      writer_.submit_batch(batch_);
    }
    batch_.batch_id = 0;
  }
}

bool LogFeeder::is_idle_sample_due(TimePoint now) const {
  // A queued record does not wait for a core that has no timer before the next sample.
  return now >= idle_sample_time_ ||
         (!peer_events_.empty() && core_.get_next_timeout() > now + kIdleSampleInterval);
}

void LogFeeder::record_event(std::optional<PeerId> peer, EventRecord record) {
  record.time = log::read_wall_time();
  peer_events_.emplace_back(peer, std::move(record));
}

void LogFeeder::add_peer_events() {
  for (auto& [peer, record] : std::exchange(peer_events_, {})) {
    for (const auto& [epoch, connection] : connections_) {
      if (!peer || has_peer(connection.opened, *peer)) {
        record.connection_id = connection.opened.connection_id;
      }
    }
    batch_.events.push_back(std::move(record));
  }
}

bool LogFeeder::has_peer(const ConnectionOpenedRecord& opened, PeerId peer) const {
  const PublicKey& peer_key = core_.get_peer(peer)->public_key;
  return opened.robot_key == peer_key || opened.gateway_key == peer_key;
}

void LogFeeder::sample_statistics(TimePoint now) {
  const auto add_sample = [&](log::EventRecorder& recorder, const ConnectionStatistics& sample) {
    for (EventRecord& record : recorder.add_sample(now, sample)) {
      record.time = log::read_wall_time();
      batch_.events.push_back(std::move(record));
    }
  };
  Statistics statistics = core_.get_statistics(now);
  for (const ConnectionStatistics& sample : statistics.connections) {
    for (auto [entry, end] = connections_.equal_range(sample.epoch); entry != end; ++entry) {
      auto& [opened, recorder] = entry->second;
      if (has_peer(opened, sample.peer)) {
        add_sample(recorder, sample);
      }
    }
  }
  if (!core_.is_closed()) {
    add_sample(unconnected_paths_, {.paths = std::move(statistics.unconnected_paths)});
  }
}

void LogFeeder::remove_closed_connections() {
  std::set<ConnectionId> closed_ids;
  for (const ConnectionClosedRecord& record : batch_.closed) {
    closed_ids.insert(record.connection_id);
  }
  std::erase_if(connections_, [&](const auto& entry) {
    return closed_ids.contains(entry.second.opened.connection_id);
  });
}

}  // namespace mpdgram::driver
