#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "daemon/common/mailbox.h"
#include "takeover/relay/robot_directory.h"

namespace mpdgram::daemon {

using RelayMailbox = Mailbox<takeover::RelayMessage>;

/// What the relays of a gateway's workers share.
struct SharedRelayState {
  std::vector<std::unique_ptr<RelayMailbox>> mailboxes;  ///< By worker.
  std::mutex directory_mutex;
  takeover::RobotDirectory directory;
};

/// Connects the relay of one worker to those on the other threads.
class MailboxBus final : public takeover::WorkerBus {
 public:
  MailboxBus(SharedRelayState& state, std::size_t worker_index)
      : state_(state), worker_index_(worker_index) {}

  [[nodiscard]] std::size_t get_worker_index() const override { return worker_index_; }
  [[nodiscard]] bool post_message(std::size_t worker_index, const takeover::RelayMessage& message,
                                  std::size_t capacity) override {
    return state_.mailboxes[worker_index]->post_message(message, capacity);
  }
  void access_directory(const std::function<void(takeover::RobotDirectory&)>& operation) override {
    const std::scoped_lock lock{state_.directory_mutex};
    operation(state_.directory);
  }

  [[nodiscard]] RelayMailbox& get_own_mailbox() const { return *state_.mailboxes[worker_index_]; }

 private:
  SharedRelayState& state_;
  std::size_t worker_index_;
};

}  // namespace mpdgram::daemon
