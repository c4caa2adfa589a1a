#include "runtime/reconcile/send_id_translator.h"

#include "base/logged_send_id.h"

namespace mpdgram::reconcile {
namespace {

using SendIdInterval = boost::icl::discrete_interval<std::uint64_t>;

}  // namespace

SendIdTranslator::SendIdTranslator(const SegmentIndex& log_index, const Coverage& coverage,
                                   FindingVisitor visitor)
    : visitor_(std::move(visitor)) {
  for (const auto& [direction, clients] : log_index.client_send_ids) {
    // An operator's takeovers can share an epoch, and no log shows that the inputs have them all.
    const auto& [key, sender] = direction;
    if (coverage.is_operator(key, sender) || !coverage.has_all_clients(key, sender)) {
      continue;
    }
    boost::icl::interval_set<std::uint64_t> used_ids;
    boost::icl::interval_set<std::uint64_t> ambiguous_ids;
    for (const auto& [client, bounds] : clients) {
      const auto ids = SendIdInterval::right_open(bounds.first, bounds.end);
      ambiguous_ids += used_ids & ids;
      used_ids += ids;
    }
    unique_ids_[direction] = used_ids - ambiguous_ids;
  }
}

void SendIdTranslator::add_finding(const Finding& finding) {
  const auto id = decode_logged_send_id(finding.range.first_send_id.value_or(0));
  if (!id) {
    flush_findings();
    visitor_(finding);
    return;
  }
  Finding part = finding;
  part.range.first_send_id.reset();
  if (id->client == DaemonSendId::kNoClient || id->client == DaemonSendId::kUnknownClient) {
    merge_finding(part);
    return;
  }
  flush_findings();
  std::uint64_t next_id = id->send_id;
  const auto report_until = [&](std::uint64_t end_id, bool is_unique) {
    if (end_id == next_id) {
      return;
    }
    part.range.count = end_id - next_id;
    part.range.first_send_id = is_unique ? std::optional<SendId>{next_id} : std::nullopt;
    part.first_client_send = {id->client, next_id};
    visitor_(part);
    part.range.first_sequence += part.range.count;
    next_id = end_id;
  };
  const auto ids = SendIdInterval::right_open(next_id, next_id + finding.range.count);
  if (const auto unique = unique_ids_.find({finding.connection, finding.sender});
      unique != unique_ids_.end()) {
    const auto unique_parts = unique->second & ids;
    for (const SendIdInterval& unique_part : unique_parts) {
      report_until(boost::icl::first(unique_part), false);
      report_until(boost::icl::last_next(unique_part), true);
    }
  }
  report_until(ids.upper(), false);
}

void SendIdTranslator::merge_finding(const Finding& finding) {
  if (merged_finding_) {
    ResolvedRange& range = merged_finding_->range;
    if (merged_finding_->connection == finding.connection &&
        merged_finding_->sender == finding.sender && range.resolution == finding.range.resolution &&
        range.first_sequence + range.count == finding.range.first_sequence) {
      range.count += finding.range.count;
      return;
    }
  }
  flush_findings();
  merged_finding_ = finding;
}

void SendIdTranslator::flush_findings() {
  if (merged_finding_) {
    visitor_(*merged_finding_);
    merged_finding_.reset();
  }
}

}  // namespace mpdgram::reconcile
