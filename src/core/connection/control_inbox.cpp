#include "core/connection/control_inbox.h"

#include <array>

namespace mpdgram::connection {

bool ControlInbox::accept_message(Subject subject, std::uint64_t sequence) {
  const auto [latest, is_first] = latest_sequences_.try_emplace(subject, sequence);
  const std::uint64_t distance = (sequence - latest->second) & wire::kSequenceMask;
  is_peer_retransmitting_ = !is_first && (distance == 0 || distance > wire::kSequenceMask / 2);
  if (is_peer_retransmitting_) {
    return false;
  }
  latest->second = sequence;
  return true;
}

void ControlInbox::queue_confirmation(std::uint64_t sequence, const wire::Option& option) {
  std::span body = option.body;
  if (option.type == wire::OptionType::control) {
    // Only the subtype is repeated, so that a message may fill its option.
    body = body.first(wire::get_varint_size(wire::ByteReader{body}.read_varint()));
  }
  queue_group(sequence, [&](wire::ByteWriter& writer) {
    wire::encode_option(wire::Option{.type = option.type, .body = body}, writer);
  });
}

void ControlInbox::queue_rejection(std::uint64_t sequence, wire::UnsupportedMessage answer) {
  queue_group(sequence, [&](wire::ByteWriter& writer) { wire::encode_option(answer, writer); });
}

template <typename WriteOption>
void ControlInbox::queue_group(std::uint64_t sequence, WriteOption write_option) {
  // The latest group comes first. One that does not fit is confirmed when it is retransmitted.
  std::array<std::byte, wire::SuboptionBytes::static_capacity> groups{};
  wire::ByteWriter writer{groups};
  wire::encode_option(wire::MpSeq{sequence}, writer);
  write_option(writer);
  writer.write_bytes({pending_.options.data(), pending_.options.size()});
  if (!writer.has_failed()) {
    pending_.options.assign(groups.begin(), groups.begin() + writer.get_size());
  }
}

void ControlInbox::write_confirmations(wire::ByteWriter& writer) {
  wire::encode_option(pending_, writer);
  pending_.options.clear();
}

}  // namespace mpdgram::connection
