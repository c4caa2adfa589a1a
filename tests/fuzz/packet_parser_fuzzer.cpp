// Feeds arbitrary bytes to every parser of headers and options, and checks that what they decode
// survives another round of encoding and decoding.

#include <cstdint>
#include <cstdlib>

#include "core/connection/packet_options.h"
#include "core/connection/path_name.h"
#include "core/handshake/handshake_packets.h"
#include "core/subflow/feature_negotiation.h"
#include "wire/wire_test_support.h"

namespace mpdgram::wire {
namespace {

void require_condition(bool condition) {
  if (!condition) {
    std::abort();
  }
}

void check_round_trip(const Option& option, auto decode) {
  if (const auto decoded = decode(option)) {
    require_condition(decode(read_options(encode_options(*decoded)).at(0)) == decoded);
  }
}

void check_options(const PacketView& view) {
  for (const Option& option : read_options(view.options)) {
    check_round_trip(option, decode_multipath_option);
    check_round_trip(option, decode_control_option);
  }
  TransferOptions transfer_options;
  const auto scanned = connection::scan_options(view.options, transfer_options);
  require_condition(scanned.multipath_sequence || !find_datagram_sequence(view));

  if (const auto info = connection::decode_control_options(view, 0).path_info) {
    const std::string name = connection::sanitize_path_name({info->name.data(), info->name.size()});
    require_condition(name == connection::sanitize_path_name(name));
  }
  for (const bool is_robot : {false, true}) {
    subflow::FeatureNegotiation features{is_robot, CongestionKind::delay_target};
    if (!features.handle_options(view.header.type, view.options)) {
      const Bytes answer =
          collect_bytes([&](ByteWriter& writer) { features.write_options(writer); });
      require_condition(answer.size() <= kMaxOptionBodySize);
    }
  }
}

void check_packet(std::span<const std::byte> bytes) {
  if (const auto view = parse_packet(bytes)) {
    require_condition(parse_packet(encode_header(view->header)).value().header == view->header);
    check_options(*view);
    std::ignore = handshake::decode_request(*view);
    std::ignore = handshake::decode_response(*view);
    std::ignore = handshake::decode_rejection(*view);
  } else {
    check_options({.header = {.type = PacketType::ack}, .options = bytes});
  }
}

}  // namespace
}  // namespace mpdgram::wire

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  mpdgram::wire::check_packet(std::as_bytes(std::span{data, size}));
  return 0;
}
