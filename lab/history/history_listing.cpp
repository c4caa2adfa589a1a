#include "lab/history/history_listing.h"

#include <array>
#include <map>

#include <fmt/format.h>

#include "base/duration_math.h"

namespace mpdgram::history {
namespace {

std::string describe_detail(const OfferRecord& record) {
  return fmt::format("offer index={} count={} flow={}", record.first_offer_index, record.count,
                     record.flow);
}

std::string describe_detail(const SendResultRecord& record) {
  return record.is_refused ? fmt::format("refusal {}", to_string(record.refusal_reason)) : "";
}

std::string describe_detail(const DeliveryRecord& record) {
  return fmt::format("delivery epoch={} sequence={} index={}", record.connection.epoch,
                     record.sequence,
                     record.is_intact ? fmt::to_string(record.datagram.offer_index) : "corrupt");
}

std::string describe_detail(const ConnectedRecord& record) {
  return fmt::format("connected epoch={} gateway={}", record.connection.epoch,
                     record.connection.gateway);
}

std::string describe_detail(const ResetRecord& record) {
  return fmt::format("reset epoch={} {}", record.connection.epoch, to_string(record.reason));
}

std::string describe_detail(const GapRecord& record) {
  return fmt::format("gap epoch={} sequence={} count={}", record.connection.epoch,
                     record.gap.first_sequence, record.gap.count);
}

std::string describe_detail(const OutcomeRecord& record) {
  const OutcomeReport& report = record.report;
  return fmt::format("outcome epoch={} send_id={} count={} {} {}", record.connection.epoch,
                     report.first_send_id, report.count, to_string(report.outcome),
                     report.outcome == Outcome::refused
                         ? std::string{to_string(report.refusal_reason)}
                         : fmt::format("sequence={}", report.first_sequence));
}

std::string describe_detail(const PathTableRecord& record) {
  return fmt::format("path_table epoch={} digest={:016x}", record.connection.epoch, record.digest);
}

std::string describe_detail(const LifecycleRecord& record) {
  constexpr std::array kNames{"killed", "paused", "resumed", "draining", "finished", "stalled"};
  return kNames.at(static_cast<std::size_t>(record.transition));
}

std::string describe_detail(const WritableRecord& /*record*/) { return "writable"; }

std::string describe_detail(const LeaseRecord& record) {
  constexpr std::array kNames{"free", "held", "released", "abandoned"};
  return fmt::format("lease {} operator={}", kNames.at(static_cast<std::size_t>(record.state)),
                     record.operator_index);
}

/// The other records are not listed.
std::string describe_detail(const auto& /*record*/) { return {}; }

}  // namespace

std::string list_robot_history(const StreamIndex& streams, std::uint32_t robot,
                               TrueTime traffic_start) {
  std::vector<const RecordStream*> listed_streams = streams.without_robot;
  listed_streams.insert(listed_streams.end(), streams.by_robot.at(robot).begin(),
                        streams.by_robot.at(robot).end());
  std::map<TrueTime, std::string> lines;
  for (const RecordStream* stream : listed_streams) {
    stream->visit_records([&](const Record& record) {
      const auto* lifecycle = std::get_if<LifecycleRecord>(&record.detail);
      const ProcessId process = lifecycle == nullptr ? stream->get_process() : lifecycle->process;
      const std::string text =
          std::visit([](const auto& detail) { return describe_detail(detail); }, record.detail);
      if (!text.empty() && (process.role != ProcessRole::robot || process.index == robot)) {
        const double seconds = to_seconds(record.time - traffic_start);
        lines[record.time] +=
            fmt::format("{:10.6f} {}: {}\n", seconds, describe_process(process), text);
      }
    });
  }
  std::string listing;
  for (const auto& [time, text] : lines) {
    listing += text;
  }
  return listing;
}

}  // namespace mpdgram::history
