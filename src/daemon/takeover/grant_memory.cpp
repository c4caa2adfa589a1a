#include "daemon/takeover/grant_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "core/wire/serializer.h"
#include "daemon/common/logging.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::daemon {
namespace {

using GrantBytes = std::array<std::byte, 256>;

}  // namespace

GrantMemory::GrantMemory(takeover::InstallationId installation)
    : name_(fmt::format("/mpdgram-lease-{:016x}", static_cast<std::uint64_t>(installation))) {}

std::optional<takeover::StoredGrant> GrantMemory::load_grant() const {
  const io::FileDescriptor memory{shm_open(name_.c_str(), O_RDONLY | O_NONBLOCK, 0)};
  struct stat status {};
  if (fstat(memory.get(), &status) != 0 || status.st_uid != geteuid()) {
    return std::nullopt;
  }
  GrantBytes bytes{};
  const ssize_t size = read(memory.get(), bytes.data(), bytes.size());
  return wire::deserialize_value<takeover::StoredGrant>(
      std::span{bytes}.first(std::max<ssize_t>(size, 0)));
}

void GrantMemory::store_grant(const std::optional<takeover::StoredGrant>& grant) const {
  shm_unlink(name_.c_str());  // No failure or crash below can leave the previous grant.
  if (!grant) {
    return;
  }
  GrantBytes bytes{};
  wire::ByteWriter writer{bytes};
  wire::serialize_value(*grant, writer);
  const io::FileDescriptor memory{
      shm_open(name_.c_str(), O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR)};
  if (!memory.is_open() || write(memory.get(), bytes.data(), writer.get_size()) < 0) {
    log_message(LogLevel::warning, "{}; a restart of this daemon will end the takeover",
                io::make_system_error("cannot store the lease in /dev/shm").value().message);
  }
}

}  // namespace mpdgram::daemon
