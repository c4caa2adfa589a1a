#include "runtime/io/cpu_quota.h"

#include <cmath>
#include <fstream>

#include <gtest/gtest.h>

#include "runtime/io/temporary_directory.h"

namespace mpdgram::io {
namespace {

class CpuQuotaTest : public testing::Test {
 protected:
  void write_file(const std::filesystem::path& relative_path, std::string_view text) {
    const std::filesystem::path path = root.get_path() / relative_path;
    std::filesystem::create_directories(path.parent_path());
    std::ofstream{path} << text;
  }

  TemporaryDirectory root;
};

TEST_F(CpuQuotaTest, TakesTheSmallestQuotaOfTheGroupAndItsAncestors) {
  EXPECT_TRUE(std::isinf(read_cpu_quota(root.get_path())));
  write_file("proc/self/cgroup", "0::/system.slice/gateway.service\n");
  write_file("sys/fs/cgroup/system.slice/gateway.service/cpu.max", "max 100000\n");
  EXPECT_TRUE(std::isinf(read_cpu_quota(root.get_path())));
  write_file("sys/fs/cgroup/system.slice/cpu.max", "150000 100000\n");
  write_file("sys/fs/cgroup/other.slice/cpu.max", "10000 100000\n");
  write_file("sys/fs/cgroup/cpu.max", "400000 100000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 1.5);
}

TEST_F(CpuQuotaTest, ReadsVersionOneInAContainer) {
  write_file("proc/self/cgroup", "5:memory:/docker/1\n4:cpu,cpuacct:/docker/1\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_period_us", "100000\n");
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "-1\n");
  EXPECT_TRUE(std::isinf(read_cpu_quota(root.get_path())));
  write_file("sys/fs/cgroup/cpu,cpuacct/cpu.cfs_quota_us", "50000\n");
  EXPECT_EQ(read_cpu_quota(root.get_path()), 0.5);
}

}  // namespace
}  // namespace mpdgram::io
