#include "daemon/takeover/robot_identity.h"

#include <sys/stat.h>
#include <sys/utsname.h>

#include <fmt/format.h>

#include "core/crypto/hash.h"
#include "core/wire/byte_io.h"
#include "runtime/driver/system_random_source.h"
#include "runtime/io/file_descriptor.h"
#include "runtime/io/text_file.h"

namespace mpdgram::daemon {
namespace {

Result<takeover::InstallationId> compute_installation_id(
    const std::filesystem::path& state_directory, std::string_view host_name_field) {
  constexpr std::size_t kMaxBootIdSize = 64;
  // Containers share the boot identifier and may use equal paths, but not the parent's inode. The
  // directory's own inode would change when it is created again, and the host name at any time.
  // A volume is identified by itself, because its parent belongs to one container.
  std::error_code error;
  const std::filesystem::path path = std::filesystem::canonical(state_directory, error);
  struct stat directory {};
  struct stat parent {};
  if (error || stat(path.c_str(), &directory) != 0 ||
      stat(path.parent_path().c_str(), &parent) != 0) {
    return io::make_system_error(fmt::format("cannot identify {}", state_directory.string()),
                                 error ? error.value() : errno);
  }
  const struct stat& anchor = directory.st_dev == parent.st_dev ? parent : directory;
  return read_text_file("/proc/sys/kernel/random/boot_id", kMaxBootIdSize)
      .map([&](const std::string& boot_id) {
        const crypto::Digest digest = crypto::compute_sha256(
            {crypto::to_bytes(fmt::format("{} {}{} {} {}", boot_id, host_name_field, anchor.st_dev,
                                          anchor.st_ino, path.string()))});
        return wire::ByteReader{digest}.read_integer<takeover::InstallationId>();
      });
}

}  // namespace

Result<takeover::RobotIdentity> make_robot_identity(const std::filesystem::path& state_directory) {
  return compute_installation_id(state_directory, "").map([](takeover::InstallationId id) {
    return takeover::RobotIdentity{
        takeover::InstanceId{driver::SystemRandomSource{}.draw_integer()}, id};
  });
}

Result<takeover::InstallationId> compute_version_1_installation_id(
    const std::filesystem::path& state_directory) {
  utsname system{};
  uname(&system);
  return compute_installation_id(state_directory, fmt::format("{} ", std::data(system.nodename)));
}

}  // namespace mpdgram::daemon
