#include "mpdgram/address.h"

#include <gmock/gmock.h>

#include "base/host_name.h"

namespace mpdgram {
namespace {

using testing::HasSubstr;

TEST(AddressTest, RefusesHostWhoseLeadingZerosChangeItsValue) {
  for (const char* text :
       {"127.000.000.010:7000", "010.0.0.1:7000", "0x7f.0.0.010:7000", "192.168.1.099:7000"}) {
    const auto parts = parse_host_port(text);
    ASSERT_FALSE(parts) << text;
    EXPECT_THAT(parts.error().message, HasSubstr("leading 0"));
  }
  for (const char* text : {"192.168.001.005:7000", "10.0.0.100:7000", "010.example:7000"}) {
    EXPECT_TRUE(parse_host_port(text)) << text;
  }
}

TEST(AddressTest, FormatsWhatItParsed) {
  for (const std::string text : {"192.0.2.1:7000", "[2001:db8::1]:65535", "0.0.0.0:0"}) {
    EXPECT_EQ(to_string(parse_socket_address(text).value()), text);
  }
}

TEST(AddressTest, NamesTheCauseOfAnError) {
  EXPECT_THAT(parse_socket_address("192.0.2.1").error().message, HasSubstr("HOST:PORT"));
  EXPECT_THAT(parse_socket_address("192.0.2.1:65536").error().message, HasSubstr("port"));
  EXPECT_THAT(parse_socket_address("::1:7000").error().message, HasSubstr("[ADDRESS]:PORT"));
  EXPECT_THAT(parse_socket_address("host:1").error().message, HasSubstr("not an IP address"));
}

}  // namespace
}  // namespace mpdgram
