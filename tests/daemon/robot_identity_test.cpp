#include "daemon/takeover/robot_identity.h"

#include "base/peer_name.h"
#include "daemon/support.h"
#include "daemon/takeover/grant_memory.h"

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

TEST_F(RobotIdentityTest, GrantMemoryKeepsLatestGrantOfItsInstallation) {
  const auto installation = make_robot_identity(get_directory()).value().installation;
  const takeover::StoredGrant grant{takeover::SessionId{7}, std::string(kMaxPeerNameSize, 's'),
                                    true, TimePoint{std::chrono::seconds{5}}};
  GrantMemory{installation}.store_grant(takeover::StoredGrant{takeover::SessionId{6}, "alice"});
  GrantMemory{installation}.store_grant(grant);
  EXPECT_EQ(GrantMemory{installation}.load_grant(), grant);
  EXPECT_EQ(GrantMemory{takeover::InstallationId{1}}.load_grant(), std::nullopt);
  GrantMemory{installation}.store_grant(std::nullopt);
  EXPECT_EQ(GrantMemory{installation}.load_grant(), std::nullopt);
}

}  // namespace
}  // namespace mpdgram::daemon
