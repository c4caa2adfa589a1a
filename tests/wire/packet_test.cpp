#include "core/wire/packet.h"

#include <gtest/gtest.h>

#include "core/wire/truncated_number.h"
#include "wire/wire_test_support.h"

namespace mpdgram::wire {
namespace {

constexpr PacketHeader kDataHeader{.source_port = 50000,
                                   .destination_port = 5001,
                                   .connection_id = ConnectionId{0xA1A2A3A4A5A6A7A8},
                                   .sequence_number = 102};

TEST(PacketTest, EncodesDataHeaderWithZeroReservedFields) {
  EXPECT_EQ(
      encode_header(kDataHeader, encode_options(MpSeq{1})),
      parse_hex(
          "c350 1389 09 00 0000 05 00 000000000066 780a a1a2a3a4a5a6a7a8 2e0904000000000001 00"));
}

TEST(PacketTest, EncodesTypeSpecificFields) {
  PacketHeader header = kDataHeader;
  header.acknowledgement_number = 0xFFFF'0000'0000'0007;
  header.type = PacketType::response;
  EXPECT_EQ(encode_header(header), parse_hex("c350 1389 0a 00 0000 03 00 000000000066 0000 "
                                             "000000000007 3f4d5044 780a a1a2a3a4a5a6a7a8 0000"));
  header.type = PacketType::reset;
  header.reset = {ResetCode::option_error, {46, 1, 2}};
  EXPECT_EQ(encode_header(header), parse_hex("c350 1389 0a 00 0000 0f 00 000000000066 0000 "
                                             "000000000007 052e0102 780a a1a2a3a4a5a6a7a8 0000"));
}

TEST(PacketTest, IgnoresReservedFieldsAndChecksum) {
  Bytes bytes = encode_header(kDataHeader);
  for (const std::size_t offset : {5, 6, 7, 8, 9}) {
    bytes[offset] |= std::byte{0xE0};
  }
  EXPECT_EQ(parse_packet(bytes).value().header, kDataHeader);
}

TEST(PacketTest, RejectsMalformedHeaders) {
  struct Fault {
    const char* description;
    std::size_t offset;
    std::uint8_t value;
  };
  for (const Fault& fault :
       {Fault{"short sequence numbers", 8, 0x04}, Fault{"Listen", 8, 0x15},
        Fault{"reserved type", 8, 0x1F}, Fault{"Data Offset inside the fixed header", 4, 3},
        Fault{"Data Offset inside the connection option", 4, 6},
        Fault{"Data Offset past the end", 4, 8}, Fault{"other first option", 16, 121},
        Fault{"connection option length", 17, 9}}) {
    Bytes bytes = encode_header(kDataHeader);
    bytes[fault.offset] = std::byte{fault.value};
    EXPECT_FALSE(parse_packet(bytes)) << fault.description;
  }
}

TEST(PacketTest, FindsDatagramSequenceOnlyOnPacketsWithDatagrams) {
  const Bytes options = encode_options(MpPriority{1}, MpSeq{77});
  const Bytes data = encode_header(kDataHeader, options);
  const Bytes ack = encode_header({.type = PacketType::ack}, options);
  EXPECT_EQ(find_datagram_sequence(parse_packet(data).value()), 77U);
  EXPECT_EQ(find_datagram_sequence(parse_packet(ack).value()), std::nullopt);
}

TEST(PacketTest, ExpandsNumbersAcrossWraparound) {
  EXPECT_EQ(expand_number<kSequenceBits>(2, kSequenceMask), kSequenceMask + 3);
  EXPECT_EQ(expand_number<kSequenceBits>(kSequenceMask, kSequenceMask + 3), kSequenceMask);
}

}  // namespace
}  // namespace mpdgram::wire
