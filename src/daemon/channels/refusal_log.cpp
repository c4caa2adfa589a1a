#include "daemon/channels/refusal_log.h"

#include "daemon/common/logging.h"
#include "daemon/ports/channel_counters.h"

namespace mpdgram::daemon {
namespace {

/// Stays below the limit of log_message, also with the destructor's message.
constexpr RateLimit kRefusalMessageLimit{LogRateLimiter::kLimit.events_per_second,
                                         LogRateLimiter::kBurstSize - 2};
constexpr std::size_t kMaxSumsPerMessage = 32;

}  // namespace

void RefusalLog::add_refusals(const std::string& peer_name, ChannelId channel,
                              std::string_view reason, std::uint64_t count) {
  const auto [entry, is_new] = sums_.try_emplace({peer_name, channel, reason});
  entry->second += count;
  if (is_new) {
    order_.push_back(entry->first);
  }
}

void RefusalLog::write_message(TimePoint now) {
  if (!order_.empty() && limiter_.take_token(now, kRefusalMessageLimit)) {
    write_sums(std::min(order_.size(), kMaxSumsPerMessage));
  }
}

void RefusalLog::write_sums(std::size_t count) {
  std::string sums;
  std::string_view remedy;
  for (; count > 0; --count) {
    const auto entry = sums_.extract(order_.pop_front());
    const auto& [peer_name, channel, reason] = entry.key();
    sums += fmt::format("{}{}: channel {}: refused {} datagrams as {}", sums.empty() ? "" : "; ",
                        peer_name, channel, entry.mapped(), reason);
    if (reason == to_string(ChannelDropReason::unidentified_robot)) {
      remedy =
          ": a port alone does not identify a robot; forward to 127.0.0.1, or set source_network, "
          "or set header=true and start each reply with this robot's header";
    }
  }
  if (!sums.empty()) {
    log_message(LogLevel::warning, "{}{}", sums, remedy);
  }
}

}  // namespace mpdgram::daemon
