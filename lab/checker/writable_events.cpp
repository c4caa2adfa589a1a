#include "lab/checker/writable_events.h"

#include <fmt/format.h>

#include "base/duration_math.h"

namespace mpdgram::checker {
namespace {

/// The documented 1 s, and a margin for a process that lacks CPU time.
constexpr Duration kMaxWritableDelay = std::chrono::seconds{4};

/// Returns the times of the refusals after which a sender that awaits Writable would hang.
std::vector<history::TrueTime> list_unanswered_refusals(const history::RecordStream& stream,
                                                        const Lifecycle& lifecycle) {
  const history::ProcessId process = stream.get_process();
  std::vector<history::TrueTime> times;
  // The latest would_block since the latest Writable, and the connection that returned it.
  std::optional<history::TrueTime> refusal_time;
  history::ConnectionKey refusing_connection;
  history::ConnectionKey current_connection;
  const auto is_overdue = [&](history::TrueTime time) {
    return lifecycle.measure_running_time(process, {*refusal_time, time}) > kMaxWritableDelay;
  };
  stream.visit_records([&](const history::Record& record) {
    const auto* const reset = std::get_if<history::ResetRecord>(&record.detail);
    // An operator's resets are those of its robot, and not of the connection on which it sends.
    if (refusal_time &&
        ((reset != nullptr && reset->connection == refusing_connection &&
          process.role != history::ProcessRole::operator_station) ||
         (record.time - *refusal_time > kMaxWritableDelay && is_overdue(record.time)))) {
      times.push_back(*std::exchange(refusal_time, std::nullopt));
    }
    if (const auto* connected = std::get_if<history::ConnectedRecord>(&record.detail)) {
      current_connection = connected->connection;
    } else if (std::holds_alternative<history::WritableRecord>(record.detail)) {
      refusal_time.reset();
    } else if (const auto* result = std::get_if<history::SendResultRecord>(&record.detail);
               result != nullptr && result->is_refused &&
               result->refusal_reason == RefusalReason::would_block) {
      refusal_time = record.time;
      refusing_connection = current_connection;
    }
  });
  if (const ProcessLifetime& lifetime = lifecycle.get_lifetime(process);
      refusal_time && lifetime.is_finished() && is_overdue(lifetime.finish_time)) {
    times.push_back(*refusal_time);
  }
  return times;
}

}  // namespace

Violations find_missing_writable_events(std::uint32_t robot,
                                        std::span<const history::RecordStream* const> streams,
                                        const Lifecycle& lifecycle) {
  Violations violations;
  Violations::Entry& entry =
      violations.entries.at(static_cast<std::size_t>(Violation::missing_writable));
  for (const history::RecordStream* stream : streams) {
    for (const history::TrueTime time : list_unanswered_refusals(*stream, lifecycle)) {
      if (entry.count++ == 0) {
        entry.first_example =
            fmt::format("robot {}: {} had no Writable after the would_block at {:.6f} s", robot,
                        history::describe_process(stream->get_process()),
                        to_seconds(time - lifecycle.get_traffic_start().value()));
      }
    }
  }
  return violations;
}

}  // namespace mpdgram::checker
