#include "lab/history/wire_tap.h"

#include "core/wire/multipath_options.h"
#include "core/wire/packet.h"
#include "core/wire/transfer_options.h"

namespace mpdgram::history {
namespace {

constexpr std::size_t kMaxMessageCount = 16;

std::optional<wire::Fragment> find_fragment(const wire::PacketView& packet) {
  wire::TransferOptions options;
  wire::OptionReader reader{packet.options};
  while (const auto option = reader.read_option()) {
    wire::decode_transfer_option(static_cast<std::uint8_t>(option->type), option->body, options);
  }
  return options.datagram ? options.datagram->fragment : std::nullopt;
}

}  // namespace

void WireTap::observe_packet(std::uint32_t robot, ProcessRole sender_role,
                             std::span<const std::byte> packet) {
  const std::optional<wire::PacketView> view = wire::parse_packet(packet);
  auto sequence = view ? wire::find_datagram_sequence(*view) : std::nullopt;
  if (!sequence) {
    return;
  }
  auto& [range, message_bytes] = senders_[{robot, sender_role, view->header.connection_id}];
  if (const auto fragment = find_fragment(*view)) {
    if (message_bytes.size() > kMaxMessageCount) {
      message_bytes.erase(message_bytes.begin());
    }
    auto& seen_bytes = message_bytes[fragment->message_number];
    const auto bytes = boost::icl::interval<std::size_t>::right_open(
        fragment->offset,
        fragment->offset + packet.size() - wire::kDataPacketOverhead - wire::kFragmentOverhead);
    const bool is_repeated = boost::icl::intersects(seen_bytes, bytes);
    seen_bytes.add(bytes);
    if (fragment->offset > 0 && !is_repeated) {
      return;
    }
    sequence = kFirstMessageNumber + fragment->message_number;
  }
  if (range.count > 0) {
    const SequenceNumber end = range.first_sequence + range.count;
    if (end == *sequence) {
      ++range.count;
      return;
    }
    recorder_.append_record({{}, robot, range});
  }
  range = {sender_role, view->header.connection_id, *sequence, 1};
}

void WireTap::flush_ranges() {
  for (const auto& [sender, state] : senders_) {
    recorder_.append_record({{}, std::get<0>(sender), state.open_range});
  }
  senders_.clear();
}

}  // namespace mpdgram::history
