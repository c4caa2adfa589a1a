#include "daemon/channels/refusal_reporter.h"

namespace mpdgram::daemon {
namespace {

/// Also keeps an application that answers each notice from looping with the daemon.
constexpr Duration kNoticeInterval = 10ms;
constexpr Duration kMessageInterval = 1s;

}  // namespace

void RefusalReporter::add_refusals(TimePoint now, std::string_view peer_name,
                                   std::string_view reason, std::uint64_t count) {
  const Counts::key_type key{peer_name, reason};
  notice_.counts[key] += count;
  message_.counts[key] += count;
  write_reports(now);
}

void RefusalReporter::handle_report(TimePoint now, const OutcomeReport& report,
                                    std::string_view peer_name) {
  if (const PortToken token = decode_token(report.first_token);
      token.kind == PortKind::udp && token.sender == channel_) {
    add_refusals(now, peer_name, to_string(report.refusal_reason), report.count);
  }
}

void RefusalReporter::write_reports(TimePoint now) {
  for (const auto& [key, count] : notice_.take_counts(now, kNoticeInterval)) {
    const auto& [peer_name, reason] = key;
    egress_.write_notice({{.type = RecordType::refused,
                           .count = count,
                           .sequence = total_counts_[reason] += count,
                           .payload = std::as_bytes(std::span{reason})},
                          peer_name});
  }
  for (const auto& [key, count] : message_.take_counts(now, kMessageInterval)) {
    context_.worker.refusal_log.add_refusals(key.first, channel_, key.second, count);
  }
  context_.worker.refusal_log.write_message(now);
}

RefusalReporter::Counts RefusalReporter::PendingReport::take_counts(TimePoint now,
                                                                    Duration interval) {
  if (counts.empty() || now < due_time) {
    return {};
  }
  due_time = now + interval;
  return std::exchange(counts, {});
}

}  // namespace mpdgram::daemon
