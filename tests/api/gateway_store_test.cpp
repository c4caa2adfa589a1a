#include "runtime/driver/gateway_store.h"

#include <fstream>

#include <gtest/gtest.h>

#include "log/diagnostic_recorder.h"
#include "membership/test_gateways.h"
#include "runtime/io/temporary_directory.h"
#include "runtime/io/text_file.h"

namespace mpdgram::driver {
namespace {

using membership::make_gateway;
using membership::make_gateways;
using membership::make_saved_text;
using membership::MembershipState;
using Numbers = std::vector<unsigned>;

/// The gateways 0 to 3 were one fleet. Its list now omits 2, revokes 3, and adds 4.
class GatewayStoreTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    learn_list({0, 1}, 1, {0, 1, 2, 3});
    learn_list({0, 1}, 2, {0, 1, 4}, {3});
  }

  [[nodiscard]] static bool is_operator() { return GetParam(); }
  [[nodiscard]] std::filesystem::path get_path(const std::string& suffix = "") const {
    return directory.get_path() / ("learned-gateways" + suffix);
  }
  [[nodiscard]] GatewayStore open_store(const Numbers& configured_numbers) const {
    RobotConfig config;
    config.gateways = make_gateways(configured_numbers);
    config.state_directory = directory.get_path();
    config.authorities = {membership::get_authority_key(authority_number)};
    return *GatewayStore::open(config, is_operator()).value();
  }
  [[nodiscard]] bool keeps_list(const Numbers& configured_numbers) const {
    return open_store(configured_numbers).get_membership()->get_list_version() == 2;
  }
  [[nodiscard]] MembershipState get_state(const Numbers& configured_numbers,
                                          unsigned number) const {
    return open_store(configured_numbers)
        .get_membership()
        ->get_membership_state(make_gateway(number));
  }
  void learn_list(const Numbers& configured_numbers, std::uint64_t version, const Numbers& numbers,
                  const Numbers& revoked_numbers = {}) const {
    GatewayStore store = open_store(configured_numbers);
    auto list =
        membership::make_list(version, make_gateways(numbers), make_gateways(revoked_numbers));
    list.revoked_authority = revoked_authority;
    EXPECT_TRUE(store.get_membership()->handle_list(
        make_gateway(0), membership::sign_test_list(list, authority_number).bytes));
    store.save_changes();
  }

  log::DiagnosticRecorder diagnostics;
  TemporaryDirectory directory;
  unsigned authority_number = 0;
  std::optional<PublicKey> revoked_authority;
};

TEST_P(GatewayStoreTest, GatewayThatHasMovedToAnotherFleetDoesNotSelectList) {
  EXPECT_FALSE(keeps_list({2, 9}));
  for (const unsigned number : {1, 3, 4}) {
    EXPECT_EQ(keeps_list({number, 9}), !is_operator()) << number;
  }
  EXPECT_TRUE(keeps_list({1, 0}));
}

TEST_P(GatewayStoreTest, RevocationOutlastsChangeOfConfigurationAndAuthority) {
  EXPECT_EQ(get_state({3, 9}, 3), MembershipState::retired);
  authority_number = 1;
  EXPECT_EQ(get_state({3, 9}, 3), MembershipState::retired);
  EXPECT_EQ(get_state({0, 1}, 4), MembershipState::member);
}

TEST_P(GatewayStoreTest, RevocationAppliesToOlderListsOfEveryOtherConfiguration) {
  learn_list({9}, 1, {9, 3});
  EXPECT_EQ(open_store({9}).get_membership()->get_list_version(), 1U);
  EXPECT_EQ(get_state({9}, 3), MembershipState::retired);
  learn_list({9}, 3, {9, 3});
  EXPECT_EQ(get_state({9}, 3), MembershipState::member);
}

TEST_P(GatewayStoreTest, RevocationOfThiefEndsRevocationThatThiefLeftInAnotherFile) {
  learn_list({0, 1}, UINT64_MAX, {7}, {9});
  authority_number = 1;
  learn_list({8}, 1, {8, 9});
  EXPECT_EQ(get_state({8}, 9), MembershipState::retired);
  revoked_authority = membership::get_authority_key(0);
  learn_list({8}, 2, {8, 9});
  EXPECT_EQ(get_state({8}, 9), MembershipState::member);
}

TEST_P(GatewayStoreTest, OmissionDoesNotReviveEndedRevocationOfAnotherFile) {
  learn_list({9}, 3, {9, 3});
  learn_list({9}, 4, {9});
  EXPECT_EQ(get_state({9}, 3), MembershipState::fallback);
}

TEST_P(GatewayStoreTest, FileOfRelease3BelongsToFirstConfigurationThatItKnows) {
  const std::string text = make_saved_text("version 2\nG0\nG1\nG4\nformer G2\nretired K3\n");
  std::ofstream{get_path()} << text;
  EXPECT_EQ(keeps_list({9}), !is_operator());
  EXPECT_TRUE(keeps_list({3}));
  {
    GatewayStore store = open_store({2});
    store.get_membership()->handle_connection(make_gateway(0));
    store.save_changes();
  }
  EXPECT_EQ(read_text_file(get_path(), 1 << 20).value(), text);
  learn_list({2}, 2, {0, 1, 4});
  EXPECT_TRUE(keeps_list({2}));
  EXPECT_EQ(keeps_list({3}), !is_operator());
  EXPECT_EQ(get_state({3}, 3), MembershipState::retired);
}

TEST_P(GatewayStoreTest, IntactFileTakesPrecedenceOverDamagedFileOfAnotherFleet) {
  learn_list({8}, 7, {8, 9});
  std::ofstream{get_path(), std::ios::app} << "damage";
  EXPECT_EQ(get_state({8}, 9), MembershipState::member);
}

TEST_P(GatewayStoreTest, RevocationOfAuthorityAppliesToEveryFile) {
  RobotConfig config;
  config.state_directory = directory.get_path();
  config.authorities = membership::get_test_fleet().authorities;
  const auto offer_list = [&](unsigned configured_number, const membership::SignedList& list) {
    config.gateways = make_gateways({configured_number});
    const auto store = GatewayStore::open(config, is_operator()).value();
    store->get_membership()->handle_list(make_gateway(0), list.bytes);
    store->save_changes();
    return store->get_membership()->get_membership_state(make_gateway(7));
  };
  const auto thief_list = membership::sign_test_list(membership::make_list(99, {make_gateway(7)}));
  ASSERT_EQ(offer_list(8, thief_list), MembershipState::member);
  auto list = membership::make_list(3, {make_gateway(0)});
  list.revoked_authority = membership::get_authority_key(0);
  offer_list(0, membership::sign_test_list(list, 1));
  EXPECT_EQ(offer_list(9, thief_list), MembershipState::retired);
  EXPECT_EQ(offer_list(8, thief_list), MembershipState::retired);
}

TEST_P(GatewayStoreTest, FileOfFormerDirectoryAppliesAndIsSavedInStateDirectory) {
  const TemporaryDirectory state_directory;
  RobotConfig config;
  config.gateways = make_gateways({0, 1});
  config.state_directory = state_directory.get_path();
  config.authorities = {membership::get_authority_key(0)};
  GatewayStore::open(config, is_operator(), std::array{directory.get_path()})
      .value()
      ->save_changes();
  const auto membership = GatewayStore::open(config, is_operator()).value()->get_membership();
  EXPECT_EQ(membership->get_list_version(), 2U);
  EXPECT_TRUE(membership->get_directory().get_retired_keys().contains(make_gateway(3).public_key));
}

INSTANTIATE_TEST_SUITE_P(RobotAndOperator, GatewayStoreTest, testing::Bool());

/// An operator has one file for each set of configured keys.
class OperatorStoreTest : public GatewayStoreTest {};

TEST_P(OperatorStoreTest, FilesOfRelease4KeepTheirRevocationsOfEachOthersKeys) {
  std::ofstream{get_path()} << make_saved_text(
      "version 5\nG0\nretired K2\nretired K3\nunconfirmed version 5\nunconfirmed G0\n"
      "unconfirmed retired K2\nunconfirmed retired K3\nunconfirmed retired K8\nconfigured K0\n");
  std::ofstream{get_path("-2")} << make_saved_text(
      "version 4\nG2\nG3\nG8\nended-revocation K3 5 established\nconfigured K8\n");
  EXPECT_EQ(get_state({8}, 2), MembershipState::retired);
  EXPECT_EQ(get_state({8}, 3), MembershipState::member);
  EXPECT_EQ(get_state({8}, 8), MembershipState::member);
  learn_list({8}, 5, {2, 8});
  EXPECT_EQ(get_state({8}, 2), MembershipState::retired);
  learn_list({8}, 6, {2, 8});
  EXPECT_EQ(get_state({8}, 2), MembershipState::member);
}

TEST_P(OperatorStoreTest, DamagedOrMissingFileDoesNotHideLaterFiles) {
  learn_list({0, 4}, 3, {0, 1}, {4});
  const auto expect_second_file = [&] {
    EXPECT_EQ(open_store({0, 4}).get_membership()->get_list_version(), 3U);
    EXPECT_EQ(get_state({0, 4}, 4), MembershipState::retired);
    EXPECT_EQ(get_state({4}, 4), MembershipState::retired);
  };
  std::ofstream{get_path(), std::ios::app} << "damage";
  expect_second_file();
  std::ofstream{get_path()} << std::string(500, '\0');
  expect_second_file();
  std::filesystem::remove(get_path());
  expect_second_file();
  for (const unsigned number : {8, 9}) {
    learn_list({number}, 1, {number});
  }
  expect_second_file();
}

TEST_P(OperatorStoreTest, ListOfAnotherConfigurationDoesNotEndRevocation) {
  learn_list({8, 9}, 50, {0, 3, 8, 9});
  EXPECT_EQ(get_state({0, 3}, 3), MembershipState::retired);
}

TEST_P(OperatorStoreTest, ListFromBeforeRevocationDoesNotEndItForOtherConfigurations) {
  learn_list({0, 4}, 50, {0, 1, 4});
  learn_list({0, 1}, 3, {0, 1}, {4});
  EXPECT_EQ(get_state({1, 4}, 4), MembershipState::retired);
}

TEST_P(OperatorStoreTest, RevocationOfDamagedFileEndsOnlyWithNewerList) {
  learn_list({0, 4}, 1, {0, 3, 4});
  std::ofstream{get_path(), std::ios::app} << "damage";
  EXPECT_EQ(get_state({0, 4}, 3), MembershipState::retired);
  learn_list({0, 4}, 3, {0, 3, 4});
  EXPECT_EQ(get_state({0, 4}, 3), MembershipState::member);
}

INSTANTIATE_TEST_SUITE_P(Operator, OperatorStoreTest, testing::Values(true));

}  // namespace
}  // namespace mpdgram::driver
