#include "core/membership/membership.h"

#include <numeric>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "base/checksum.h"
#include "core/membership/gateway_groups.h"
#include "core/membership/gateway_list_text.h"
#include "known_issues/expected_failure.h"
#include "membership/test_gateways.h"

namespace mpdgram::membership {
namespace {

using enum MembershipState;
using testing::Contains;
using testing::HasSubstr;

GatewayList make_list(std::uint64_t version, const std::vector<unsigned>& gateway_numbers,
                      const std::vector<unsigned>& revoked_numbers = {}) {
  GatewayList list{.version = version};
  std::ranges::transform(gateway_numbers, std::back_inserter(list.gateways), make_gateway);
  for (const unsigned number : revoked_numbers) {
    list.revoked_keys.push_back(make_gateway(number).public_key);
  }
  return list;
}

/// A robot that is configured with the gateways 0, 1 and 2.
class MembershipTest : public testing::Test {
 protected:
  void restart_robot(const std::vector<unsigned>& configured_numbers = {0, 1, 2}) {
    membership = {{}, make_list(0, configured_numbers).gateways, membership.format_text()};
  }
  void receive_list(unsigned source, const GatewayList& list) {
    membership.handle_list(now, make_gateway(source), format_gateway_list(list));
  }
  void receive_answer(unsigned witness, const GatewayList& list) {
    membership.handle_answer(now, make_gateway(witness), compute_list_id(list));
  }
  void confirm_list(const GatewayList& list) {
    receive_list(0, list);
    receive_answer(1, list);
  }
  void wait_for_decision() {
    now += std::chrono::minutes{2};
    membership.handle_timeout(now);
  }
  [[nodiscard]] MembershipState get_state(unsigned number) const {
    return membership.get_membership_state(make_gateway(number));
  }
  [[nodiscard]] std::uint64_t get_version() const {
    return membership.get_directory().get_list().version;
  }
  [[nodiscard]] std::vector<GatewayAddress> list_urgent_witnesses() const {
    std::vector<GatewayAddress> gateways;
    for (const Witness& witness : membership.get_witnesses()) {
      if (witness.frequency == QueryFrequency::urgent) {
        gateways.push_back(witness.gateway);
      }
    }
    return gateways;
  }

  TimePoint now;
  Membership membership{{}, make_list(0, {0, 1, 2}).gateways};
};

TEST_F(MembershipTest, ListAppliesOnceSecondGatewayPublishesItInAnyOrder) {
  receive_list(0, make_list(1, {0, 1, 7}));
  EXPECT_EQ(get_state(7), retired);
  EXPECT_THAT(list_urgent_witnesses(), testing::IsSupersetOf({make_gateway(1), make_gateway(2)}));
  receive_answer(1, make_list(1, {7, 1, 0}));
  EXPECT_EQ(get_state(7), member);
  EXPECT_EQ(get_state(2), fallback);
  EXPECT_THAT(list_urgent_witnesses(), testing::IsEmpty());
}

TEST_F(MembershipTest, SoleGatewayNeedsNoWitness) {
  restart_robot({0});
  receive_list(0, make_list(1, {0, 1}));
  EXPECT_EQ(get_state(1), member);
  EXPECT_THAT(list_urgent_witnesses(), testing::IsEmpty());
  receive_list(0, make_list(2, {0, 7}));
  EXPECT_EQ(get_state(7), retired);
}

TEST_F(MembershipTest, IgnoresListThatIsNotNewer) {
  confirm_list(make_list(5, {0, 1}));
  for (const std::uint64_t version : {4UL, 5UL, UINT64_MAX}) {
    confirm_list(make_list(version, {7}));
    wait_for_decision();
    EXPECT_EQ(get_state(7), retired) << version;
  }
}

TEST_F(MembershipTest, GreatestVersionHasSuccessor) {
  confirm_list(make_list(UINT64_MAX, {0, 1}));
  confirm_list(make_list(1, {0, 1, 7}));
  EXPECT_EQ(get_state(7), member);
}

TEST_F(MembershipTest, OneKeyCannotRedirectWhileAnotherGatewayAnswers) {
  for (const GatewayList& fleet_list : {GatewayList{}, make_list(1, {0, 1, 2})}) {
    if (fleet_list.version != 0) {
      confirm_list(fleet_list);
    }
    const GatewayList list = make_list(1ULL << 62U, {2, 7, 8}, {0, 1});
    receive_list(2, list);
    receive_answer(7, list);
    receive_answer(8, list);
    receive_answer(0, fleet_list);
    wait_for_decision();
    EXPECT_THAT(membership.take_notices().back().text, HasSubstr(make_gateway(0).address));
    EXPECT_EQ(get_version(), fleet_list.version);
    EXPECT_EQ(get_state(0), member);
    EXPECT_EQ(get_state(7), retired);
  }
}

TEST_F(MembershipTest, NewerListOfMemberIsNoDisputeWhileItsTextIsMissing) {
  restart_robot({0, 1});
  confirm_list(make_list(1, {0, 1}));
  const GatewayAddress moved{make_gateway(0).public_key, make_gateway(7).address};
  receive_list(0, {2, {moved}});
  wait_for_decision();
  ASSERT_EQ(get_version(), 2U);

  const GatewayList list{3, {moved, make_gateway(8)}};
  membership.handle_answer(now, moved, compute_list_id(list));
  wait_for_decision();
  EXPECT_EQ(get_version(), 2U);
  membership.handle_list(now, moved, format_gateway_list(list));
  wait_for_decision();
  EXPECT_EQ(get_version(), 3U);
}

TEST_F(MembershipTest, DisputeKeepsTheAddressOfItsGateway) {
  restart_robot({0, 1});
  const GatewayList first_list = make_list(1, {0, 1});
  confirm_list(first_list);
  const GatewayAddress moved{make_gateway(0).public_key, make_gateway(7).address};
  receive_list(0, {2, {moved}});
  wait_for_decision();
  restart_robot({0, 1});
  receive_list(1, make_list(3, {1, 8}));
  wait_for_decision();
  ASSERT_EQ(get_version(), 3U);

  membership.handle_answer(now, moved, compute_list_id(first_list));
  EXPECT_EQ(membership.get_membership_state(moved), member);
  EXPECT_EQ(get_state(8), retired);
}

TEST_F(MembershipTest, RemovedGatewayWithOldListDoesNotEraseAddressOfTheOther) {
  restart_robot({0, 1});
  confirm_list(make_list(1, {0, 1}));
  const GatewayAddress moved{make_gateway(0).public_key, make_gateway(7).address};
  receive_list(0, {2, {moved}});
  wait_for_decision();
  membership.handle_connection(moved);
  ASSERT_EQ(get_version(), 2U);

  receive_answer(1, make_list(1, {0, 1}));
  expect_known_issue("A removed gateway that runs again can strand robots",
                     membership.get_membership_state(moved) != retired, "the address is erased");
}

TEST_F(MembershipTest, UnfinishedRolloutDoesNotUndoUnconfirmedList) {
  restart_robot({0, 1});
  confirm_list(make_list(1, {0, 1}));
  const GatewayAddress moved{make_gateway(0).public_key, make_gateway(7).address};
  GatewayList list{2, {moved, make_gateway(8)}};
  receive_list(0, list);
  wait_for_decision();
  restart_robot({0, 1});

  receive_answer(8, list);
  list.version = 3;
  membership.handle_list(now, moved, format_gateway_list(list));
  wait_for_decision();
  EXPECT_NE(membership.get_membership_state(moved), retired);
  receive_answer(8, list);
  membership.handle_list(now, moved, format_gateway_list(list));
  wait_for_decision();
  EXPECT_EQ(get_version(), 3U);
}

TEST_F(MembershipTest, PreviousKeyOfOneGatewayIsNoSecondWitness) {
  const GatewayAddress renewed{make_gateway(7).public_key, make_gateway(2).address};
  confirm_list({1, {make_gateway(0), make_gateway(1), renewed}});
  const GatewayList list = make_list(2, {8});
  receive_list(2, list);
  membership.handle_answer(now, renewed, compute_list_id(list));
  EXPECT_EQ(get_state(8), retired);
}

TEST_F(MembershipTest, PreviousKeyIsNoSecondWitnessAtAnotherAddressEither) {
  confirm_list(make_list(1, {0, 1, 7}));  // 7 is the new key of 2, with another address.
  const GatewayList list = make_list(2, {8});
  receive_list(2, list);
  receive_answer(7, list);
  EXPECT_EQ(get_state(8), retired);
  receive_answer(1, list);
  EXPECT_EQ(get_state(8), member);
}

TEST_F(MembershipTest, RemovedGatewayCannotDecideForSoleGateway) {
  confirm_list(make_list(1, {0}));
  receive_list(2, make_list(2, {2, 8}, {0}));
  receive_answer(0, make_list(1, {0}));
  wait_for_decision();
  EXPECT_EQ(get_state(0), member);
  EXPECT_EQ(get_state(8), retired);
}

TEST_F(MembershipTest, ThiefCannotUndoRevocationThatBothOfTwoGatewaysPublished) {
  restart_robot({0, 1});
  const GatewayList list = make_list(2, {0, 7}, {1});
  const GatewayList thief_list = make_list(9, {1}, {0});
  receive_list(0, list);
  receive_answer(1, thief_list);
  wait_for_decision();
  receive_answer(1, list);  // From the real gateway, under its previous key.
  ASSERT_EQ(get_state(1), retired);
  restart_robot({0, 1});
  receive_answer(1, thief_list);
  EXPECT_EQ(get_state(1), retired);
  EXPECT_THAT(list_urgent_witnesses(), testing::IsEmpty());
}

TEST_F(MembershipTest, SpareKeyDecidesBetweenTwoGateways) {
  confirm_list(make_list(1, {0, 1}));  // 2 is configured, and does not run.
  const GatewayList list = make_list(2, {0, 7}, {1});
  receive_list(0, list);
  receive_answer(1, make_list(9, {1}, {0}));
  wait_for_decision();
  ASSERT_EQ(get_state(1), member);
  receive_answer(2, list);
  EXPECT_EQ(get_state(1), retired);
  EXPECT_EQ(get_state(7), member);
}

TEST_F(MembershipTest, EachGatewaysListGetsItsTurnUnlessThatGatewayIsRevoked) {
  const GatewayList list = make_list(2, {0, 1}, {2});
  receive_list(2, make_list(8, {2, 7}));
  receive_list(0, list);
  receive_list(2, make_list(9, {2, 7}));
  wait_for_decision();
  receive_list(2, make_list(10, {2, 7}));
  EXPECT_THAT(list_urgent_witnesses(), Contains(make_gateway(1)));
  receive_answer(1, list);
  wait_for_decision();
  EXPECT_EQ(get_version(), 2U);
  EXPECT_THAT(list_urgent_witnesses(), testing::IsEmpty());
}

TEST_F(MembershipTest, ListThatIsCorrectedAtOnceNeverApplies) {
  const GatewayList list = make_list(3, {0, 1, 2});
  receive_list(0, make_list(2, {7}));
  receive_list(0, list);
  wait_for_decision();
  EXPECT_THAT(membership.take_notices(), testing::ElementsAre(testing::Field(
                                             &Membership::Notice::text, HasSubstr("version 3"))));
  receive_answer(1, list);
  EXPECT_EQ(get_version(), 3U);
  EXPECT_EQ(get_state(7), retired);
}

TEST_F(MembershipTest, UndisputedListAppliesUntilGatewaysReturnAlsoAfterRestart) {
  receive_list(2, make_list(9, {2, 7}, {0, 1}));
  wait_for_decision();
  EXPECT_THAT(membership.take_notices().back().text, HasSubstr(make_gateway(1).address));
  restart_robot();
  EXPECT_EQ(get_state(0), retired);
  EXPECT_EQ(get_state(7), member);
  EXPECT_THAT(list_urgent_witnesses(), Contains(make_gateway(0)));

  receive_answer(0, make_list(3, {0, 1}, {2}));
  EXPECT_EQ(get_state(0), member);
  EXPECT_EQ(get_state(7), retired);
  confirm_list(make_list(3, {0, 1}, {2}));
  EXPECT_EQ(get_state(2), retired);
}

TEST_F(MembershipTest, NewerListRepairsWrongRevocationThatAllGatewaysPublished) {
  const GatewayList wrong_list = make_list(2, {2}, {0, 1});
  confirm_list(wrong_list);
  receive_answer(2, wrong_list);
  wait_for_decision();
  ASSERT_EQ(get_state(0), retired);
  EXPECT_THAT(list_urgent_witnesses(), Contains(make_gateway(0)));
  receive_answer(0, make_list(3, {0, 1}));
  EXPECT_EQ(get_state(0), member);
}

TEST_F(MembershipTest, ConfirmedRevocationIsFinalUntilKeyIsListed) {
  confirm_list(make_list(1, {0, 1}, {2}));
  receive_answer(2, make_list(9, {2}));
  confirm_list(make_list(2, {0, 1}));
  restart_robot();
  EXPECT_EQ(get_state(2), retired);
  confirm_list(make_list(3, {0, 1, 2}));
  EXPECT_EQ(get_state(2), member);
}

TEST_F(MembershipTest, LateConfirmationKeepsRevocationsOfKeysThatItsListOmits) {
  for (const bool is_list_in_use : {true, false}) {
    membership = {{}, make_list(0, {0, 1, 2}).gateways};
    const GatewayList revoking_list = make_list(2, {0, 7, 8}, {1, 2});
    receive_list(0, revoking_list);
    wait_for_decision();
    receive_answer(7, revoking_list);
    const GatewayList list = make_list(3, {0, 1, 7, 8});
    receive_list(0, list);
    if (is_list_in_use) {
      receive_answer(7, list);
    }
    receive_answer(2, list);
    restart_robot();
    ASSERT_EQ(membership.get_confirmed_list_id().version, 3U);
    EXPECT_EQ(get_state(1), member);
    EXPECT_EQ(get_state(2), retired);
  }
}

TEST_F(MembershipTest, UnconfirmedRevocationsDisplaceNoConfirmedOne) {
  confirm_list(make_list(1, {0, 1, 3}, {2}));
  std::vector<unsigned> revoked_numbers(kMaxGatewayListSize);
  std::iota(revoked_numbers.begin(), revoked_numbers.end(), 100);
  receive_list(3, make_list(9, {3}, revoked_numbers));
  wait_for_decision();
  const GatewayList list = make_list(10, {0, 1});
  confirm_list(list);
  EXPECT_EQ(get_state(2), retired);
}

TEST_F(MembershipTest, RevokedGatewayCannotVetoWithOldList) {
  restart_robot({0, 1});
  receive_list(0, make_list(2, {0}, {1}));
  receive_answer(1, make_list(1, {0, 1}));
  wait_for_decision();
  EXPECT_EQ(get_state(1), retired);
}

TEST_F(MembershipTest, RevocationAppliesHoweverAddressesAreSpelled) {
  GatewayList list = make_list(1, {0, 1}, {2});
  list.gateways[0].address = "192.0.2.1:7000";
  list.gateways[1].address = "192.0.2.2:7000";
  confirm_list(list);
  EXPECT_EQ(get_state(2), retired);
}

TEST_F(MembershipTest, NoSeriesOfBadListsDisplacesVerifiedGateway) {
  restart_robot({0});
  receive_list(0, make_list(1, {1}));
  membership.handle_connection(make_gateway(1));
  for (unsigned version = 2; version < 300; ++version) {
    receive_list(0, make_list(version, {version}, {1}));
  }
  EXPECT_EQ(get_version(), 299U);
  EXPECT_EQ(get_state(1), fallback);
  EXPECT_EQ(membership.get_directory().list_gateways().size(), kMaxGatewayListSize + 2);
}

TEST_F(MembershipTest, ListIsNotAnnouncedWhileItsOwnGatewaysCanUndoIt) {
  confirm_list(make_list(1, {0, 1, 2}));
  const GatewayList list = make_list(2, {7, 1, 2, 8});
  receive_list(0, list);
  wait_for_decision();
  EXPECT_EQ(get_version(), 2U);
  EXPECT_EQ(membership.get_confirmed_list_id().version, 1U);
  receive_answer(7, list);
  receive_answer(8, list);
  EXPECT_EQ(membership.get_confirmed_list_id().version, 1U);
  receive_list(7, make_list(3, {7, 8}));
  receive_answer(8, make_list(3, {7, 8}));
  EXPECT_EQ(membership.get_confirmed_list_id().version, 3U);
}

TEST_F(MembershipTest, OwnerOfStolenKeyOutvotesEstablishedListInFleetOfTwo) {
  restart_robot({0, 1});
  GatewayList thief_list = make_list(9, {1, 7}, {0});
  thief_list.gateways[0].address = "192.0.2.1:7000";
  receive_list(1, thief_list);
  wait_for_decision();
  receive_answer(7, thief_list);
  const GatewayList list = make_list(2, {0, 8}, {1});
  receive_list(1, list);
  membership.handle_answer(now, thief_list.gateways[0], compute_list_id(thief_list));
  ASSERT_EQ(get_state(7), member);
  receive_answer(0, list);
  EXPECT_EQ(get_state(7), retired);
  EXPECT_EQ(get_state(8), member);
}

TEST_F(MembershipTest, NoSeriesOfUnconfirmedListsDisplacesEstablishedOne) {
  const GatewayList list = make_list(1, {3, 4, 5});
  receive_list(0, list);
  wait_for_decision();
  receive_answer(3, list);
  receive_answer(4, list);
  for (unsigned number = 5; number < 50; number += 2) {
    restart_robot();
    const GatewayList thief_list = make_list(number, {number + 1, number + 2}, {3, 4});
    receive_list(number, thief_list);
    wait_for_decision();
    receive_answer(number + 1, thief_list);
    receive_answer(number + 2, thief_list);
    ASSERT_EQ(get_version(), number);
  }
  receive_answer(3, list);
  receive_answer(4, list);
  EXPECT_EQ(get_version(), 1U);
  EXPECT_EQ(get_state(6), retired);
}

TEST_F(MembershipTest, TextRoundTripsAndAnyDamageVoidsOnlyTheVersion) {
  confirm_list(make_list(1, {0, 1, 4}));
  confirm_list(make_list(2, {0, 3}, {2}));
  membership.handle_connection(make_gateway(3));
  receive_list(0, make_list(3, {0, 3, 5}));
  wait_for_decision();
  const std::string text = membership.format_text();
  restart_robot();
  EXPECT_EQ(membership.format_text(), text);
  EXPECT_EQ(get_version(), 3U);
  for (std::size_t index = 0; index < text.size(); ++index) {
    std::string damaged_text = text;
    ++damaged_text[index];
    membership = {{}, {}, damaged_text};
    EXPECT_EQ(get_version(), 0U);
    EXPECT_THAT(membership.get_directory().list_gateways(), Contains(make_gateway(3)));
  }
}

TEST_F(MembershipTest, ReadsFilesOfEarlierReleasesCompletely) {
  const auto format_entry = [](unsigned number) {
    return format_gateway_entry(make_gateway(number));
  };
  const std::string text_of_0_2 = fmt::format(
      "version 4\n{0}\n{1}\nrevoked {3}\nformer {2}\nverified {1}\nretired {3}\n", format_entry(0),
      format_entry(3), format_entry(4), to_string(make_gateway(2).public_key));
  const std::string text_of_0_3 =
      text_of_0_2 + fmt::format("unconfirmed version 5\nunconfirmed {}\nunconfirmed former {}\n",
                                format_entry(5), format_entry(0));
  for (const auto& [lines, version] : {std::pair{text_of_0_2, 4U}, std::pair{text_of_0_3, 5U}}) {
    const std::string text = fmt::format("checksum {:08x}\n{}", compute_checksum(lines), lines);
    membership = {{}, {}, text};
    EXPECT_EQ(get_version(), version);
    EXPECT_EQ(membership.format_text(), text);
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

TEST(GatewayGroupsTest, GatewayAtFormerAddressOfAnotherHasItsOwnGroup) {
  const GatewayAddress moved{make_gateway(0).public_key, make_gateway(1).address};
  const GatewayAddress added{make_gateway(1).public_key, make_gateway(0).address};
  for (const auto& list : {std::array{moved, added}, std::array{added, moved}}) {
    GatewayGroups groups{std::array{make_gateway(0)}};
    groups.assign_group(list.front(), list);
    EXPECT_EQ(groups.assign_group(moved, list), 0U);
    EXPECT_EQ(groups.assign_group(added, list), 1U);
  }
}

}  // namespace
}  // namespace mpdgram::membership
