#include "takeover/lease/downlink_writer.h"

#include "takeover/stream/stream_receiver.h"

namespace mpdgram::takeover {

bool DownlinkWriter::hold_command(TimePoint now, const Delivery& delivery) {
  return resume_command_ && hold_delivery(delivery, {}, now + (delivery.deadline - now) / 2);
}

void DownlinkWriter::write_command(Delivery delivery, std::string_view operator_name) {
  if (resume_command_ && written_epoch_ != epoch_ && awaits_old_applications(delivery.epoch)) {
    std::tie(delivery.epoch, delivery.sequence) = Position{};
  }
  write_delivery(std::move(delivery), operator_name, Source::operator_station);
}

void DownlinkWriter::write_gateway_datagram(TimePoint now, const Delivery& delivery,
                                            std::string_view gateway_name) {
  if (hold_delivery(delivery, gateway_name, delivery.deadline - kReadMargin)) {
    handle_timeout(now);
  } else {
    write_in_order(delivery, gateway_name, false);
  }
}

bool DownlinkWriter::hold_delivery(const Delivery& delivery, std::string_view gateway_name,
                                   TimePoint due_time) {
  if (delivery.epoch < epoch_ || (held_.empty() && !awaits_old_applications(delivery.epoch))) {
    return false;
  }
  held_.push_back({.value = {HeldDelivery{delivery}, std::string{gateway_name}},
                   .channel = delivery.channel == kControlChannel ? 1U : 0U,
                   .deadline = due_time});
  return true;
}

void DownlinkWriter::handle_timeout(TimePoint now) {
  while (!held_.empty()) {
    const auto held =
        held_.pop_due(awaits_old_applications(held_[0].value.first.epoch) ? now : kNever);
    if (!held) {
      return;
    }
    if (held->first.channel == kControlChannel) {
      resume_command_(held->first);
    } else {
      write_in_order(held->first, held->second, now > held->first.deadline);
    }
  }
}

void DownlinkWriter::write_in_order(const Delivery& delivery, std::string_view gateway_name,
                                    bool is_late) {
  if (is_late || delivery.epoch < gateway_epoch_) {
    write_gap(delivery.epoch, {delivery.sequence, 1}, gateway_name);
  } else {
    gateway_epoch_ = delivery.epoch;
    write_delivery(delivery, gateway_name, Source::gateway);
  }
}

void DownlinkWriter::write_gap(Epoch epoch, const Gap& gap, std::string_view peer_name) {
  // A connection reports a gap after the datagram that follows it.
  std::optional<Position> position = Position{epoch, gap.first_sequence};
  if (const auto entry = connections_.find(epoch);
      entry != connections_.end() && *position >= renumbered_end_) {
    entry->second.next_sequence =
        std::max(entry->second.next_sequence, gap.first_sequence + gap.count);
  } else {
    position = allocate_sequences(*position, gap.count);
  }
  if (position) {
    host_.write_event(
        {connections_.at(position->first).peer, position->first, Gap{position->second, gap.count}},
        peer_name);
  }
}

void DownlinkWriter::write_delivery(Delivery delivery, std::string_view sender_name,
                                    Source source) {
  auto& states = batch_states_[static_cast<std::size_t>(delivery.priority)];
  BatchState& state = states[static_cast<std::size_t>(source)];
  if (state == BatchState::interrupted && !delivery.starts_batch) {
    state = delivery.ends_batch ? BatchState::ended : state;
    write_gap(delivery.epoch, {delivery.sequence, 1}, sender_name);
    return;
  }
  std::ranges::replace(states, BatchState::open, BatchState::interrupted);
  state = delivery.ends_batch ? BatchState::ended : BatchState::open;
  if (const auto position = allocate_sequences({delivery.epoch, delivery.sequence}, 1)) {
    std::tie(delivery.epoch, delivery.sequence) = *position;
    delivery.peer = connections_.at(delivery.epoch).peer;
    host_.write_delivery(delivery, sender_name);
  }
}

std::optional<DownlinkWriter::Position> DownlinkWriter::allocate_sequences(const Position& position,
                                                                           std::uint64_t count) {
  const auto entry = connections_.lower_bound(std::max(position.first, written_epoch_));
  if (entry == connections_.end()) {
    return std::nullopt;
  }
  auto& [epoch, connection] = *entry;
  const Position first = std::max(position, Position{epoch, connection.next_sequence});
  written_epoch_ = epoch;
  connection.next_sequence = first.second + count;
  if (first != position) {
    renumbered_end_ = {epoch, connection.next_sequence};
  }
  return first;
}

}  // namespace mpdgram::takeover
