// Uses the shared library through its C header only.

#include <chrono>
#include <string_view>
#include <thread>

#include <gmock/gmock.h>

#include "mpdgram/mpdgram.h"
#include "runtime/io/temporary_directory.h"

namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

constexpr std::string_view kPayload = "frame";

class CEndpointTest : public testing::Test {
 protected:
  void SetUp() override {
    mpdgram_peer robot_identity{.name = "robot-1"};
    mpdgram_gateway_address gateway_address{};
    const auto robot_key = generate_key(robot_identity.public_key);
    const auto gateway_key = generate_key(gateway_address.public_key);
    const auto robot_directory = directory_.get_path() / "robot";
    const auto gateway_directory = directory_.get_path() / "gateway";

    mpdgram_gateway_config gateway_config = MPDGRAM_GATEWAY_CONFIG_INIT;
    gateway_config.private_key = &gateway_key;
    gateway_config.state_directory = gateway_directory.c_str();
    gateway_config.listen = "127.0.0.1:0";
    gateway_config.robots = &robot_identity;
    gateway_config.robot_count = 1;
    ASSERT_EQ(mpdgram_open_gateway(&gateway_config, &gateway_), MPDGRAM_OK);
    ASSERT_EQ(mpdgram_gateway_get_listen_address(gateway_, &gateway_address.address), MPDGRAM_OK);

    mpdgram_path_config path = MPDGRAM_PATH_CONFIG_INIT;
    path.name = "loopback";
    mpdgram_robot_config robot_config = MPDGRAM_ROBOT_CONFIG_INIT;
    robot_config.private_key = &robot_key;
    robot_config.state_directory = robot_directory.c_str();
    robot_config.gateways = &gateway_address;
    robot_config.gateway_count = 1;
    robot_config.paths = &path;
    robot_config.path_count = 1;
    ASSERT_EQ(mpdgram_open_robot(&robot_config, &robot_), MPDGRAM_OK);
  }

  void TearDown() override {
    mpdgram_destroy(robot_);
    mpdgram_destroy(gateway_);
  }

  static mpdgram_private_key generate_key(mpdgram_public_key& public_key) {
    mpdgram_private_key key{};
    EXPECT_EQ(mpdgram_generate_private_key(&key), MPDGRAM_OK);
    EXPECT_EQ(mpdgram_derive_public_key(&key, &public_key), MPDGRAM_OK);
    return key;
  }

  /// Drives both endpoints until `call` returns MPDGRAM_OK.
  template <typename Call>
  void drive_until_ok(const Call& call) {
    const auto deadline = std::chrono::steady_clock::now() + 30s;
    while (call() != MPDGRAM_OK) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(1ms);
      ASSERT_EQ(mpdgram_process(robot_), MPDGRAM_OK);
      ASSERT_EQ(mpdgram_process(gateway_), MPDGRAM_OK);
    }
  }

  /// Sends kPayload on channel 3, and receives it into `datagram`.
  void transfer_payload(mpdgram_datagram& datagram) {
    mpdgram_send_options options = MPDGRAM_SEND_OPTIONS_INIT;
    options.channel = 3;
    options.lifetime_ns = std::chrono::nanoseconds{2s}.count();
    drive_until_ok([&] {
      return mpdgram_robot_send(robot_, kPayload.data(), kPayload.size(), &options, nullptr);
    });
    drive_until_ok([&] { return mpdgram_receive(gateway_, &datagram); });
  }

  mpdgram::TemporaryDirectory directory_;
  mpdgram_endpoint* robot_ = nullptr;
  mpdgram_endpoint* gateway_ = nullptr;
};

TEST_F(CEndpointTest, WritesOnlyTheCallersVersionOfSendRate) {
  mpdgram_send_rate rate{.bits_per_second = 1, .is_application_limited = false};
  ASSERT_EQ(mpdgram_robot_get_send_rate_sized(robot_, &rate, sizeof(rate.bits_per_second)),
            MPDGRAM_OK);
  EXPECT_EQ(rate.bits_per_second, 0U);
  EXPECT_FALSE(rate.is_application_limited);
  ASSERT_EQ(mpdgram_robot_get_send_rate(robot_, &rate), MPDGRAM_OK);
  EXPECT_TRUE(rate.is_application_limited);
  EXPECT_EQ(mpdgram_robot_get_send_rate_sized(robot_, &rate, 2 * sizeof(rate)),
            MPDGRAM_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(mpdgram_get_last_error_code(), MPDGRAM_CODE_INVALID_ARGUMENT);
}

TEST_F(CEndpointTest, DeliversAndCountsDatagram) {
  mpdgram_datagram datagram = MPDGRAM_DATAGRAM_INIT;
  transfer_payload(datagram);
  EXPECT_EQ(
      std::string_view(static_cast<const char*>(datagram.payload.data), datagram.payload.size),
      kPayload);
  EXPECT_EQ(mpdgram_receive(gateway_, &datagram), MPDGRAM_EMPTY);

  const mpdgram_statistics* statistics = nullptr;
  ASSERT_EQ(mpdgram_get_statistics(robot_, &statistics), MPDGRAM_OK);
  EXPECT_EQ(statistics->datagrams->sent, 1U);
  ASSERT_EQ(statistics->connection_count, 1U);
  ASSERT_EQ(statistics->connections[0]->path_count, 1U);
  EXPECT_STREQ(statistics->connections[0]->paths[0]->name, "loopback");
}

TEST_F(CEndpointTest, WritesNothingBeyondStructSize) {
  mpdgram_datagram datagram{.struct_size = offsetof(mpdgram_datagram, payload)};
  transfer_payload(datagram);
  EXPECT_EQ(datagram.struct_size, offsetof(mpdgram_datagram, payload));
  EXPECT_EQ(datagram.channel, 3);
  EXPECT_EQ(datagram.payload.data, nullptr);
}

TEST_F(CEndpointTest, RejectsUninitializedAndNewerStructures) {
  for (const std::size_t struct_size : {std::size_t{0}, sizeof(mpdgram_event) + 8}) {
    mpdgram_event event{.struct_size = struct_size};
    EXPECT_EQ(mpdgram_poll_event(robot_, &event), MPDGRAM_ERROR_INVALID_ARGUMENT);
    EXPECT_THAT(mpdgram_get_last_error(), HasSubstr("event has struct_size"));
  }
}

TEST_F(CEndpointTest, RefusalHasReasonAndSendId) {
  mpdgram_send_result result{};
  EXPECT_EQ(mpdgram_robot_send(robot_, nullptr, 0, nullptr, nullptr), MPDGRAM_REFUSED);
  EXPECT_EQ(mpdgram_robot_send(robot_, nullptr, 0, nullptr, &result), MPDGRAM_REFUSED);
  EXPECT_EQ(result.first_send_id, 1U);
  EXPECT_EQ(result.refusal_reason, MPDGRAM_REFUSAL_NOT_CONNECTED);
}

TEST_F(CEndpointTest, RejectsNullDataWithNonzeroSize) {
  EXPECT_EQ(mpdgram_gateway_send(gateway_, 0, nullptr, 1, nullptr, nullptr),
            MPDGRAM_ERROR_INVALID_ARGUMENT);
  EXPECT_STREQ(mpdgram_get_last_error(), "data is null");
}

TEST_F(CEndpointTest, RejectsWrongKindOfEndpoint) {
  EXPECT_EQ(mpdgram_gateway_set_weight(robot_, 0, 1), MPDGRAM_ERROR_INVALID_ARGUMENT);
  EXPECT_EQ(mpdgram_robot_set_weight(gateway_, 1), MPDGRAM_ERROR_INVALID_ARGUMENT);
  EXPECT_STREQ(mpdgram_get_last_error(), "robot is the handle of a gateway");
}

TEST_F(CEndpointTest, FailedOpenSetsHandleToNull) {
  const mpdgram_robot_config config = MPDGRAM_ROBOT_CONFIG_INIT;
  mpdgram_endpoint* handle = robot_;
  EXPECT_EQ(mpdgram_open_robot(&config, &handle), MPDGRAM_ERROR_INVALID_ARGUMENT);
  EXPECT_STREQ(mpdgram_get_last_error(), "private_key is null");
  EXPECT_EQ(handle, nullptr);
}

TEST(CNamesTest, ParsesNameAndListsValidNamesOnFailure) {
  mpdgram_profile profile = MPDGRAM_PROFILE_RESILIENT;
  EXPECT_EQ(mpdgram_parse_profile("low-latency", &profile), MPDGRAM_OK);
  EXPECT_EQ(profile, MPDGRAM_PROFILE_LOW_LATENCY);
  EXPECT_EQ(mpdgram_parse_profile("fast", &profile), MPDGRAM_ERROR_FAILED);
  EXPECT_THAT(mpdgram_get_last_error(), HasSubstr("resilient, low-latency, economy"));
}

}  // namespace
