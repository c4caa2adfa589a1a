#include "core/membership/membership.h"

#include <numeric>

#include <gmock/gmock.h>

#include "core/membership/gateway_groups.h"
#include "known_issues/expected_failure.h"
#include "membership/test_gateways.h"

namespace mpdgram::membership {
namespace {

using enum MembershipState;
using testing::ElementsAre;
using testing::HasSubstr;

/// The configuration names the gateways 0 and 1.
class MembershipTest : public testing::Test {
 protected:
  bool publish_list(const GatewayList& list, unsigned authority_number = 0) {
    return membership.handle_list(make_gateway(0), sign_test_list(list, authority_number).bytes);
  }
  bool publish_list(std::uint64_t version, const std::vector<unsigned>& numbers,
                    const std::vector<unsigned>& revoked_numbers = {}) {
    return publish_list(make_list(version, make_gateways(numbers), make_gateways(revoked_numbers)));
  }
  void load_text(const std::string& text, FleetIdentity fleet = get_test_fleet()) {
    membership = {make_gateways({0, 1}), std::move(fleet), text};
  }
  void restart_robot(FleetIdentity fleet = get_test_fleet()) {
    load_text(membership.format_text(), std::move(fleet));
  }
  /// Returns the states of the first `count` gateways.
  [[nodiscard]] std::vector<MembershipState> list_states(unsigned count) const {
    std::vector<MembershipState> states;
    states.reserve(count);
    for (unsigned number = 0; number < count; ++number) {
      states.push_back(membership.get_membership_state(make_gateway(number)));
    }
    return states;
  }
  [[nodiscard]] std::string take_notice() { return membership.take_notices().back().text; }

  Membership membership{make_gateways({0, 1}), get_test_fleet()};
};

TEST_F(MembershipTest, NewestListOfAnyAuthorityAppliesAtOnce) {
  EXPECT_THAT(list_states(3), ElementsAre(member, member, retired));
  EXPECT_TRUE(publish_list(make_list(5, make_gateways({1, 2})), 1));
  EXPECT_THAT(list_states(3), ElementsAre(fallback, member, member));
  EXPECT_FALSE(publish_list(4, {0}, {1}));
  EXPECT_TRUE(publish_list(6, {0}, {1}));
  restart_robot();
  EXPECT_FALSE(publish_list(make_list(5, make_gateways({1, 2})), 1));
  EXPECT_THAT(list_states(3), ElementsAre(member, retired, fallback));
}

TEST_F(MembershipTest, VersionsDoNotWrapSoNoOldListReturns) {
  for (const std::uint64_t version : {std::uint64_t{1}, UINT64_MAX / 2, UINT64_MAX - 5}) {
    EXPECT_TRUE(publish_list(version, {0}));
  }
  EXPECT_FALSE(publish_list(1, {0}));
}

TEST_F(MembershipTest, RobotsAgreeOnOneOfTwoListsWithOneVersion) {
  publish_list(3, {0, 2});
  publish_list(3, {0, 3});
  const wire::GatewayListId list_id = membership.get_list_id();
  load_text("");
  publish_list(3, {0, 3});
  publish_list(3, {0, 2});
  EXPECT_EQ(membership.get_list_id(), list_id);
  EXPECT_TRUE(publish_list(4, {0}));
}

TEST_F(MembershipTest, ListOfAnotherAuthorityOrFleetIsRejectedAndNotNeededAgain) {
  GatewayList list = make_list(9, {make_gateway(2)}, make_gateways({0, 1}));
  EXPECT_TRUE(membership.needs_list(sign_test_list(list, 7).id));
  EXPECT_FALSE(publish_list(list, 7));
  EXPECT_THAT(take_notice(), HasSubstr("not a configured authority"));
  EXPECT_FALSE(membership.needs_list(sign_test_list(list, 7).id));
  list.fleet_name = "staging";
  EXPECT_FALSE(publish_list(list));
  EXPECT_THAT(take_notice(), HasSubstr("the list is for the fleet \"staging\""));
  EXPECT_THAT(list_states(3), ElementsAre(member, member, retired));

  restart_robot({get_test_fleet().authorities, "staging"});
  EXPECT_FALSE(publish_list(10, {0}));
  EXPECT_TRUE(publish_list(list));
}

TEST_F(MembershipTest, CopyWithFalseSignatureDoesNotBlockTheList) {
  const SignedList list = sign_test_list(make_list(1, {make_gateway(2)}));
  std::vector<std::byte> bytes = list.bytes;
  bytes[bytes.size() - 10] ^= std::byte{1};
  EXPECT_FALSE(membership.handle_list(make_gateway(0), bytes));
  EXPECT_TRUE(membership.needs_list(list.id));
}

TEST_F(MembershipTest, WithoutAuthorityNeedsNoListAndWarnsOnce) {
  restart_robot({});
  const SignedList list = sign_test_list(make_list(1, {make_gateway(2)}));
  EXPECT_FALSE(membership.needs_list(list.id));
  membership.handle_announcement({});
  EXPECT_THAT(membership.take_notices(), testing::IsEmpty());
  membership.handle_announcement(list.id);
  membership.handle_announcement(list.id);
  EXPECT_THAT(membership.take_notices(),
              ElementsAre(testing::Field(&Membership::Notice::text, HasSubstr("--authority"))));
}

TEST_F(MembershipTest, RevocationLastsUntilNewerListNamesTheKey) {
  publish_list(1, {2}, {0, 1});
  publish_list(2, {2});
  restart_robot();
  EXPECT_THAT(list_states(3), ElementsAre(retired, retired, member));
  EXPECT_THAT(membership.get_gateways(), testing::Contains(make_gateway(0)));
  publish_list(3, {1});
  restart_robot();
  EXPECT_THAT(list_states(3), ElementsAre(retired, member, fallback));
}

TEST_F(MembershipTest, RevocationAppliesHoweverAddressesAreSpelled) {
  const GatewayAddress alias{make_gateway(1).public_key, "192.0.2.1:7000"};
  publish_list(make_list(1, {make_gateway(0), alias}));
  publish_list(2, {0}, {1});
  EXPECT_EQ(membership.get_membership_state(alias), retired);
  EXPECT_THAT(list_states(2), ElementsAre(member, retired));
}

TEST_F(MembershipTest, NoSeriesOfBadListsDisplacesVerifiedGatewayOrExhaustsMemory) {
  publish_list(1, {2});
  membership.handle_connection(make_gateway(2));
  for (unsigned version = 2; version < 10; ++version) {
    std::vector<unsigned> numbers(2 * kMaxGatewayListSize);
    std::iota(numbers.begin(), numbers.end(), version * numbers.size());
    const auto middle = numbers.begin() + kMaxGatewayListSize;
    publish_list(version, {numbers.begin(), middle}, {middle, numbers.end()});
  }
  restart_robot();
  EXPECT_THAT(list_states(3), ElementsAre(fallback, fallback, fallback));
  EXPECT_LT(membership.get_gateways().size(), 1200U);
  EXPECT_EQ(membership.get_directory().get_retired_keys().size(), 4096U);
}

TEST_F(MembershipTest, LaterAuthorityOverridesThiefWhoHasSignedTheMaximum) {
  publish_list(1, {0, 1});
  GatewayList thief_list = make_list(UINT64_MAX, {make_gateway(2)}, make_gateways({0, 1}));
  ASSERT_TRUE(publish_list(thief_list));
  GatewayList list = make_list(2, make_gateways({0, 1}));
  EXPECT_FALSE(publish_list(list, 1));
  list.revoked_authority = get_authority_key(0);
  EXPECT_TRUE(publish_list(list, 1));
  restart_robot();
  EXPECT_THAT(list_states(3), ElementsAre(member, member, retired));

  EXPECT_FALSE(publish_list(thief_list));
  for (const unsigned number : {0, 1, 7}) {
    thief_list.revoked_authority = get_authority_key(number);
    EXPECT_FALSE(publish_list(thief_list)) << number;
  }
  ++list.version;
  EXPECT_TRUE(publish_list(list, 1));
}

TEST_F(MembershipTest, ListOfRemovedAuthorityStaysUsableUntilAnyListOfNewOneArrives) {
  ASSERT_TRUE(publish_list(make_list(UINT64_MAX, make_gateways({1, 2, 3}), {make_gateway(0)}), 1));
  restart_robot({{get_authority_key(5)}});
  EXPECT_THAT(list_states(4), ElementsAre(retired, member, member, member));
  EXPECT_EQ(membership.get_list_id(), wire::GatewayListId{});
  GatewayList list = make_list(1, make_gateways({0, 3}));
  EXPECT_TRUE(publish_list(list, 5));
  EXPECT_THAT(list_states(4), ElementsAre(retired, fallback, retired, member));
  ++list.version;
  list.revoked_authority = get_authority_key(1);
  EXPECT_TRUE(publish_list(list, 5));
  EXPECT_THAT(list_states(4), ElementsAre(member, fallback, retired, member));
}

TEST_F(MembershipTest, GatewayAcceptsOnlySuccessorsThatRobotsAccept) {
  const FleetIdentity fleet = get_test_fleet();
  GatewayList list = make_list(5, {make_gateway(0)});
  const wire::GatewayListId first_id = sign_test_list(list).id;
  EXPECT_TRUE(fleet.check_successor(sign_test_list(list), first_id));
  EXPECT_THAT(fleet.check_successor(sign_test_list(list, 1), first_id).error().message,
              HasSubstr("not newer"));
  list = {.version = 1, .entries = list.entries, .revoked_authority = get_authority_key(0)};
  const SignedList revoking_list = sign_test_list(list, 1);
  EXPECT_TRUE(fleet.check_successor(revoking_list, first_id));
  EXPECT_THAT(
      fleet.check_successor(sign_test_list(make_list(9, {make_gateway(0)}), 1), revoking_list.id)
          .error()
          .message,
      HasSubstr("lacks the line \"revoked-authority"));
  list.revoked_authority = get_authority_key(7);
  EXPECT_THAT(fleet.check_successor(sign_test_list(list, 1), {}).error().message,
              HasSubstr("would revoke nothing"));
  EXPECT_FALSE((FleetIdentity{{PublicKey{}}}.validate()));
  EXPECT_FALSE((FleetIdentity{{get_authority_key(0), get_authority_key(0)}}.validate()));
}

TEST_F(MembershipTest, GatewayAcceptsRevocationOfAuthorityThatItNoLongerHas) {
  GatewayList list = make_list(2, {make_gateway(0)});
  list.revoked_authority = get_authority_key(0);
  const FleetIdentity fleet{{get_authority_key(1)}};
  const SignedList signed_list = sign_test_list(list, 1);
  ASSERT_TRUE(fleet.check_list(signed_list));
  EXPECT_TRUE(fleet.check_successor(signed_list, {}));
}

TEST_F(MembershipTest, GatewayWithSeveralAuthoritiesAcceptsRevocationOfRemovedOne) {
  GatewayList list = make_list(2, {make_gateway(0)});
  list.revoked_authority = get_authority_key(0);
  const FleetIdentity fleet{{get_authority_key(1), get_authority_key(2)}};
  const SignedList signed_list = sign_test_list(list, 1);
  ASSERT_TRUE(fleet.check_list(signed_list));
  expect_known_issue("A gateway needs a revoked authority in its settings",
                     fleet.check_successor(signed_list, {}).has_value(), "the list is refused");
}

TEST_F(MembershipTest, OlderListDoesNotEndRevocationOfUnsignedOrDamagedFile) {
  publish_list(8, {0}, {1});
  std::string damaged_text = membership.format_text();
  damaged_text[damaged_text.size() - 20] ^= 1;
  for (const std::string& text : {make_saved_text("version 8\nG0\nretired K1\n"),
                                  make_saved_text("version 8\nG0\nrevoked K1\n"), damaged_text}) {
    load_text(text);
    EXPECT_TRUE(publish_list(6, {0, 1}));
    EXPECT_THAT(take_notice(), HasSubstr("stays revoked until a list with a version above 8"));
    restart_robot();
    EXPECT_TRUE(publish_list(7, {0, 1}));
    EXPECT_THAT(list_states(2), ElementsAre(member, retired));
    EXPECT_TRUE(publish_list(9, {0, 1}));
    EXPECT_THAT(list_states(2), ElementsAre(member, member));
  }
}

TEST_F(MembershipTest, RemovalOfSignerFromSettingsDoesNotLetOlderListEndRevocation) {
  publish_list(make_list(8, {make_gateway(0)}, {make_gateway(1)}), 1);
  restart_robot({{get_authority_key(0)}});
  publish_list(7, {0, 1});
  EXPECT_THAT(list_states(2), ElementsAre(member, retired));
}

TEST_F(MembershipTest, RevocationOfAuthorityOutlastsSettingsAndDamage) {
  GatewayList list = make_list(2, {make_gateway(0)});
  list.revoked_authority = get_authority_key(0);
  ASSERT_TRUE(publish_list(list, 1));
  const std::string text = membership.format_text();
  for (const FleetIdentity& fleet : {FleetIdentity{{get_authority_key(0)}},
                                     FleetIdentity{{get_authority_key(1), get_authority_key(0)}}}) {
    load_text(text, fleet);
    EXPECT_FALSE(publish_list(1000, {3}));
    EXPECT_THAT(take_notice(), HasSubstr("which an earlier list has revoked"));
  }
  EXPECT_TRUE(publish_list(make_list(3, {make_gateway(0)}), 1));
  for (std::size_t index = 0; index < text.size(); index += 5) {
    std::string damaged_text = text;
    damaged_text[index] ^= 1;
    load_text(damaged_text);
    EXPECT_FALSE(publish_list(1000, {3})) << index;
  }
}

TEST_F(MembershipTest, LaterRevocationsDoNotDisplaceThatOfKnownGateway) {
  publish_list(1, {0, 2});
  publish_list(2, {0}, {1, 2});
  for (unsigned version = 3; version < 8; ++version) {
    std::vector<unsigned> numbers(kMaxGatewayListSize);
    std::iota(numbers.begin(), numbers.end(), version * numbers.size());
    publish_list(version, {0}, numbers);
  }
  membership = {make_gateways({0, 1, 2}), get_test_fleet(), membership.format_text()};
  EXPECT_THAT(list_states(3), ElementsAre(member, retired, retired));
}

TEST_F(MembershipTest, PlacementSurvivesRestart) {
  GatewayList list = make_list(1, make_gateways({0, 2}));
  list.entries[1].attributes = {"zone=a", "region=east", "weight=4", "rack=9"};
  publish_list(list);
  restart_robot();
  EXPECT_EQ(membership.get_placement(make_gateway(0)), Placement{});
  EXPECT_EQ(membership.get_placement(make_gateway(2)), (Placement{"a", "east", 4}));
}

TEST_F(MembershipTest, TextRoundTripsAndOneDamagedByteLosesNoMemberOrRevocation) {
  publish_list(1, {0, 2});
  publish_list(2, {3, 4}, {0});
  membership.handle_connection(make_gateway(3));
  const std::string text = membership.format_text();
  restart_robot();
  EXPECT_EQ(membership.format_text(), text);
  for (std::size_t index = 0; index < text.size(); index += 3) {
    std::string damaged_text = text;
    damaged_text[index] = '\0';
    load_text(damaged_text);
    EXPECT_THAT(list_states(5), ElementsAre(retired, testing::_, testing::_, member, member));
    EXPECT_TRUE(publish_list(3, {0})) << index;
  }
}

TEST_F(MembershipTest, FilesOfEarlierReleasesStayInForceUntilSignedListArrives) {
  const std::string text_of_0_2 =
      "version 18446744073709551615\nG0\nG3\nrevoked K2\nformer G4\nverified G3\nretired K2\n";
  const std::string text_of_0_3 =
      text_of_0_2 +
      "unconfirmed version 5\nunconfirmed G5\nunconfirmed revoked K1\nunconfirmed former G0\n"
      "unconfirmed retired K1\nunconfirmed retired K2\n";
  const std::string text_of_0_4 =
      text_of_0_3 +
      "unconfirmed established\nunconfirmed unconfirmed version 6\nunconfirmed unconfirmed G3\n"
      "unconfirmed unconfirmed former G5\nunconfirmed unconfirmed retired K1\n"
      "unconfirmed unconfirmed retired K2\nconfigured K0\nconfigured K1\n";
  for (const auto& [lines, expected_states] : std::map<std::string, std::vector<MembershipState>>{
           {text_of_0_2, {member, fallback, retired, member, fallback, retired}},
           {text_of_0_3, {fallback, retired, retired, fallback, fallback, member}},
           {text_of_0_4, {fallback, retired, retired, member, fallback, fallback}}}) {
    const std::string text = make_saved_text(lines);
    for (const FleetIdentity& fleet : {FleetIdentity{}, get_test_fleet()}) {
      load_text(text, fleet);
      membership.handle_connection(make_gateway(3));
      EXPECT_EQ(list_states(6), expected_states) << lines;
      EXPECT_EQ(membership.format_text(), text);
    }
    // One gateway alone may have named the gateway 5.
    EXPECT_TRUE(publish_list(1, {0, 1}));
    restart_robot();
    EXPECT_THAT(list_states(6), ElementsAre(member, member, retired, fallback, fallback, retired));
  }
}

TEST_F(MembershipTest, PendingRevocationOfEarlierReleaseAppliesOnceItCannotStrandTheRobot) {
  load_text(make_saved_text("version 2\nG2\nrevoked K0\n"), {});
  membership.handle_connection(make_gateway(0));
  EXPECT_THAT(list_states(3), ElementsAre(fallback, fallback, member));
  membership.handle_answer(make_gateway(2));
  EXPECT_THAT(list_states(3), ElementsAre(retired, fallback, member));
  restart_robot(get_test_fleet());
  EXPECT_THAT(list_states(3), ElementsAre(retired, fallback, member));
}

TEST(GatewayGroupsTest, FollowsChangesOfKeyAndAddressDespiteSwappedAddresses) {
  const auto combine_parts = [](unsigned key_number, unsigned address_number) {
    return GatewayAddress{make_gateway(key_number).public_key,
                          make_gateway(address_number).address};
  };
  GatewayGroups groups{std::array{make_gateway(0), make_gateway(1)}};
  EXPECT_EQ(groups.assign_group(combine_parts(0, 1), {}), 0U);
  EXPECT_EQ(groups.assign_group(combine_parts(7, 1), {}), 1U);
  EXPECT_EQ(groups.assign_group(combine_parts(7, 8), {}), 1U);
  EXPECT_EQ(groups.assign_group(make_gateway(9), {}), 2U);
}

TEST(GatewayGroupsTest, GatewayAtFormerAddressOfAnotherHasItsOwnGroup) {
  const GatewayAddress moved{make_gateway(0).public_key, make_gateway(1).address};
  const GatewayAddress added{make_gateway(1).public_key, make_gateway(0).address};
  for (const auto& list : {std::vector{moved, added}, std::vector{added, moved}}) {
    GatewayGroups groups{std::array{make_gateway(0)}};
    GatewayDirectory directory;
    directory.adopt_list(make_list(1, list));
    groups.assign_group(list.front(), directory);
    EXPECT_EQ(groups.assign_group(moved, directory), 0U);
    EXPECT_EQ(groups.assign_group(added, directory), 1U);
  }
}

}  // namespace
}  // namespace mpdgram::membership
