#include "daemon/clients/send_registry.h"

#include <algorithm>
#include <ranges>

namespace mpdgram::daemon {
namespace {

/// A hint of a loss on the operator's leg can follow the outcome.
constexpr Duration kMinSendRetention = 2 * kMaxLifetime;

}  // namespace

void SendRegistry::add_sends(TimePoint now, const ClientSends& sends) {
  while (!entries_.empty() && entries_.front().unreported_count == 0 &&
         now > entries_.front().send_time + kMinSendRetention) {
    entries_.pop_front();
  }
  entries_.push_back({sends, now, sends.count});
}

void SendRegistry::visit_sends(SendId first_endpoint_id, std::uint64_t count,
                               absl::FunctionRef<void(const ClientSends&)> visit) const {
  for (std::size_t index = find_entry(first_endpoint_id); index < entries_.size(); ++index) {
    const ClientSends& sends = entries_[index].sends;
    const SendId begin = std::max(first_endpoint_id, sends.first_endpoint_id);
    const SendId end = std::min(first_endpoint_id + count, sends.first_endpoint_id + sends.count);
    if (begin >= end) {
      break;
    }
    visit({sends.client, sends.first_client_id + (begin - sends.first_endpoint_id), begin,
           end - begin});
  }
}

void SendRegistry::mark_reported(SendId first_endpoint_id, std::uint64_t count) {
  visit_sends(first_endpoint_id, count, [this](const ClientSends& part) {
    entries_[find_entry(part.first_endpoint_id)].unreported_count -= part.count;
  });
}

std::size_t SendRegistry::find_entry(SendId endpoint_id) const {
  const auto indices = std::views::iota(std::size_t{0}, entries_.size());
  const auto match = std::ranges::partition_point(indices, [&](std::size_t index) {
    return entries_[index].sends.first_endpoint_id + entries_[index].sends.count <= endpoint_id;
  });
  return static_cast<std::size_t>(match - indices.begin());
}

}  // namespace mpdgram::daemon
