#include "runtime/io/tracked_host.h"

#include <algorithm>

#include "runtime/io/background_thread.h"
#include "runtime/io/resolver.h"

namespace mpdgram::io {
namespace {

/// getaddrinfo does not report a record's TTL.
constexpr Duration kRefreshInterval = std::chrono::seconds{60};
constexpr Duration kRetryInterval = std::chrono::seconds{2};

}  // namespace

TrackedHost::TrackedHost(std::string host_port, std::shared_ptr<Notifier> notifier)
    : host_port_(std::move(host_port)), notifier_(std::move(notifier)) {}

void TrackedHost::update_addresses(TimePoint now) {
  if (lookup_.valid() && lookup_.wait_for(Duration::zero()) == std::future_status::ready) {
    finish_lookup(now, lookup_.get());
  }
  if (now >= next_lookup_time_) {
    try {
      start_lookup();
    } catch (const ThreadStartError& error) {
      finish_lookup(now, tl::unexpected{Error{error.what()}});
    }
  }
}

void TrackedHost::request_lookup(TimePoint now) {
  if (next_lookup_time_ != kNever) {
    next_lookup_time_ = std::min(next_lookup_time_, std::max(now, finish_time_ + kRetryInterval));
  }
}

void TrackedHost::handle_network_change(TimePoint now) {
  if (has_failed_ && !lookup_.valid()) {
    next_lookup_time_ = now;
  }
}

void TrackedHost::start_lookup() {
  std::promise<LookupResult> promise;
  auto future = promise.get_future();
  // getaddrinfo cannot be cancelled, so the thread is detached and owns everything that it uses.
  start_background_thread([promise = std::move(promise), host_port = host_port_,
                           notifier = notifier_]() mutable {
    promise.set_value(resolve_addresses(host_port));
    if (notifier) {
      notifier->notify();
    }
  }).detach();
  lookup_ = std::move(future);
  next_lookup_time_ = kNever;
}

void TrackedHost::finish_lookup(TimePoint now, const LookupResult& result) {
  finish_time_ = now;
  has_failed_ = !result;
  next_lookup_time_ = now + (has_failed_ ? kRetryInterval : kRefreshInterval);
  if (has_failed_) {
    return;
  }
  std::erase_if(addresses_, [&](const SocketAddress& address) {
    return std::ranges::count(*result, address) == 0;
  });
  for (const SocketAddress& address : *result) {
    if (std::ranges::count(addresses_, address) == 0) {
      addresses_.push_back(address);
    }
  }
}

}  // namespace mpdgram::io
