#include "takeover/operator/command_route.h"

#include <algorithm>
#include <utility>

namespace mpdgram::takeover {
namespace {

/// A limited route admits 100 kB/s of long batches, and 4 kB at once.
constexpr std::size_t kBytesPerToken = 100;
constexpr RateLimit kLongBatchLimit{.events_per_second = 1000, .burst_size = 40};

}  // namespace

void CommandRoute::set_link(Link& link) {
  const Route next = std::exchange(next_, {});
  if (current_.link != &link) {
    current_ = next.link == &link ? next : Route{&link};
  }
}

void CommandRoute::request_link(Link& link, bool is_planned_move) {
  if (next_.link != &link) {
    next_ = {&link == current_.link ? nullptr : &link};
  }
  is_planned_move_ = is_planned_move;
}

bool CommandRoute::update_link() {
  if (!is_changing()) {
    return false;
  }
  if (const Link* link = current_.link; is_planned_move_ && link != nullptr && link->is_reachable) {
    if (link->endpoint.has_queued_datagrams()) {  // A request could overtake them.
      return false;
    }
    if (link->endpoint.get_time() < current_.long_batch.deadline && link->is_responsive()) {
      return !std::exchange(current_.long_batch.has_barrier, true);
    }
  }
  set_link(*next_.link);
  return true;
}

bool CommandRoute::admit_batch(Batch batch, const SendOptions& options) {
  if (!is_limited_ || options.lifetime <= min_lifetime_) {
    return true;
  }
  std::size_t byte_count = 0;
  for (const Payload payload : batch) {
    byte_count += payload.size() + kBytesPerToken;
  }
  if (options.priority == Priority::high && byte_count <= kMaxPayloadSize) {
    return true;
  }
  const TimePoint now = current_.link->endpoint.get_time();
  RateLimiter limiter = byte_limiter_;
  limiter.charge_tokens(now, kLongBatchLimit, static_cast<int>(byte_count / kBytesPerToken));
  const bool is_admitted = limiter.has_token(now, kLongBatchLimit);
  byte_limiter_ = is_admitted ? limiter : byte_limiter_;
  return is_admitted;
}

Link& CommandRoute::select_link(const SendOptions& options) const {
  // A channel that has used the next link stays there, or its order would be lost.
  const bool takes_next_link =
      is_changing() && (current_.link->compute_deadline(options) >= current_.long_batch.deadline ||
                        next_.used_channels[options.channel]);
  return takes_next_link ? *next_.link : *current_.link;
}

void CommandRoute::record_batch(const Link& link, const SendOptions& options,
                                std::uint64_t command_count) {
  Route& route = &link == next_.link ? next_ : current_;
  route.used_channels.set(options.channel);
  min_lifetime_ = std::min(min_lifetime_, options.lifetime);
  if (options.lifetime > min_lifetime_ && !is_limited_) {
    route.long_batch = {command_count,
                        std::max(link.compute_deadline(options), route.long_batch.deadline)};
  }
}

void CommandRoute::handle_answer(const Link& link, const BarrierAnswer& answer) {
  if (&link == current_.link && answer.command_count >= current_.long_batch.command_count) {
    current_.long_batch = {};
  }
}

}  // namespace mpdgram::takeover
