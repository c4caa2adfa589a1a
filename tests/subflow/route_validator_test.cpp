#include "core/subflow/route_validator.h"

#include <gtest/gtest.h>

namespace mpdgram::subflow {
namespace {

TEST(RouteValidatorTest, ChallengeWithoutCreditDoesNotDelayNextOne) {
  constexpr std::size_t kChallengeSize = 64;
  SeededRandomSource random{1};
  RouteValidator validator{RouteValidator::Challenge{}};
  Route route;
  route.remote.port = 1;
  PacketNumber number = 0;
  const auto is_packet_challenged = [&](std::size_t packet_size) {
    validator.handle_candidate(TimePoint{}, route, ++number, std::nullopt, random);
    validator.add_credit(route, packet_size);
    return validator.poll_challenge() && validator.take_credit(route, kChallengeSize);
  };
  EXPECT_FALSE(is_packet_challenged(kChallengeSize - 1));
  EXPECT_TRUE(is_packet_challenged(1));
  EXPECT_FALSE(is_packet_challenged(kChallengeSize));
}

}  // namespace
}  // namespace mpdgram::subflow
