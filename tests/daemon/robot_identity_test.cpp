#include "daemon/takeover/robot_identity.h"

#include <fstream>

#include <boost/algorithm/hex.hpp>

#include "base/peer_name.h"
#include "daemon/support.h"
#include "daemon/takeover/lease_memory.h"

namespace mpdgram::daemon {
namespace {

using RobotIdentityTest = FileTest;

TEST_F(RobotIdentityTest, InstallationSurvivesEmptyDirectoryButNotCopy) {
  const auto original = get_directory() / "original";
  const auto copy = get_directory() / "copy";
  std::filesystem::create_directory(original);
  const auto first = make_robot_identity(original).value();
  std::filesystem::rename(original, copy);
  std::filesystem::create_directory(original);
  const auto second = make_robot_identity(original).value();
  EXPECT_NE(second.instance, first.instance);
  EXPECT_EQ(second.installation, first.installation);
  EXPECT_NE(make_robot_identity(copy).value().installation, first.installation);
}

TEST_F(RobotIdentityTest, LeaseMemoryKeepsLatestGrantOfItsInstallation) {
  const auto installation = make_robot_identity(get_directory()).value().installation;
  const takeover::StoredLease grant{takeover::LeaseId{7}, std::string(kMaxPeerNameSize, 's'), true,
                                    TimePoint{std::chrono::seconds{5}}};
  LeaseMemory{installation}.store_lease(takeover::StoredLease{takeover::LeaseId{6}, "alice"});
  LeaseMemory{installation}.store_lease(grant);
  EXPECT_EQ(LeaseMemory{installation}.load_lease(), grant);
  EXPECT_EQ(LeaseMemory{takeover::InstallationId{1}}.load_lease(), std::nullopt);
  LeaseMemory{installation}.store_lease(std::nullopt);
  EXPECT_EQ(LeaseMemory{installation}.load_lease(), std::nullopt);
}

TEST_F(RobotIdentityTest, LeaseMemoryReadsRecordOfRelease040) {
  const auto installation = make_robot_identity(get_directory()).value().installation;
  // The lease ID, the name, the role and the expiry, as that release's robot has written them.
  const std::string record =
      boost::algorithm::unhex(std::string{"b706398c1506cf8b00000005616c6963650000000216c0f7c780"});
  std::ofstream{
      fmt::format("/dev/shm/mpdgram-lease-{:016x}", static_cast<std::uint64_t>(installation))}
      << record;
  EXPECT_EQ(LeaseMemory{installation}.load_lease(),
            (takeover::StoredLease{takeover::LeaseId{0xB706'398C'1506'CF8B}, "alice", false,
                                   TimePoint{std::chrono::milliseconds{2'296'750}}}));
  LeaseMemory{installation}.store_lease(std::nullopt);
}

}  // namespace
}  // namespace mpdgram::daemon
