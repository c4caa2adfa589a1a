#pragma once

#include "mpdgram/clock.h"

namespace mpdgram::daemon {

/// Output that waits for the end of a thread's round. The writes of all its workers to one reader
/// then follow each other, and wake that reader only once.
class DeferredWrite {
 public:
  virtual ~DeferredWrite() = default;

  /// Returns a value that is equal for the writes to one reader.
  [[nodiscard]] virtual const void* get_reader() const = 0;
  virtual void flush(TimePoint now) = 0;
};

}  // namespace mpdgram::daemon
