#include "console/console_service.h"

#include "runtime/io/background_thread.h"

namespace mpdgram::console {
namespace {

CloseNotice make_stop_notice() { return {CloseCode::stopping, "the console is stopping"}; }

}  // namespace

ConsoleService::ConsoleService(PageContext context, io::Poller& poller)
    : context_(std::move(context)),
      poller_(poller),
      destroyer_(io::start_background_thread(
          std::bind_front(&ConsoleService::destroy_closed_pages, this))) {}

void ConsoleService::add_page(const AdmittedPage& admission) {
  if (is_stopping_) {
    admission.close_socket(make_stop_notice());
    return;
  }
  const auto result = Page::open(context_, admission).and_then([&](std::unique_ptr<Page> page) {
    return poller_.add_descriptor(page->get_descriptor(), next_token_).map([&] {
      pages_[next_token_++] = std::move(page);
    });
  });
  if (!result) {
    admission.close_socket({CloseCode::full, result.error().message});
  }
}

void ConsoleService::handle_tick(TimePoint now) {
  context_.gateways->save_changes();
  for (auto entry = pages_.begin(); entry != pages_.end();) {
    Page& page = *entry->second;
    page.handle_tick(now);
    if (!page.is_closed()) {
      ++entry;
      continue;
    }
    page.add_to_snapshot(now, closed_totals_);
    // The counters remain, and the faults end with the page.
    closed_totals_.totals.log_delay = {};
    closed_totals_.totals.log_error.clear();
    closed_totals_.totals.state_error.clear();
    poller_.remove_descriptor(page.get_descriptor());
    const std::scoped_lock lock{mutex_};
    closed_pages_.push_back(std::move(pages_.extract(entry++).mapped()));
    page_closed_.notify_one();
  }
}

void ConsoleService::destroy_closed_pages(const std::stop_token& stop_token) {
  std::unique_lock lock{mutex_};
  while (page_closed_.wait(lock, stop_token, [this] { return !closed_pages_.empty(); })) {
    auto pages = std::exchange(closed_pages_, {});
    lock.unlock();
    pages.clear();
    lock.lock();
  }
}

std::optional<daemon::Snapshot> ConsoleService::poll_snapshot(TimePoint now) {
  daemon::Snapshot snapshot = closed_totals_;
  snapshot.time = now;
  for (const auto& [token, page] : pages_) {
    page->add_to_snapshot(now, snapshot);
  }
  return snapshot;
}

void ConsoleService::close() {
  is_stopping_ = true;
  for (const auto& [token, page] : pages_) {
    page->close(make_stop_notice());
  }
}

}  // namespace mpdgram::console
