#include "takeover/operator/command_route.h"

#include <algorithm>
#include <utility>

namespace mpdgram::takeover {
namespace {

/// The robot keeps its old connection for this time and kMaxLifetime.
constexpr Duration kMaxOverlap = std::chrono::seconds{1};

}  // namespace

void CommandRoute::set_link(Link& link, bool is_planned_move) {
  previous_link_ = is_planned_move ? link_ : nullptr;
  link_ = &link;
  previous_message_ = std::exchange(message_, {});
  switched_substreams_.clear();
  overlap_end_time_ = link.station.get_time() + kMaxOverlap;
}

bool CommandRoute::is_old_link_busy() const {
  return previous_link_ != nullptr &&
         link_->station.get_time() < std::min(overlap_end_time_, previous_message_.deadline) &&
         previous_link_->get_status().is_responsive;
}

bool CommandRoute::release_previous_link() {
  if (previous_link_ == nullptr || previous_link_->has_queued_datagrams() || is_old_link_busy()) {
    return false;
  }
  previous_link_ = nullptr;
  return true;
}

Link& CommandRoute::select_link(Batch batch, const SendOptions& options) const {
  const bool can_wait =
      switched_substreams_.contains(get_substream_id(options.channel, options.subchannel)) ||
      (is_message(batch, options) &&
       link_->compute_deadline(options) >= previous_message_.deadline);
  return can_wait || !is_old_link_busy() ? *link_ : *previous_link_;
}

void CommandRoute::record_batch(const Link& link, SendId first_send_id, Batch batch,
                                const SendOptions& options) {
  min_lifetime_ = std::min(min_lifetime_, options.lifetime);
  if (is_message(batch, options)) {
    Message& message = &link == link_ ? message_ : previous_message_;
    message = {first_send_id + (batch.size() - 1),
               std::max(message.deadline, link.compute_deadline(options))};
    if (&link == link_) {
      switched_substreams_.insert(get_substream_id(options.channel, options.subchannel));
    }
  }
}

void CommandRoute::handle_report(const OutcomeReport& report) {
  for (Message* const message : {&message_, &previous_message_}) {
    if (message->last_send_id >= report.first_send_id &&
        message->last_send_id < report.first_send_id + report.count) {
      *message = {};
    }
  }
}

}  // namespace mpdgram::takeover
