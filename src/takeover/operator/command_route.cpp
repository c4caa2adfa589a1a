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
    if (has_long_batch() && link->is_responsive()) {
      return !std::exchange(current_.long_batch.has_barrier, true);
    }
  }
  set_link(*next_.link);
  return true;
}

bool CommandRoute::has_long_batch() const {
  return current_.link->endpoint.get_time() + min_lifetime_ < current_.long_batch.deadline;
}

bool CommandRoute::charge_small_batch(Batch batch, const SendOptions& options) {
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
  const bool is_small = limiter.has_token(now, kLongBatchLimit);
  byte_limiter_ = is_small ? limiter : byte_limiter_;
  return is_small;
}

std::optional<CommandRoute::Selection> CommandRoute::select_link(Batch batch,
                                                                 const SendOptions& options) {
  const bool is_long = options.lifetime > min_lifetime_ &&
                       !((is_limited_ || is_changing()) && charge_small_batch(batch, options));
  if (is_limited_ && is_long) {
    return std::nullopt;
  }
  if (!is_changing()) {
    return Selection{current_.link, is_long};
  }
  const std::uint16_t key = get_command_subchannel(options.channel, options.subchannel);
  const bool can_wait = current_.link->compute_deadline(options) >= current_.long_batch.deadline;
  // A subchannel that has used the next link stays there, or its order would be lost.
  if (next_.used_subchannels.contains(key)) {
    return can_wait || !has_long_batch() ? std::optional{Selection{next_.link, is_long}}
                                         : std::nullopt;
  }
  const auto shortest = min_lifetimes_.find(key);
  const bool may_block_successor =
      !is_long && shortest != min_lifetimes_.end() && shortest->second < options.lifetime;
  return Selection{can_wait && !may_block_successor ? next_.link : current_.link, is_long};
}

void CommandRoute::record_batch(Selection selection, const SendOptions& options,
                                std::uint64_t command_count) {
  const Link& link = *selection.link;
  Route& route = &link == next_.link ? next_ : current_;
  const std::uint16_t key = get_command_subchannel(options.channel, options.subchannel);
  route.used_subchannels.insert(key);
  min_lifetime_ = std::min(min_lifetime_, options.lifetime);
  Duration& min_lifetime = min_lifetimes_.try_emplace(key, options.lifetime).first->second;
  min_lifetime = std::min(min_lifetime, options.lifetime);
  if (selection.is_long) {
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
