#pragma once

// The memory that a client shares with one worker: a ClaimTable, and then a TransmissionTable.

#include <cstddef>
#include <memory>

#include "runtime/io/file_descriptor.h"

namespace mpdgram::ipc {

inline constexpr std::size_t kClaimMemorySize = std::size_t{256} << 10U;
inline constexpr std::size_t kTransmissionMemorySize = std::size_t{768} << 10U;

struct Unmapper {
  void operator()(void* address) const;
  std::size_t size = 0;
};
using Mapping = std::unique_ptr<void, Unmapper>;

/// Returns a memfd whose size is sealed, so that a client cannot cause SIGBUS in the daemon.
[[nodiscard]] Result<io::FileDescriptor> create_shared_memory();
[[nodiscard]] Result<Mapping> map_shared_memory(const io::FileDescriptor& memory,
                                                std::size_t offset, std::size_t size);

}  // namespace mpdgram::ipc
