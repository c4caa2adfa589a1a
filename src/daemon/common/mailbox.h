#pragma once

#include <algorithm>
#include <limits>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "runtime/io/event_sources.h"

namespace mpdgram::daemon {

/// A queue from any number of threads to one. It stops allocating once its buffers have grown.
template <typename Message>
class Mailbox {
 public:
  [[nodiscard]] static Result<std::unique_ptr<Mailbox>> open(
      std::size_t capacity = std::numeric_limits<std::size_t>::max()) {
    return io::Notifier::open().map([&](io::Notifier notifier) {
      return std::make_unique<Mailbox>(std::move(notifier), capacity);
    });
  }

  Mailbox(io::Notifier notifier, std::size_t capacity)
      : notifier_(std::move(notifier)), capacity_(capacity) {}

  /// The descriptor is readable while messages are waiting.
  [[nodiscard]] int get_descriptor() const { return notifier_.get_descriptor(); }

  /// Returns false, and discards `message`, if the mailbox is full or has `max_size` messages.
  bool post_message(const Message& message,
                    std::size_t max_size = std::numeric_limits<std::size_t>::max()) {
    std::unique_lock lock{mutex_};
    if (waiting_.size() >= std::min(capacity_, max_size)) {
      return false;
    }
    waiting_.push_back(message);
    if (waiting_.size() == 1) {
      lock.unlock();
      notifier_.notify();
    }
    return true;
  }

  /// Returns the waiting messages, which are valid until the next call.
  [[nodiscard]] std::span<const Message> take_messages() {
    taken_.clear();
    notifier_.clear();
    const std::scoped_lock lock{mutex_};
    taken_.swap(waiting_);
    return taken_;
  }

 private:
  io::Notifier notifier_;
  std::size_t capacity_;
  std::mutex mutex_;
  std::vector<Message> waiting_;
  std::vector<Message> taken_;
};

}  // namespace mpdgram::daemon
