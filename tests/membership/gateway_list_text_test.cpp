#include "core/membership/gateway_list_text.h"

#include <gmock/gmock.h>

#include "core/connection/gateway_list_exchange.h"
#include "membership/test_gateways.h"

namespace mpdgram::membership {
namespace {

TEST(GatewayListTextTest, LargestListFitsTheExchangeAndRoundTrips) {
  GatewayList list{.version = UINT64_MAX};
  for (unsigned number = 0; number < kMaxGatewayListSize; ++number) {
    std::string& address = list.gateways.emplace_back(make_gateway(number)).address;
    address.insert(0, 259 - address.size(), 'a');
    list.revoked_keys.push_back(make_gateway(1000 + number).public_key);
  }
  const std::string text = format_gateway_list(list);
  EXPECT_LE(text.size(), connection::kMaxGatewayListTextSize);
  EXPECT_EQ(parse_gateway_list(text, "").value(), list);
  list.gateways.push_back(make_gateway(999));
  EXPECT_FALSE(validate_gateway_list(list));
}

TEST(GatewayListTextTest, NamesTheCauseOfEachError) {
  const std::string key = to_string(make_gateway(1).public_key);
  const std::string other_key = to_string(make_gateway(2).public_key);
  const std::string start = "version\t1 # A comment\r\n\r\n" + key + "@a:1\r\n";
  ASSERT_TRUE(parse_gateway_list(start, "file"));
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "file: the gateway list needs a version"},
      {"version 1", "has 0 gateways"},
      {"version -1", "file:1: the version"},
      {"version 99999999999999999999", "file:1: the version"},
      {start + "version 2", "file:4: the list has a second version"},
      {start + "name " + key, "file:4: expected PUBLIC_KEY@HOST:PORT"},
      {start + key + "@b:1", "public key of a:1 is listed twice"},
      {start + other_key + "@a:1", "address a:1 is listed twice"},
      {start + other_key + "@0.0.0.0:1", "not an address that robots can send to"},
      {start + other_key + "@b:0", "not an address that robots can send to"},
      {start + other_key + "@b c:1", "contains a character"},
      {start + to_string(PublicKey{}) + "@b:1", "public key of b:1 is not valid"},
      {start + "revoked " + key, "is revoked"}};
  for (const auto& [text, expected_message] : cases) {
    const auto list = parse_gateway_list(text, "file");
    ASSERT_FALSE(list) << text;
    EXPECT_THAT(list.error().message, testing::HasSubstr(expected_message));
  }
}

}  // namespace
}  // namespace mpdgram::membership
