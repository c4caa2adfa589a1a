#pragma once

#include <unistd.h>

namespace mpdgram::io {

/// Remembers the process that created an object. A forked child shares the object's descriptors,
/// so its cleanup would also take effect in the parent.
class ProcessOwner {
 public:
  /// Returns true in a forked child of the creating process.
  [[nodiscard]] bool is_inherited() const { return getpid() != process_id_; }

 private:
  pid_t process_id_ = getpid();
};

}  // namespace mpdgram::io
