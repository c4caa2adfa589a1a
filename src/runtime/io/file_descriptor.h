#pragma once

#include <cerrno>
#include <string_view>
#include <utility>

#include "mpdgram/result.h"

namespace mpdgram::io {

/// Owns a file descriptor, and closes it on destruction.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)),
        is_withheld_(std::exchange(other.is_withheld_, false)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    std::swap(is_withheld_, other.is_withheld_);
    return *this;
  }
  ~FileDescriptor();

  [[nodiscard]] int get() const { return descriptor_; }
  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }
  /// Keeps forked children from holding what the open descriptor holds. See fork_registry.h.
  void withhold_from_children();

 private:
  int descriptor_ = -1;
  bool is_withheld_ = false;
};

/// Returns the failure "`operation`: the description of `error_number`".
[[nodiscard]] tl::unexpected<Error> make_system_error(std::string_view operation,
                                                      int error_number = errno);

/// Takes ownership of `descriptor`, the result of the system call `operation`. Fails with errno if
/// `descriptor` is negative.
[[nodiscard]] Result<FileDescriptor> adopt_descriptor(int descriptor, std::string_view operation);

/// Raises the soft limit on open descriptors to the hard limit.
void raise_descriptor_limit();
/// Grows the kernel's descriptor table to `count` entries. In a process with several threads, the
/// call that makes it grow waits for an RCU grace period, which takes tens of milliseconds.
void reserve_descriptors(std::size_t count);

}  // namespace mpdgram::io
