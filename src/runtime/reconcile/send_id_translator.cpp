#include "runtime/reconcile/send_id_translator.h"

#include "base/logged_send_id.h"

namespace mpdgram::reconcile {
namespace {

using SendIdInterval = boost::icl::discrete_interval<std::uint64_t>;

}  // namespace

SendIdTranslator::SendIdTranslator(const SegmentIndex& log_index, FindingVisitor visitor)
    : visitor_(std::move(visitor)) {
  for (const auto& [start, takeover] : log_index.takeovers) {
    if (takeover.connection) {
      operator_keys_.insert(takeover.connection->robot_key);
    }
  }
  decltype(ambiguous_ids_) used_ids;
  for (const auto& [direction, clients] : log_index.client_send_ids) {
    const DirectionKey scope = get_scope(direction);
    // Without the connection's last commit, each client may have sent more than the log has.
    const ConnectionIndex& connection = log_index.connections.at(direction.first);
    const bool is_closed = connection.reset_reasons[direction.second] &&
                           !connection.has_repeated_close[direction.second];
    for (const auto& [client, bounds] : clients) {
      const auto ids = SendIdInterval::right_open(
          bounds.first, is_closed ? bounds.end : DaemonSendId::kSendIdLimit);
      ambiguous_ids_[scope] += used_ids[scope] & ids;
      used_ids[scope] += ids;
    }
  }
}

DirectionKey SendIdTranslator::get_scope(const DirectionKey& direction) const {
  const auto& [connection, sender] = direction;
  return sender == Role::robot && operator_keys_.contains(connection.robot_key)
             ? DirectionKey{{.robot_key = connection.robot_key}, sender}
             : direction;
}

void SendIdTranslator::add_finding(const Finding& finding) {
  const auto id = decode_logged_send_id(finding.range.first_send_id.value_or(0));
  if (!id) {
    flush_findings();
    visitor_(finding);
    return;
  }
  Finding part = finding;
  std::uint64_t next_id = id->send_id;
  const auto report_until = [&](std::uint64_t end_id, bool is_unique) {
    if (end_id == next_id) {
      return;
    }
    part.range.count = end_id - next_id;
    part.range.first_send_id = is_unique ? std::optional<SendId>{next_id} : std::nullopt;
    if (is_unique) {
      flush_findings();
      visitor_(part);
    } else {
      merge_finding(part);
    }
    part.range.first_sequence += part.range.count;
    next_id = end_id;
  };
  const auto ids = SendIdInterval::right_open(next_id, next_id + finding.range.count);
  const auto scope = ambiguous_ids_.find(get_scope({finding.connection, finding.sender}));
  const bool is_of_client = id->client != DaemonSendId::kNoClient && scope != ambiguous_ids_.end();
  if (is_of_client) {
    const auto ambiguous_parts = scope->second & ids;
    for (const SendIdInterval& ambiguous : ambiguous_parts) {
      report_until(boost::icl::first(ambiguous), true);
      report_until(boost::icl::last_next(ambiguous), false);
    }
  }
  report_until(ids.upper(), is_of_client);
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
