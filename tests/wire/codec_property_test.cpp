#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "wire/wire_test_support.h"

namespace mpdgram::wire {
namespace {

template <typename Integer>
Integer draw_integer() {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::arbitrary<Integer>());
}

template <typename Value>
Value draw_below(unsigned limit) {
  return static_cast<Value>(draw_integer<unsigned>() % limit);
}

template <typename Container>
Container draw_bytes(std::size_t size) {
  Container bytes(size);
  std::ranges::generate(bytes, [] { return draw_below<typename Container::value_type>(256); });
  return bytes;
}

PacketHeader draw_header() {
  PacketHeader header{draw_below<PacketType>(10), draw_integer<std::uint16_t>(),
                      draw_integer<std::uint16_t>(), ConnectionId{draw_integer<std::uint64_t>()},
                      draw_integer<std::uint64_t>() & kSequenceMask};
  if (has_acknowledgement(header.type)) {
    header.acknowledgement_number = draw_integer<std::uint64_t>() & kSequenceMask;
  }
  if (header.type <= PacketType::response) {
    header.service_code = draw_integer<std::uint32_t>();
  } else if (header.type == PacketType::reset) {
    header.reset = {draw_below<ResetCode>(256), *rc::gen::arbitrary<std::array<std::uint8_t, 3>>()};
  }
  return header;
}

SocketAddress draw_address() {
  const bool is_ipv6 = draw_integer<bool>();
  SocketAddress address{
      .port = draw_integer<bool>() ? draw_integer<std::uint16_t>() : std::uint16_t{0},
      .family = is_ipv6 ? AddressFamily::ipv6 : AddressFamily::ipv4};
  std::generate_n(address.ip.begin(), is_ipv6 ? 16 : 4, draw_integer<std::uint8_t>);
  return address;
}

RC_GTEST_PROP(CodecProperty, HeaderRoundTrips, ()) {
  const PacketHeader header = draw_header();
  const auto options = draw_bytes<Bytes>(draw_below<std::size_t>(980));
  const Bytes bytes = encode_header(header, options);
  const PacketView view = parse_packet(bytes).value();
  RC_ASSERT(view.header == header);
  RC_ASSERT(view.header_size == bytes.size());
  RC_ASSERT(std::ranges::equal(view.options.first(options.size()), options));
  RC_ASSERT(std::to_integer<std::uint64_t>(bytes[get_steering_byte_offset(header.type)]) ==
            (static_cast<std::uint64_t>(header.connection_id) >> 56U));
}

RC_GTEST_PROP(CodecProperty, TruncatedHeaderIsRejected, ()) {
  const Bytes bytes = encode_header(draw_header(), encode_options(MpSeq{1}));
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    RC_ASSERT(!parse_packet(Bytes(bytes.begin(), bytes.begin() + size)));
  }
}

RC_GTEST_PROP(CodecProperty, MultipathOptionsRoundTrip,
              (std::uint8_t address_id, bool is_plain_text)) {
  const auto first_word = draw_integer<std::uint32_t>();
  const auto second_word = draw_integer<std::uint32_t>();
  const auto key = draw_bytes<KeyData>(is_plain_text ? kPlainTextKeySize : kExperimentalKeySize);
  const auto bytes = draw_bytes<SuboptionBytes>(draw_below<std::size_t>(kMaxOptionBodySize));
  MpHmac hmac;
  std::ranges::copy(draw_bytes<Bytes>(hmac.digest.size()), hmac.digest.begin());
  const std::vector<MultipathOption> options{
      MpConfirm{bytes},
      MpJoin{address_id, first_word, second_word},
      MpFastClose{key},
      MpKey{first_word, is_plain_text ? KeyType::plain_text : KeyType::experimental, key},
      MpSeq{draw_integer<std::uint64_t>() & kSequenceMask},
      hmac,
      MpRtt{draw_below<RttType>(4), first_word, second_word},
      MpAddAddress{address_id, first_word, draw_address()},
      MpRemoveAddress{address_id, first_word},
      MpPriority{draw_below<std::uint8_t>(16)},
      MpClose{key},
      MpExperimental{bytes}};
  for (const MultipathOption& option : options) {
    RC_ASSERT(decode_multipath_option(read_options(encode_options(option)).at(0)) == option);
  }
}

RC_GTEST_PROP(CodecProperty, OptionSequenceRoundTrips, ()) {
  const auto body = draw_bytes<Bytes>(kMaxOptionBodySize);
  std::vector<Option> options(draw_below<std::size_t>(6));
  for (Option& option : options) {
    const auto type = 2 + draw_below<unsigned>(254);
    const std::size_t size = type < kFirstVariableOptionType ? 0 : draw_below<std::size_t>(254);
    option = {static_cast<OptionType>(type), draw_integer<bool>(), std::span{body}.first(size)};
  }
  const Bytes bytes = collect_bytes([&](ByteWriter& writer) {
    for (const Option& option : options) {
      encode_option(option, writer);
    }
  });
  const auto is_equal = [](const Option& left, const Option& right) {
    return left.type == right.type && left.is_mandatory == right.is_mandatory &&
           std::ranges::equal(left.body, right.body);
  };
  RC_ASSERT(std::ranges::equal(read_options(bytes), options, is_equal));
}

}  // namespace
}  // namespace mpdgram::wire
