#include "runtime/ipc/claim_table.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

namespace mpdgram::ipc {

Result<io::FileDescriptor> ClaimTable::create_memory() {
  io::FileDescriptor memory{memfd_create("mpdgram-claims", MFD_CLOEXEC | MFD_ALLOW_SEALING)};
  if (!memory.is_open() || ftruncate(memory.get(), kMemorySize) != 0 ||
      fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return io::make_system_error("cannot create the memory of a claim table");
  }
  return memory;
}

Result<ClaimTable> ClaimTable::map_memory(const io::FileDescriptor& memory) {
  void* const address =
      mmap(nullptr, kMemorySize, PROT_READ | PROT_WRITE, MAP_SHARED, memory.get(), 0);
  if (address == MAP_FAILED) {
    return io::make_system_error("cannot map a claim table");
  }
  return ClaimTable{static_cast<Slot*>(address)};
}

void ClaimTable::Unmapper::operator()(Slot* slots) const { munmap(slots, kMemorySize); }

}  // namespace mpdgram::ipc
