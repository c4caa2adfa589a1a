#include "bindings/preload/message_batch.h"

#include <utility>

#include "runtime/io/clock.h"

namespace mpdgram::preload {

void MessageBatch::add_message(const Datagram& datagram, mmsghdr& message, int flags) {
  if (message_count_ == 0) {
    messages_ = &message;
    end_time_ = kNever;
  }
  Slot& slot = slots_[message_count_];
  slot = {message.msg_hdr.msg_namelen, message.msg_hdr.msg_controllen, 0, kNever};
  slot.copied_size = datagram.copy_to(message, flags);
  for (const Datagram::Segment& segment : datagram.get_segments()) {
    if (!segment.is_expired && segment.deadline.time != kNever) {
      segments_[segment_count_++] = {segment, datagram.get_source(), message_count_};
      // Only a pause lets the call pass the second half of the margin.
      const TimePoint end_time = segment.deadline.subtract_margin(kReadMargin);
      end_time_ = std::min(end_time_, end_time);
      slot.removal_time =
          std::min(slot.removal_time, end_time + (segment.deadline.time - end_time) / 2);
    }
  }
  ++message_count_;
}

bool MessageBatch::is_complete() const {
  return segment_count_ > 0 && (segment_count_ + Datagram::kMaxSegmentCount > segments_.size() ||
                                io::read_host_time() >= end_time_);
}

std::size_t MessageBatch::remove_expired_messages(Datagram& buffer, int flags,
                                                  ReceiptBatch& receipts) {
  const std::size_t initial_count = message_count_;
  while (segment_count_ > 0) {
    const TimePoint now = io::read_host_time();
    const auto is_expired = [now](const Slot& slot) { return now >= slot.removal_time; };
    if (now < end_time_ ||
        std::ranges::none_of(std::span{slots_.data(), message_count_}, is_expired)) {
      break;
    }
    std::span<const PendingSegment> rest{segments_.data(), std::exchange(segment_count_, 0)};
    const std::size_t count = std::exchange(message_count_, 0);
    for (std::size_t index = 0; index < count; ++index) {
      const bool is_kept = !is_expired(slots_[index]);
      for (; !rest.empty() && rest.front().message_index == index; rest = rest.subspan(1)) {
        const PendingSegment pending = rest.front();
        if (is_kept) {
          segments_[segment_count_++] = {pending.segment, pending.source, message_count_};
        } else {
          receipts.add_token(receipts::ReceiptType::expired, pending.source,
                             pending.segment.header);
        }
      }
      if (is_kept) {
        move_message(index, message_count_++, buffer, flags);
      }
    }
  }
  for (std::size_t index = message_count_; index < initial_count; ++index) {
    restore_capacities(index);
  }
  return initial_count - message_count_;
}

void MessageBatch::confirm_messages(ReceiptBatch& receipts) {
  for (const PendingSegment& pending : std::span{segments_.data(), segment_count_}) {
    if (pending.segment.payload_end <= slots_[pending.message_index].copied_size) {
      receipts.add_token(receipts::ReceiptType::read, pending.source, pending.segment.header);
    }
  }
  message_count_ = segment_count_ = 0;
}

void MessageBatch::restore_capacities(std::size_t index) {
  messages_[index].msg_hdr.msg_namelen = slots_[index].name_capacity;
  messages_[index].msg_hdr.msg_controllen = slots_[index].control_capacity;
}

void MessageBatch::move_message(std::size_t source_index, std::size_t target_index,
                                Datagram& buffer, int flags) {
  if (source_index == target_index) {
    return;
  }
  const Slot& source = slots_[source_index];
  buffer.copy_from(messages_[source_index].msg_hdr, source.copied_size, source.name_capacity);
  restore_capacities(target_index);
  slots_[target_index].copied_size = buffer.copy_to(messages_[target_index], flags);
  slots_[target_index].removal_time = source.removal_time;
  if ((flags & MSG_TRUNC) != 0) {
    messages_[target_index].msg_len = messages_[source_index].msg_len;
  }
}

}  // namespace mpdgram::preload
