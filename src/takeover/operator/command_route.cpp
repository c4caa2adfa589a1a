#include "takeover/operator/command_route.h"

#include <algorithm>
#include <utility>

namespace mpdgram::takeover {
namespace {

/// The robot keeps its old connection for this time and kMaxLifetime.
constexpr Duration kMaxOverlap = std::chrono::seconds{1};

}  // namespace

void CommandRoute::set_link(Link& link, bool is_planned_move) {
  if (link_ != &link) {
    previous_link_ = is_planned_move ? link_ : nullptr;
    link_ = &link;
    overlap_end_time_ = link.station.get_time() + kMaxOverlap;
    has_successor_ = false;
  }
}

bool CommandRoute::has_old_message(const Substream& substream) const {
  return substream.link == previous_link_ && link_->station.get_time() < substream.message_deadline;
}

bool CommandRoute::is_old_link_busy() const {
  const auto has_message = [this](const auto& entry) { return has_old_message(entry.second); };
  return link_->station.get_time() < overlap_end_time_ &&
         ((has_successor_ && link_->has_queued_datagrams()) ||
          std::ranges::any_of(substreams_, has_message)) &&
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
  const auto entry = substreams_.find(get_substream_id(options.channel, options.subchannel));
  if (previous_link_ == nullptr || entry == substreams_.end() || entry->second.link == link_) {
    return *link_;
  }
  const Substream& substream = entry->second;
  // A later message can wait for the old link, and its successors wait behind it on any link.
  const bool can_wait = substream.is_message(batch, options) &&
                        (!has_old_message(substream) ||
                         link_->compute_deadline(options) >= substream.message_deadline);
  return can_wait || !is_old_link_busy() ? *link_ : *previous_link_;
}

void CommandRoute::record_batch(const Link& link, SendId first_send_id, Batch batch,
                                const SendOptions& options) {
  Substream& substream = substreams_[get_substream_id(options.channel, options.subchannel)];
  substream.min_lifetime = std::min(substream.min_lifetime, options.lifetime);
  if (substream.link != &link) {
    has_successor_ |= has_old_message(substream);
    substream = {&link, substream.min_lifetime};
  }
  if (substream.is_message(batch, options)) {
    substream.message_send_id = first_send_id + (batch.size() - 1);
    substream.message_deadline = link.compute_deadline(options);
  }
}

void CommandRoute::handle_report(const Link& link, const OutcomeReport& report) {
  for (auto& [id, substream] : substreams_) {
    if (substream.link == &link && substream.message_send_id >= report.first_send_id &&
        substream.message_send_id < report.first_send_id + report.count) {
      substream.message_deadline = TimePoint::min();
    }
  }
}

}  // namespace mpdgram::takeover
