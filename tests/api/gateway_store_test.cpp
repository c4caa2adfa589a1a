#include "runtime/driver/gateway_store.h"

#include <fstream>

#include <gtest/gtest.h>

#include "core/membership/gateway_list_text.h"
#include "log/diagnostic_recorder.h"
#include "membership/test_gateways.h"
#include "runtime/io/temporary_directory.h"
#include "runtime/io/text_file.h"

namespace mpdgram::driver {
namespace {

using membership::make_gateway;
using membership::MembershipState;

/// The gateways 0 to 3 were one fleet. Its list now omits 2, revokes 3, and adds 4.
class GatewayStoreTest : public testing::TestWithParam<bool> {
 protected:
  void SetUp() override {
    GatewayStore store = open_store({0, 1});
    for (const GatewayList& list :
         {GatewayList{1, make_gateways({0, 1, 2, 3})},
          GatewayList{2, make_gateways({0, 1, 4}), {make_gateway(3).public_key}}}) {
      for (const GatewayAddress& gateway : make_gateways({0, 1})) {
        store.get_membership()->handle_list({}, gateway, membership::format_gateway_list(list));
      }
    }
    store.save_changes();
  }

  static std::vector<GatewayAddress> make_gateways(const std::vector<unsigned>& numbers) {
    std::vector<GatewayAddress> gateways;
    std::ranges::transform(numbers, std::back_inserter(gateways), make_gateway);
    return gateways;
  }
  [[nodiscard]] static bool is_operator() { return GetParam(); }
  [[nodiscard]] GatewayStore open_store(const std::vector<unsigned>& configured_numbers) const {
    RobotConfig config;
    config.gateways = make_gateways(configured_numbers);
    config.state_directory = directory.get_path();
    return GatewayStore{config, is_operator()};
  }
  [[nodiscard]] bool keeps_list(const std::vector<unsigned>& configured_numbers) const {
    return open_store(configured_numbers).get_membership()->get_directory().get_list().version == 2;
  }
  [[nodiscard]] MembershipState get_state(const std::vector<unsigned>& configured_numbers,
                                          unsigned number) const {
    return open_store(configured_numbers)
        .get_membership()
        ->get_membership_state(make_gateway(number));
  }
  /// Runs an endpoint for a minute, in which only `publisher_numbers` answer, with `list`.
  void learn_list(const std::vector<unsigned>& configured_numbers,
                  const std::vector<unsigned>& publisher_numbers, const GatewayList& list) const {
    GatewayStore store = open_store(configured_numbers);
    for (const TimePoint now : {TimePoint{}, TimePoint{std::chrono::minutes{1}}}) {
      store.get_membership()->handle_timeout(now);
      for (const GatewayAddress& gateway : make_gateways(publisher_numbers)) {
        if (store.get_membership()->get_membership_state(gateway) != MembershipState::retired) {
          store.get_membership()->handle_list(now, gateway, membership::format_gateway_list(list));
        }
      }
    }
    store.save_changes();
  }

  log::DiagnosticRecorder diagnostics;
  TemporaryDirectory directory;
};

TEST_P(GatewayStoreTest, GatewayThatHasMovedToAnotherFleetDoesNotSelectList) {
  EXPECT_FALSE(keeps_list({2, 9}));
  for (const unsigned number : {1, 3, 4}) {
    EXPECT_EQ(keeps_list({number, 9}), !is_operator()) << number;
  }
  EXPECT_TRUE(keeps_list({1, 0}));
}

TEST_P(GatewayStoreTest, RevocationOutlastsChangeOfConfiguration) {
  EXPECT_EQ(open_store({3, 9}).get_membership()->get_membership_state(make_gateway(3)),
            MembershipState::retired);
}

TEST_P(GatewayStoreTest, RevocationAppliesToOlderListsOfEveryOtherConfiguration) {
  const auto get_state_after_list = [](GatewayStore& store, const GatewayList& list) {
    store.get_membership()->handle_list({}, make_gateway(9), membership::format_gateway_list(list));
    store.save_changes();
    return store.get_membership()->get_membership_state(make_gateway(3));
  };
  {
    GatewayStore store = open_store({9});
    EXPECT_EQ(get_state_after_list(store, {1, make_gateways({9, 3})}), MembershipState::retired);
  }
  GatewayStore store = open_store({9});
  EXPECT_EQ(store.get_membership()->get_directory().get_list().version, 1U);
  EXPECT_EQ(store.get_membership()->get_membership_state(make_gateway(3)),
            MembershipState::retired);
  get_state_after_list(store, {3, make_gateways({9, 3})});
  store.get_membership()->handle_timeout(TimePoint{std::chrono::minutes{1}});
  EXPECT_EQ(store.get_membership()->get_membership_state(make_gateway(3)), MembershipState::member);
}

TEST_P(GatewayStoreTest, FileOfEarlierReleaseBelongsToFirstConfigurationThatItKnows) {
  const std::filesystem::path path = directory.get_path() / "learned-gateways";
  auto state = membership::parse_saved_state(read_optional_text_file(path, 1 << 20).value());
  state.configured_keys.clear();
  std::ofstream{path} << membership::format_saved_state(state);
  EXPECT_EQ(keeps_list({9}), !is_operator());
  EXPECT_TRUE(keeps_list({3}));
  {
    GatewayStore store = open_store({2});
    store.get_membership()->handle_connection(make_gateway(0));
    store.save_changes();
  }
  EXPECT_TRUE(keeps_list({2}));
  EXPECT_EQ(keeps_list({3}), !is_operator());
}

TEST_P(GatewayStoreTest, IntactFileTakesPrecedenceOverDamagedFileOfAnotherFleet) {
  learn_list({8}, {8}, {7, make_gateways({8, 9})});
  std::ofstream{directory.get_path() / "learned-gateways", std::ios::app} << "damage";
  EXPECT_EQ(get_state({8}, 9), MembershipState::member);
}

INSTANTIATE_TEST_SUITE_P(RobotAndOperator, GatewayStoreTest, testing::Bool());

/// An operator has one file for each set of configured keys.
class OperatorStoreTest : public GatewayStoreTest {
 protected:
  const GatewayList current_list{2, make_gateways({0, 1, 4}), {make_gateway(3).public_key}};
};

TEST_P(OperatorStoreTest, OneGatewayEndsUnconfirmedRevocationOfAnotherFile) {
  learn_list({0, 4}, {0, 4}, current_list);
  learn_list({0, 1, 4}, {0, 4}, current_list);
  learn_list({0, 1, 4}, {0}, {1000, make_gateways({0}), {make_gateway(1).public_key}});
  EXPECT_EQ(get_state({0, 4}, 1), MembershipState::retired);
  learn_list({0, 4}, {4}, current_list);
  EXPECT_EQ(get_state({0, 4}, 1), MembershipState::member);
}

TEST_P(OperatorStoreTest, FirstListEndsUnconfirmedRevocationOfAnotherFile) {
  learn_list({0, 1}, {0}, {1000, make_gateways({0}), {make_gateway(1).public_key}});
  learn_list({0, 4}, {0, 4}, {3, make_gateways({0, 1, 4})});
  EXPECT_EQ(get_state({0, 4}, 1), MembershipState::member);
}

TEST_P(OperatorStoreTest, TwoGatewaysEndEstablishedRevocationOfAnotherFile) {
  learn_list({0, 4}, {0, 4}, current_list);
  learn_list({0, 1}, {0, 8}, {1000, make_gateways({0, 8}), {make_gateway(1).public_key}});
  learn_list({0, 4}, {4}, current_list);
  EXPECT_EQ(get_state({0, 4}, 1), MembershipState::retired);
  learn_list({0, 4}, {0, 4}, current_list);
  EXPECT_EQ(get_state({0, 4}, 1), MembershipState::member);
}

TEST_P(OperatorStoreTest, DisputedRevocationAppliesOnceItIsConfirmed) {
  const GatewayList next_list{3, make_gateways({0, 4}), {make_gateway(1).public_key}};
  learn_list({0, 1}, {0}, next_list);
  learn_list({4}, {4}, current_list);
  EXPECT_EQ(get_state({4}, 1), MembershipState::member);
  learn_list({0, 1}, {0, 4}, next_list);
  learn_list({4}, {0, 4}, current_list);
  EXPECT_EQ(get_state({4}, 1), MembershipState::retired);
}

TEST_P(OperatorStoreTest, NewerListEndsRevocationForEveryConfiguration) {
  learn_list({0, 4}, {0, 4}, {3, make_gateways({0, 3, 4})});
  EXPECT_EQ(get_state({3}, 3), MembershipState::member);
  learn_list({0, 4}, {0, 4}, {4, make_gateways({0, 4})});
  EXPECT_EQ(get_state({0, 4}, 3), MembershipState::fallback);
  EXPECT_EQ(get_state({3}, 3), MembershipState::member);
  learn_list({0, 1}, {0, 1}, {5, make_gateways({0, 1}), {make_gateway(3).public_key}});
  EXPECT_EQ(get_state({0, 4}, 3), MembershipState::retired);
  EXPECT_EQ(get_state({3}, 3), MembershipState::retired);
}

TEST_P(OperatorStoreTest, OneGatewayDoesNotEndConfirmedRevocationForOtherConfigurations) {
  learn_list({0, 4}, {0, 8}, {1000, make_gateways({0, 3, 8})});
  EXPECT_EQ(get_state({3}, 3), MembershipState::retired);
  learn_list({0, 4}, {0, 4}, current_list);
  EXPECT_EQ(get_state({3}, 3), MembershipState::retired);
}

TEST_P(OperatorStoreTest, ListOfOnlyConfiguredKeyDoesNotEndItsRevocation) {
  learn_list({4}, {4}, {1000, make_gateways({4})});
  learn_list({0, 1}, {0, 1}, {3, make_gateways({0, 1}), {make_gateway(4).public_key}});
  EXPECT_EQ(get_state({0, 4}, 4), MembershipState::retired);
}

TEST_P(OperatorStoreTest, DamagedOrMissingFileDoesNotHideLaterFiles) {
  learn_list({0, 4}, {0, 4}, {3, make_gateways({0, 1}), {make_gateway(4).public_key}});
  const auto expect_second_file = [&] {
    EXPECT_EQ(open_store({0, 4}).get_membership()->get_directory().get_list().version, 3U);
    EXPECT_EQ(get_state({0, 4}, 4), MembershipState::retired);
    EXPECT_EQ(get_state({4}, 4), MembershipState::retired);
  };
  const std::filesystem::path path = directory.get_path() / "learned-gateways";
  std::ofstream{path, std::ios::app} << "damage";
  expect_second_file();
  std::ofstream{path} << std::string(500, '\0');
  expect_second_file();
  std::filesystem::remove(path);
  expect_second_file();
  for (const unsigned number : {8, 9}) {
    learn_list({number}, {number}, {1, make_gateways({number})});
  }
  expect_second_file();
}

TEST_P(OperatorStoreTest, ListOfAnotherFleetDoesNotEndRevocationForOtherConfigurations) {
  learn_list({8, 9}, {8, 9}, {50, make_gateways({0, 3, 8, 9})});
  EXPECT_EQ(get_state({0, 3}, 3), MembershipState::retired);
}

TEST_P(OperatorStoreTest, ListFromBeforeRevocationDoesNotEndItForOtherConfigurations) {
  learn_list({0, 4}, {0, 4}, {50, make_gateways({0, 1, 4})});
  learn_list({0, 1}, {0, 1}, {3, make_gateways({0, 1}), {make_gateway(4).public_key}});
  EXPECT_EQ(get_state({1, 4}, 4), MembershipState::retired);
}

TEST_P(OperatorStoreTest, RevocationOfDamagedFileEndsOnlyAboveItsReadableVersion) {
  learn_list({0, 4}, {0, 4}, {1, make_gateways({0, 3, 4})});
  const std::filesystem::path path = directory.get_path() / "learned-gateways";
  std::ofstream{path, std::ios::app} << "damage";
  EXPECT_EQ(get_state({0, 4}, 3), MembershipState::retired);
  learn_list({0, 4}, {0, 4}, {3, make_gateways({0, 3, 4})});
  EXPECT_EQ(get_state({0, 4}, 3), MembershipState::member);
  std::ofstream{path} << "retired " << to_string(make_gateway(3).public_key);
  EXPECT_EQ(get_state({0, 4}, 3), MembershipState::retired);
}

INSTANTIATE_TEST_SUITE_P(Operator, OperatorStoreTest, testing::Values(true));

}  // namespace
}  // namespace mpdgram::driver
