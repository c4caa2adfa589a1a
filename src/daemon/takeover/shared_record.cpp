#include "daemon/takeover/shared_record.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "runtime/io/file_descriptor.h"

namespace mpdgram::daemon {
namespace {

constexpr std::size_t kMaxRecordSize = 256;

/// Returns 0 unless `memory` is open and belongs to this user.
std::size_t get_owned_size(const io::FileDescriptor& memory) {
  struct stat status {};
  return fstat(memory.get(), &status) == 0 && status.st_uid == geteuid() ? status.st_size : 0;
}

bool write_record(const io::FileDescriptor& memory, Payload bytes) {
  return memory.is_open() && write(memory.get(), bytes.data(), bytes.size()) == std::ssize(bytes);
}

}  // namespace

void SharedRecord::remove_value() const { shm_unlink(name_.c_str()); }

std::vector<std::byte> SharedRecord::read_bytes() const {
  const io::FileDescriptor memory{shm_open(name_.c_str(), O_RDONLY | O_NONBLOCK, 0)};
  std::vector<std::byte> bytes(std::min(get_owned_size(memory), kMaxRecordSize));
  if (!bytes.empty()) {
    bytes.resize(std::max<ssize_t>(read(memory.get(), bytes.data(), bytes.size()), 0));
  }
  return bytes;
}

Result<void> SharedRecord::write_bytes(Payload bytes) const {
  // A crash during a write in place leaves one of the two values.
  if (const io::FileDescriptor memory{shm_open(name_.c_str(), O_RDWR | O_NONBLOCK, 0)};
      get_owned_size(memory) == bytes.size() && write_record(memory, bytes)) {
    return {};
  }
  remove_value();
  const io::FileDescriptor memory{
      shm_open(name_.c_str(), O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR)};
  if (!write_record(memory, bytes)) {
    return io::make_system_error("cannot write /dev/shm" + name_);
  }
  return {};
}

}  // namespace mpdgram::daemon
