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
  void set_rules(std::shared_ptr<const AccessRules> rules) { context_.rules = std::move(rules); }

  void handle_readable(std::uint64_t token) override { pages_.at(token)->handle_readable(); }
  void handle_tick(TimePoint now) override;
  [[nodiscard]] std::optional<daemon::Snapshot> poll_snapshot(TimePoint now) override;
  void close() override;
  [[nodiscard]] bool is_closed() const override { return is_stopping_ && pages_.empty(); }

 private:
  void destroy_closed_pages(const std::stop_token& stop_token);

  PageContext context_;
  io::Poller& poller_;
  std::map<std::uint64_t, std::unique_ptr<Page>> pages_;  ///< By their tokens.
  std::uint64_t next_token_ = 0;
  daemon::Snapshot closed_totals_;
  bool is_stopping_ = false;

  std::mutex mutex_;  ///< Guards `closed_pages_`.
  std::condition_variable_any page_closed_;
  std::vector<std::unique_ptr<Page>> closed_pages_;
  std::jthread destroyer_;  ///< It keeps the disk from stalling the worker.
};

}  // namespace mpdgram::console
