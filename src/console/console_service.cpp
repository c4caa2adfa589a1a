#include "console/console_service.h"

#include "runtime/io/background_thread.h"
#include "runtime/io/parallel.h"

namespace mpdgram::console {
namespace {

CloseNotice make_stop_notice() { return {CloseCode::stopping, "the console is stopping"}; }

}  // namespace

ConsoleService::ConsoleService(PageContext context, io::Poller& poller)
    : context_(std::move(context)),
      poller_(poller),
      destroyer_(io::start_background_thread(
          std::bind_front(&ConsoleService::destroy_closed_files, this))) {}

void ConsoleService::add_page(const AdmittedPage& admission) {
  if (is_stopping_) {
    admission.close_socket(make_stop_notice());
    return;
  }
  auto files = std::make_shared<PageFiles>(PageFiles{admission.slot->directory_lock});
  const auto result =
      Page::open(context_, admission, files).and_then([&](std::unique_ptr<Page> page) {
        return poller_.add_descriptor(page->get_descriptor(), next_token_).map([&] {
          pages_[next_token_++] = {files, std::move(page)};
        });
      });
  if (!result) {
    admission.close_socket({CloseCode::full, result.error().message});
    close_files(std::move(files));
  }
}

void ConsoleService::handle_tick(TimePoint now) {
  context_.gateways->save_changes();
  for (auto entry = pages_.begin(); entry != pages_.end();) {
    Page& page = *entry->second.page;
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
    auto files = std::move(entry->second.files);
    entry = pages_.erase(entry);
    close_files(std::move(files));
  }
}

void ConsoleService::close_files(std::shared_ptr<PageFiles> files) {
  const std::scoped_lock lock{mutex_};
  closed_files_.push_back(std::move(files));
  page_closed_.notify_one();
}

void ConsoleService::destroy_closed_files(const std::stop_token& stop_token) {
  std::unique_lock lock{mutex_};
  while (page_closed_.wait(lock, stop_token, [this] { return !closed_files_.empty(); })) {
    auto files = std::exchange(closed_files_, {});
    lock.unlock();
    // Their syncs overlap, unless threads are lacking.
    (void)io::catch_exhaustion([&] {
      run_in_parallel(
          files.size(), [&](std::size_t index) { files[index].reset(); }, files.size());
      return Result<void>{};
    });
    files.clear();
    lock.lock();
  }
}

std::optional<daemon::Snapshot> ConsoleService::poll_snapshot(TimePoint now) {
  daemon::Snapshot snapshot = closed_totals_;
  snapshot.time = now;
  for (const auto& [token, entry] : pages_) {
    entry.page->add_to_snapshot(now, snapshot);
  }
  return snapshot;
}

void ConsoleService::close() {
  is_stopping_ = true;
  for (const auto& [token, entry] : pages_) {
    entry.page->close(make_stop_notice());
  }
}

}  // namespace mpdgram::console
