#pragma once

#include "console/config.h"
#include "console/page_port.h"
#include "runtime/driver/gateway_store.h"

namespace mpdgram::console {

/// What the pages of one worker share.
struct PageContext {
  const ConsoleConfig& config;
  std::shared_ptr<driver::GatewayStore> gateways;
  std::shared_ptr<paths::VerifiedAddresses> addresses;
  PageRegistry& registry;
};

/// What outlasts a Page, because its destruction waits for the disk. That may run on any thread.
struct PageFiles {
  std::shared_ptr<void> directory_lock;                 ///< First, so that it is released last.
  std::vector<std::shared_ptr<void>> blocking_objects;  ///< See api::StationEmbedding.
};

/// An admitted page and its operator. It belongs to its worker, which must also destroy it.
class Page {
 public:
  /// `context` must outlive the page.
  [[nodiscard]] static Result<std::unique_ptr<Page>> open(const PageContext& context,
                                                          const AdmittedPage& admission,
                                                          const std::shared_ptr<PageFiles>& files);
  Page(AdmittedPage admission, io::Poller poller)
      : admission_(std::move(admission)), poller_(std::move(poller)) {}

  // These are like those of daemon::Service.
  [[nodiscard]] int get_descriptor() const { return poller_.get_descriptor(); }
  void handle_readable();
  void handle_tick(TimePoint now);
  void close(CloseNotice notice) { port_->get_session().close(std::move(notice)); }
  [[nodiscard]] bool is_closed() const { return service_->is_closed(); }
  /// Adds the page and its totals to `snapshot`.
  void add_to_snapshot(TimePoint now, daemon::Snapshot& snapshot);

 private:
  [[nodiscard]] static Result<std::unique_ptr<Page>> open_operator(
      const PageContext& context, const AdmittedPage& admission,
      const std::shared_ptr<PageFiles>& files);

  AdmittedPage admission_;
  io::Poller poller_;
  std::unique_ptr<daemon::EmbeddedOperator> service_;
  PagePort* port_ = nullptr;  ///< Owned by `service_`.
};

}  // namespace mpdgram::console
