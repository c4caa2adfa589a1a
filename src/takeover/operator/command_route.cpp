#include "takeover/operator/command_route.h"

#include <algorithm>
#include <utility>

namespace mpdgram::takeover {
namespace {

/// The robot keeps its old connection for this time and kMaxLifetime.
constexpr Duration kMaxOverlap = std::chrono::seconds{1};

bool is_long_batch(Batch batch) {
  return batch.size() > 1 || (!batch.empty() && batch.front().size() > kMaxPayloadSize);
}

}  // namespace

void CommandRoute::set_link(Link& link, bool is_planned_move) {
  if (link_ != &link) {
    previous_link_ = is_planned_move ? link_ : nullptr;
    link_ = &link;
    overlap_end_time_ = link.station.get_time() + kMaxOverlap;
  }
}

bool CommandRoute::must_stay(const Substream& substream) const {
  const LongBatch& batch = substream.long_batch;
  return previous_link_ != nullptr && batch.link == previous_link_ &&
         batch.lifetime > substream.min_lifetime && previous_link_->is_reachable &&
         link_->station.get_time() < std::min(batch.deadline, overlap_end_time_);
}

bool CommandRoute::release_previous_link() {
  if (previous_link_ == nullptr || previous_link_->has_queued_datagrams() ||
      std::ranges::any_of(substreams_,
                          [this](const auto& entry) { return must_stay(entry.second); })) {
    return false;
  }
  previous_link_ = nullptr;
  return true;
}

Link& CommandRoute::select_link(Batch batch, const SendOptions& options) const {
  const auto entry = substreams_.find(get_substream_id(options.channel, options.subchannel));
  if (entry == substreams_.end() || !must_stay(entry->second)) {
    return *link_;
  }
  // Such a batch can wait for the old link, and its successors wait behind it on any link.
  const bool can_wait =
      is_long_batch(batch) && link_->compute_deadline(options) >= entry->second.long_batch.deadline;
  return can_wait ? *link_ : *previous_link_;
}

void CommandRoute::record_batch(const Link& link, SendId first_send_id, Batch batch,
                                const SendOptions& options) {
  Substream& substream = substreams_[get_substream_id(options.channel, options.subchannel)];
  substream.min_lifetime = std::min(substream.min_lifetime, options.lifetime);
  if (substream.long_batch.link != &link) {
    substream.long_batch = {};
  }
  if (is_long_batch(batch)) {
    substream.long_batch = {&link, first_send_id + (batch.size() - 1), options.lifetime,
                            link.compute_deadline(options)};
  }
}

void CommandRoute::handle_report(const Link& link, const OutcomeReport& report) {
  for (auto& [id, substream] : substreams_) {
    if (LongBatch& batch = substream.long_batch;
        batch.link == &link && batch.last_send_id >= report.first_send_id &&
        batch.last_send_id < report.first_send_id + report.count) {
      batch = {};
    }
  }
}

}  // namespace mpdgram::takeover
