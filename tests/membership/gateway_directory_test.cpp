#include "runtime/membership/gateway_directory.h"

#include <gmock/gmock.h>

#include "membership/test_gateways.h"
#include "runtime/membership/gateway_groups.h"

namespace mpdgram::membership {
namespace {

using enum robot::MembershipState;
using testing::Contains;

TEST(GatewayDirectoryTest, IgnoresListThatIsNotNewer) {
  GatewayDirectory directory;
  directory.adopt_list({5, {make_gateway(1)}});
  const GatewayDirectory expected_directory = directory;
  for (const std::uint64_t version : {0UL, 4UL, 5UL, UINT64_MAX}) {
    directory.adopt_list({version, {make_gateway(2)}});
    EXPECT_EQ(directory, expected_directory) << version;
  }
}

TEST(GatewayDirectoryTest, GreatestVersionHasSuccessor) {
  GatewayDirectory directory;
  directory.adopt_list({UINT64_MAX, {make_gateway(1)}});
  directory.adopt_list({1, {make_gateway(2)}});
  EXPECT_EQ(directory.get_membership_state(make_gateway(2)), member);
}

TEST(GatewayDirectoryTest, NoSeriesOfBadListsDisplacesVerifiedGateway) {
  GatewayDirectory directory;
  directory.adopt_list({1, {make_gateway(1)}});
  directory.record_connection(make_gateway(1));
  for (unsigned version = 2; version < 1000; ++version) {
    directory.adopt_list({version, {make_gateway(version)}, {make_gateway(1).public_key}});
  }
  EXPECT_THAT(directory.list_gateways(), Contains(make_gateway(1)));
  EXPECT_EQ(directory.get_membership_state(make_gateway(1)), fallback);
  EXPECT_EQ(directory.list_gateways().size(), kMaxGatewayListSize + 2);
}

TEST(GatewayDirectoryTest, RevocationAppliesOnceListedGatewayAnswersAndUntilKeyIsListed) {
  GatewayDirectory directory;
  directory.adopt_list({1, {make_gateway(1)}});
  directory.adopt_list({2, {make_gateway(2)}, {make_gateway(1).public_key}});
  directory.record_connection(make_gateway(1));
  EXPECT_EQ(directory.get_membership_state(make_gateway(1)), fallback);
  directory.record_connection(make_gateway(2));
  directory.adopt_list({3, {make_gateway(2)}});
  EXPECT_EQ(directory.get_membership_state(make_gateway(1)), retired);
  directory.adopt_list({4, {make_gateway(1)}});
  EXPECT_EQ(directory.get_membership_state(make_gateway(1)), member);
}

TEST(GatewayDirectoryTest, TextRoundTripsAndAnyDamageVoidsOnlyTheVersion) {
  GatewayDirectory directory;
  directory.adopt_list({1, {make_gateway(1), make_gateway(2)}});
  directory.adopt_list({2, {make_gateway(3)}, {make_gateway(1).public_key}});
  directory.record_connection(make_gateway(3));
  const std::string text = directory.format_text();
  EXPECT_EQ(GatewayDirectory::parse_text(text), directory);
  for (std::size_t index = 0; index < text.size(); ++index) {
    std::string damaged_text = text;
    ++damaged_text[index];
    const auto damaged_directory = GatewayDirectory::parse_text(damaged_text);
    EXPECT_EQ(damaged_directory.get_version(), 0U);
    EXPECT_THAT(damaged_directory.list_gateways(), Contains(make_gateway(3)));
  }
}

TEST(GatewayGroupsTest, FollowsChangesOfKeyAndAddressDespiteSwappedAddresses) {
  const auto combine_parts = [](unsigned key_number, unsigned address_number) {
    return GatewayAddress{make_gateway(key_number).public_key,
                          make_gateway(address_number).address};
  };
  GatewayGroups groups{std::array{make_gateway(0), make_gateway(1)}};
  EXPECT_EQ(groups.assign_group(combine_parts(0, 1)), 0U);
  EXPECT_EQ(groups.assign_group(combine_parts(7, 1)), 1U);
  EXPECT_EQ(groups.assign_group(combine_parts(7, 8)), 1U);
  EXPECT_EQ(groups.assign_group(make_gateway(9)), 2U);
}

}  // namespace
}  // namespace mpdgram::membership
