#include "takeover/operator/successor_queue.h"

namespace mpdgram::takeover {
namespace {

bool precedes_on_channel(const RelayedDatagram& earlier, const RelayedDatagram& later) {
  return earlier.channel == later.channel &&
         std::pair{earlier.epoch, earlier.sequence} < std::pair{later.epoch, later.sequence};
}

}  // namespace

bool SuccessorQueue::must_wait(const RelayedDatagram& datagram) const {
  return has_predecessor(datagram) || receiver_.awaits_message(datagram.channel, datagram.epoch) ||
         receiver_.awaits_placeholder(datagram) ||
         (datagram.part == RelayedPart::deferred &&
          (batches_.would_interrupt(datagram.priority, datagram.channel) ||
           !has_batch_end(datagram)));
}

void SuccessorQueue::hold_datagram(Link& link, const Delivery& delivery, RelayedDatagram datagram) {
  datagram.part = RelayedPart::deferred;
  auto entry = make_held_entry(link, delivery, datagram);
  entry.channel = datagram.channel;
  held_.push_back(std::move(entry));
}

std::optional<HeldDatagram> SuccessorQueue::release_datagram(TimePoint now) {
  const auto index = held_.find_first(
      [&](const auto& entry) { return entry.deadline <= now || !must_wait(entry.value.datagram); });
  return index ? std::optional{held_.extract(*index)} : std::nullopt;
}

bool SuccessorQueue::has_predecessor(const RelayedDatagram& datagram) const {
  return held_
      .find_first(
          [&](const auto& entry) { return precedes_on_channel(entry.value.datagram, datagram); })
      .has_value();
}

bool SuccessorQueue::has_batch_end(const RelayedDatagram& datagram) const {
  return datagram.ends_batch || held_.find_first([&](const auto& entry) {
    const RelayedDatagram& later = entry.value.datagram;
    return (later.starts_batch || later.ends_batch) && precedes_on_channel(datagram, later);
  });
}

}  // namespace mpdgram::takeover
