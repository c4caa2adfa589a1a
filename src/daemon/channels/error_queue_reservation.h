#pragma once

namespace mpdgram::daemon {

/// The error queue of a socket shares the receive buffer, so a full socket drops the copy of a sent
/// frame. If over half of that buffer is used, this enlarges it for the lifetime of the object, as
/// far as net.core.rmem_max allows.
class ErrorQueueReservation {
 public:
  explicit ErrorQueueReservation(int descriptor);
  ErrorQueueReservation(const ErrorQueueReservation&) = delete;
  ErrorQueueReservation& operator=(const ErrorQueueReservation&) = delete;
  ~ErrorQueueReservation();

 private:
  int descriptor_;
  int original_size_ = 0;  ///< 0 if the buffer was not enlarged.
};

}  // namespace mpdgram::daemon
