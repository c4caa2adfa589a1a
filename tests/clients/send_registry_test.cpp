#include "daemon/clients/send_registry.h"

#include <array>

#include <gmock/gmock.h>

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;

/// The client, its first identifier and the count.
using Part = std::array<std::uint64_t, 3>;

std::vector<Part> list_parts(const SendRegistry& registry, SendId first_id, std::uint64_t count) {
  std::vector<Part> parts;
  registry.visit_sends(first_id, count, [&](const ClientSends& sends) {
    parts.push_back({sends.client, sends.first_client_id, sends.count});
  });
  return parts;
}

TEST(SendRegistryTest, SplitsRangeAmongClientsAndSkipsOtherSenders) {
  SendRegistry registry;
  registry.add_sends({}, {.client = 1, .first_client_id = 0, .first_endpoint_id = 10, .count = 3});
  registry.add_sends({}, {.client = 2, .first_client_id = 7, .first_endpoint_id = 15, .count = 4});
  EXPECT_THAT(list_parts(registry, 11, 6), testing::ElementsAre(Part{1, 1, 2}, Part{2, 7, 2}));
  EXPECT_THAT(list_parts(registry, 13, 2), testing::IsEmpty());
}

TEST(SendRegistryTest, ForgetsOnlySendsThatAreOldAndReported) {
  SendRegistry registry;
  registry.add_sends({}, {1, 0, 0, 2});
  registry.add_sends({}, {1, 2, 2, 2});
  registry.mark_reported(0, 3);
  registry.add_sends(TimePoint{1s}, {1, 4, 4, 1});
  EXPECT_THAT(list_parts(registry, 0, 4), testing::SizeIs(2));
  registry.add_sends(TimePoint{60s}, {1, 5, 5, 1});
  EXPECT_THAT(list_parts(registry, 0, 4), testing::ElementsAre(Part{1, 2, 2}));
}

}  // namespace
}  // namespace mpdgram::daemon
