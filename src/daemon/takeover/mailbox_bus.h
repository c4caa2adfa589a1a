#pragma once

#include <memory>
#include <vector>

#include "daemon/common/mailbox.h"
#include "takeover/relay/relay_message.h"

namespace mpdgram::daemon {

using RelayMailbox = Mailbox<takeover::RelayMessage>;
/// One mailbox per worker.
using RelayMailboxes = std::vector<std::unique_ptr<RelayMailbox>>;

/// Connects the relay of one worker to those on the other threads.
class MailboxBus final : public takeover::WorkerBus {
 public:
  MailboxBus(const RelayMailboxes& mailboxes, std::size_t worker_index)
      : mailboxes_(mailboxes), worker_index_(worker_index) {}

  [[nodiscard]] std::size_t get_worker_index() const override { return worker_index_; }
  [[nodiscard]] std::size_t get_worker_count() const override { return mailboxes_.size(); }
  [[nodiscard]] bool post_message(std::size_t worker_index,
                                  const takeover::RelayMessage& message) override {
    return mailboxes_[worker_index]->post_message(message);
  }

  [[nodiscard]] RelayMailbox& get_own_mailbox() const { return *mailboxes_[worker_index_]; }

 private:
  const RelayMailboxes& mailboxes_;
  std::size_t worker_index_;
};

}  // namespace mpdgram::daemon
