#pragma once

#include <condition_variable>
#include <thread>

#include "console/page.h"

namespace mpdgram::console {

/// The pages of one worker.
class ConsoleService final : public daemon::Service {
 public:
  /// `poller` must outlive the service.
  ConsoleService(PageContext context, io::Poller& poller);

  void add_page(const AdmittedPage& admission);

  void handle_readable(std::uint64_t token) override { pages_.at(token).page->handle_readable(); }
  void handle_tick(TimePoint now) override;
  [[nodiscard]] std::optional<daemon::Snapshot> poll_snapshot(TimePoint now) override;
  void close() override;
  [[nodiscard]] bool is_closed() const override { return is_stopping_ && pages_.empty(); }

 private:
  struct OpenPage {
    std::shared_ptr<PageFiles> files;
    std::unique_ptr<Page> page;
  };

  /// `files` must be the last reference.
  void close_files(std::shared_ptr<PageFiles> files);
  void destroy_closed_files(const std::stop_token& stop_token);

  PageContext context_;
  io::Poller& poller_;
  std::map<std::uint64_t, OpenPage> pages_;  ///< By their tokens.
  std::uint64_t next_token_ = 0;
  daemon::Snapshot closed_totals_;
  bool is_stopping_ = false;

  std::mutex mutex_;  ///< Guards `closed_files_`.
  std::condition_variable_any page_closed_;
  std::vector<std::shared_ptr<PageFiles>> closed_files_;
  std::jthread destroyer_;  ///< It keeps the disk from stalling the worker.
};

}  // namespace mpdgram::console
