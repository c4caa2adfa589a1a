// This executable has the modules of the next release, which announces one capability.

#include "core/wire/capabilities.h"

#include <gtest/gtest.h>

#include "endpoint/test_fleet.h"
#include "runtime/io/clock.h"
#include "runtime/ipc/attach_response.h"

namespace mpdgram::test {
namespace {

TEST(CapabilitiesTest, BothEndsOfConnectionLearnThem) {
  ASSERT_EQ(wire::get_own_capabilities().count(), 1);
  endpoint::TestFleet fleet;
  fleet.start_all(0s);
  EXPECT_TRUE(fleet.robots[0].get_core().get_peer_capabilities().none());
  EXPECT_TRUE(fleet.gateways[0].get_core().get_peer_capabilities(PeerId{}).none());
  fleet.run_for(1s);
  EXPECT_EQ(fleet.robots[0].get_core().get_peer_capabilities(), wire::get_own_capabilities());
  EXPECT_EQ(fleet.gateways[0].get_core().get_peer_capabilities(PeerId{}),
            wire::get_own_capabilities());
}

TEST(CapabilitiesTest, ClientLearnsThoseOfDaemon) {
  auto [daemon_end, client_end] = ipc::create_link().value();
  ipc::AttachResponse response{.capabilities = 6};
  response.links.push_back(ipc::create_link().value().first);
  const TimePoint start_time = io::read_host_time();
  ASSERT_TRUE(ipc::send_attach_response(daemon_end.socket, response));
  EXPECT_EQ(ipc::receive_attach_response(client_end.socket, start_time).value().capabilities, 6);
}

}  // namespace
}  // namespace mpdgram::test
