#include "mpdgram/address.h"

#include <gmock/gmock.h>

namespace mpdgram {
namespace {

using testing::HasSubstr;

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
