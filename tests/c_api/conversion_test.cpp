#include <array>
#include <thread>

#include <gmock/gmock.h>

#include "api/c/config.h"
#include "api/c/errors.h"
#include "api/c/output.h"

namespace mpdgram::api::c {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::Field;

constexpr mpdgram_private_key kPrivateKey{{1, 2, 3}};

TEST(GuardCallTest, ConvertsEveryKindOfException) {
  EXPECT_EQ(guard_call([] { throw std::bad_alloc{}; }), MPDGRAM_ERROR_OUT_OF_MEMORY);
  EXPECT_EQ(guard_call([] { throw 1; }), MPDGRAM_ERROR_FAILED);
  EXPECT_EQ(guard_call([] { throw std::length_error{"too long"}; }), MPDGRAM_ERROR_FAILED);
  EXPECT_STREQ(mpdgram_get_last_error(), "too long");
}

TEST(GuardCallTest, KeepsOneMessagePerThread) {
  EXPECT_EQ(mpdgram_process(nullptr), MPDGRAM_ERROR_INVALID_ARGUMENT);
  std::thread{[] { mpdgram_generate_private_key(nullptr); }}.join();
  EXPECT_STREQ(mpdgram_get_last_error(), "endpoint is null");
}

TEST(ConfigConversionTest, CopiesOptionalSettings) {
  const mpdgram_policy policy{
      sizeof(policy),           MPDGRAM_PROFILE_ECONOMY, 9, MPDGRAM_SCHEDULER_ROUND_ROBIN,
      MPDGRAM_CONGESTION_CCID2, MPDGRAM_REORDER_NONE,    0};
  const char* const address = "192.0.2.1";
  mpdgram_gateway_config input = MPDGRAM_GATEWAY_CONFIG_INIT;
  input.private_key = &kPrivateKey;
  input.policy = &policy;
  input.advertised_addresses = &address;
  input.advertised_address_count = 1;
  input.log_retention_s = 60;
  const GatewayConfig config = read_gateway_config(&input);
  EXPECT_EQ(config.policy.scheduler, SchedulerKind::round_robin);
  EXPECT_EQ(config.policy.congestion, CongestionKind::ccid2);
  EXPECT_EQ(config.policy.reorder, ReorderKind::none);
  EXPECT_EQ(config.policy.stated_clock_error, 0ns);
  EXPECT_EQ(config.log_retention, 60s);
  EXPECT_THAT(config.advertised_addresses, ElementsAre(address));
}

TEST(ConfigConversionTest, MembersBeyondStructSizeGetDefaults) {
  mpdgram_robot_config input = MPDGRAM_ROBOT_CONFIG_INIT;
  input.struct_size = offsetof(mpdgram_robot_config, log_retention_s);
  input.private_key = &kPrivateKey;
  input.log_retention_s = 60;
  EXPECT_EQ(read_robot_config(&input).log_retention, std::nullopt);
}

TEST(ConfigConversionTest, StrideOfPathArrayIsCallersStructSize) {
  struct ShorterPathConfig {
    std::size_t struct_size = sizeof(ShorterPathConfig);
    const char* name = nullptr;
  };
  const std::array<ShorterPathConfig, 2> paths{{{.name = "lte-a"}, {.name = "lte-b"}}};
  mpdgram_robot_config input = MPDGRAM_ROBOT_CONFIG_INIT;
  input.private_key = &kPrivateKey;
  input.paths = reinterpret_cast<const mpdgram_path_config*>(paths.data());
  input.path_count = paths.size();
  const RobotConfig config = read_robot_config(&input);
  ASSERT_THAT(config.paths,
              ElementsAre(Field(&PathConfig::name, "lte-a"), Field(&PathConfig::name, "lte-b")));
  EXPECT_EQ(config.paths[1].priority, kDefaultPathPriority);
}

class EventConversionTest : public testing::Test {
 protected:
  mpdgram_event convert_detail(const EventDetail& detail, mpdgram_event_type expected_type) {
    const mpdgram_event event = convert_event(arena_, {PeerId{4}, 5, detail});
    EXPECT_EQ(std::tuple(event.type, event.peer, event.epoch), std::tuple(expected_type, 4U, 5U));
    return event;
  }

 private:
  Arena arena_;
};

TEST_F(EventConversionTest, CopiesGap) {
  const auto event = convert_detail(Gap{.first_sequence = 7, .count = 2}, MPDGRAM_EVENT_GAP);
  EXPECT_EQ(event.first_sequence, 7U);
  EXPECT_EQ(event.count, 2U);
}

TEST_F(EventConversionTest, CopiesReasons) {
  const OutcomeReport report{.outcome = Outcome::refused, .refusal_reason = RefusalReason::expired};
  EXPECT_EQ(convert_detail(report, MPDGRAM_EVENT_OUTCOME).refusal_reason, MPDGRAM_REFUSAL_EXPIRED);
  EXPECT_EQ(convert_detail(Reset{ResetReason::drained}, MPDGRAM_EVENT_RESET).reset_reason,
            MPDGRAM_RESET_DRAINED);
  EXPECT_EQ(
      convert_detail(Rejected{RejectionReason::full}, MPDGRAM_EVENT_REJECTED).rejection_reason,
      MPDGRAM_REJECTION_FULL);
}

TEST_F(EventConversionTest, CopiesReachability) {
  EXPECT_TRUE(convert_detail(Reachability{true}, MPDGRAM_EVENT_REACHABILITY).is_reachable);
}

TEST_F(EventConversionTest, PathTableOutlivesItsSource) {
  const auto event =
      convert_detail(PathTable{{{300, 2, 15}}, {{6, *parse_socket_address("192.0.2.1:7000")}}},
                     MPDGRAM_EVENT_PATH_TABLE);
  const mpdgram_path_table& table = *event.path_table;
  EXPECT_THAT(std::vector(table.subflows, table.subflows + table.subflow_count),
              ElementsAre(testing::FieldsAre(300, 2, 15)));
  ASSERT_EQ(table.gateway_address_count, 1U);
  EXPECT_EQ(table.gateway_addresses[0].address_id, 6);
  EXPECT_STREQ(table.gateway_addresses[0].address, "192.0.2.1:7000");
}

}  // namespace
}  // namespace mpdgram::api::c
