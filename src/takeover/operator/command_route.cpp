#include "takeover/operator/command_route.h"

#include <algorithm>
#include <utility>

namespace mpdgram::takeover {

void CommandRoute::set_link(Link& link) {
  next_link_ = nullptr;
  if (std::exchange(link_, &link) != &link) {
    large_batch_ = {};
  }
}

void CommandRoute::request_link(Link& link, std::optional<TimePoint> barrier_deadline) {
  next_link_ = &link == link_ ? nullptr : &link;
  barrier_deadline_ = barrier_deadline;
}

bool CommandRoute::update_link() {
  if (next_link_ == nullptr) {
    return false;
  }
  if (barrier_deadline_ && link_ != nullptr && link_->is_connected) {
    if (link_->endpoint.has_queued_datagrams()) {  // A request could overtake them.
      return false;
    }
    if (link_->endpoint.get_time() < std::min(*barrier_deadline_, large_batch_.deadline) &&
        link_->is_responsive()) {
      return !std::exchange(large_batch_.has_barrier, true);
    }
  }
  set_link(*next_link_);
  return true;
}

void CommandRoute::record_batch(Batch batch, std::uint64_t command_count, TimePoint deadline) {
  std::size_t total_size = 0;
  for (const Payload payload : batch) {
    total_size += payload.size();
  }
  if (total_size > kMaxPayloadSize) {
    large_batch_ = {command_count, std::max(deadline, large_batch_.deadline)};
  }
}

void CommandRoute::handle_answer(const Link& link, const BarrierAnswer& answer) {
  if (&link == link_ && answer.command_count >= large_batch_.command_count) {
    large_batch_ = {};
  }
}

}  // namespace mpdgram::takeover
