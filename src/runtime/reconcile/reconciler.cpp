#include "runtime/reconcile/reconciler.h"

#include <algorithm>
#include <future>
#include <numeric>

#include "runtime/io/background_thread.h"
#include "runtime/reconcile/command_resolver.h"
#include "runtime/reconcile/coverage.h"
#include "runtime/reconcile/pass.h"
#include "runtime/reconcile/relay_resolver.h"
#include "runtime/reconcile/send_id_translator.h"

namespace mpdgram::reconcile {
namespace {

/// Reports what the crashed `sender` may have sent after the last datagram that either log has.
void report_open_end(const SegmentIndex& log_index, const Coverage& coverage,
                     const ConnectionKey& key, Role sender, const FindingVisitor& visitor) {
  const ConnectionIndex& connection = log_index.connections.at(key);
  const Role receiver = get_peer_role(sender);
  const std::optional<SequenceNumber> first_undelivered = connection.first_undelivered[receiver];
  SequenceNumber end = std::max(connection.find_logged_end(sender, sender),
                                connection.find_logged_end(receiver, sender));
  Finding finding = make_finding(log_index, key);
  finding.sender = sender;
  if (first_undelivered && *first_undelivered > end) {
    finding.range = {Resolution::indeterminate, end, *first_undelivered - end};
    if (const auto sends = coverage.get_logged_sends(key, sender);
        !sends.empty() && sends.back().end == log::kSequenceLimit) {
      visitor(finding);
    }
    end = *first_undelivered;
  }
  finding.range = {first_undelivered ? Resolution::not_delivered : Resolution::indeterminate, end};
  visitor(finding);
}

/// Passes `finding` to `visitor`, with `delivered` for the confirmations that a page may have
/// missed.
void split_unreported_commands(const SegmentIndex& log_index, const Finding& finding,
                               const auto& visitor) {
  const ResolvedRange& range = finding.range;
  const auto entry =
      log_index.first_unreported_ids.find(get_key_prefix(finding.connection.robot_key));
  if (entry == log_index.first_unreported_ids.end() || finding.sender != Role::robot ||
      range.resolution != Resolution::confirmed || !range.first_send_id ||
      *range.first_send_id / DaemonSendId::kSendIdLimit !=
          entry->second / DaemonSendId::kSendIdLimit ||
      *range.first_send_id + range.count <= entry->second) {
    visitor(finding);
    return;
  }
  const SendId first_id = std::max(*range.first_send_id, entry->second);
  const std::uint64_t reported_count = first_id - *range.first_send_id;
  Finding part = finding;
  part.range.count = reported_count;
  visitor(part);
  part.range = {Resolution::delivered, range.first_sequence + reported_count,
                range.count - reported_count, first_id, range.log_time};
  visitor(part);
}

}  // namespace

std::uint64_t count_contradictions(const ResolutionCounts& counts) {
  return std::accumulate(counts.begin() + static_cast<std::size_t>(kFirstContradiction),
                         counts.end(), std::uint64_t{0});
}

ResolutionCounts reconcile_logs(SegmentIndex& log_index, const ReconcileOptions& options,
                                const FindingVisitor& visitor) {
  ResolutionCounts counts{};
  const Coverage coverage{log_index, options.is_snapshot};
  SendIdTranslator translator{log_index, coverage, visitor};
  const auto count_finding = [&](const Finding& finding) {
    counts[static_cast<std::size_t>(finding.range.resolution)] += finding.range.count;
    if (finding.range.resolution != Resolution::confirmed) {
      translator.add_finding(finding);
    }
  };
  RelayResolver relay_resolver{log_index, [&](const Finding& finding) {
                                 split_unreported_commands(log_index, finding, count_finding);
                               }};
  const FindingVisitor report_finding =
      std::bind_front(&RelayResolver::add_finding, &relay_resolver);
  CommandResolver resolver{log_index, coverage, report_finding};
  const std::vector<PassPlan> plans = plan_passes(log_index, options.max_interval_count);
  // The next pass reads and joins while this thread reports the previous one.
  const auto start_pass = [&](std::size_t index) {
    return io::start_background_task([&, index] {
      return index < plans.size() ? std::make_unique<Pass>(log_index, coverage, plans[index])
                                  : nullptr;
    });
  };
  auto next_pass = start_pass(0);
  for (std::size_t index = 1; const std::unique_ptr<Pass> pass = next_pass.get(); ++index) {
    next_pass = start_pass(index);
    for (const Error& error : pass->list_errors()) {
      log_index.input.skipped.add_segment_error(error);
    }
    pass->report_findings(report_finding, resolver);
  }
  for (const auto& [key, connection] : log_index.connections) {
    for (const Role sender : kRoles) {
      if (coverage.has_open_end(key, sender)) {
        report_open_end(log_index, coverage, key, sender, report_finding);
      }
    }
  }
  for (const auto& [key, commands] : log_index.refused_commands) {
    Finding finding = make_finding(log_index, key);
    finding.connection.epoch = commands.epoch;
    finding.range = {Resolution::not_delivered, commands.first_sequence, commands.count,
                     commands.first_logged_id};
    resolver.add_finding(finding);
  }
  resolver.finish_findings();
  relay_resolver.flush_findings();
  translator.flush_findings();
  return counts;
}

}  // namespace mpdgram::reconcile
