#include "daemon/takeover/robot_identity.h"

#include "daemon/support.h"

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

}  // namespace
}  // namespace mpdgram::daemon
