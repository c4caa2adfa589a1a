#include "runtime/io/tracked_host.h"

#include <gmock/gmock.h>

#include "runtime/io/poller.h"

namespace mpdgram::io {
namespace {

using namespace std::chrono_literals;

TEST(TrackedHostTest, ResolvesNameInBackgroundAndSchedulesRefresh) {
  const auto notifier = std::make_shared<Notifier>(Notifier::open().value());
  TrackedHost host{"localhost:7000", notifier};
  host.update_addresses(TimePoint{});
  EXPECT_TRUE(host.get_addresses().empty());
  ASSERT_TRUE(wait_until_readable(notifier->get_descriptor(), 30s));
  host.update_addresses(TimePoint{});
  EXPECT_THAT(host.get_addresses(), testing::Contains(*parse_socket_address("127.0.0.1:7000")));
  EXPECT_EQ(host.get_next_timeout(), TimePoint{60s});
  host.request_lookup(TimePoint{1s});
  EXPECT_EQ(host.get_next_timeout(), TimePoint{2s});
}

}  // namespace
}  // namespace mpdgram::io
