#include "runtime/ipc/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

namespace mpdgram::ipc {

void Unmapper::operator()(void* address) const { munmap(address, size); }

Result<io::FileDescriptor> create_shared_memory() {
  io::FileDescriptor memory{memfd_create("mpdgram-claims", MFD_CLOEXEC | MFD_ALLOW_SEALING)};
  if (!memory.is_open() ||
      ftruncate(memory.get(), kClaimMemorySize + kTransmissionMemorySize) != 0 ||
      fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return io::make_system_error("cannot create the memory that a client shares");
  }
  return memory;
}

Result<Mapping> map_shared_memory(const io::FileDescriptor& memory, std::size_t offset,
                                  std::size_t size) {
  void* const address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(),
                             static_cast<off_t>(offset));
  if (address == MAP_FAILED) {
    return io::make_system_error("cannot map the memory that a client shares");
  }
  return Mapping{address, {size}};
}

}  // namespace mpdgram::ipc
