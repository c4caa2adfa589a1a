#include "core/connection/control_outbox.h"

#include <algorithm>

namespace mpdgram::connection {

void ControlOutbox::queue_message(const ControlMessage& message) {
  const Subject subject = get_subject(message);
  std::erase_if(entries_,
                [&](const Entry& entry) { return get_subject(entry.message) == subject; });
  entries_.push_back({message, next_sequence_++ & wire::kSequenceMask});
  entries_.back().timer.start();
}

void ControlOutbox::handle_confirm(const wire::MpConfirm& confirm) {
  wire::OptionReader reader{{confirm.options.data(), confirm.options.size()}};
  while (const auto option = reader.read_option()) {
    const auto sequence = wire::decode_mp_seq(*option);
    std::erase_if(entries_, [&](const Entry& entry) { return entry.sequence == sequence; });
  }
}

void ControlOutbox::restart_timers() {
  for (Entry& entry : entries_) {
    entry.timer.start();
  }
}

ControlOutbox::Entry* ControlOutbox::find_due_entry(TimePoint now) {
  const auto found =
      std::ranges::find_if(entries_, [&](const Entry& entry) { return entry.timer.is_due(now); });
  return found == entries_.end() ? nullptr : &*found;
}

bool ControlOutbox::is_unconfirmed(Subject subject) const {
  return std::ranges::any_of(
      entries_, [&](const Entry& entry) { return get_subject(entry.message) == subject; });
}

TimePoint ControlOutbox::get_next_timeout() const {
  TimePoint timeout = kNever;
  for (const Entry& entry : entries_) {
    timeout = std::min(timeout, entry.timer.get_next_timeout());
  }
  return timeout;
}

}  // namespace mpdgram::connection
