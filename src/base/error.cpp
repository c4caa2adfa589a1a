#include "base/error.h"

#include <cerrno>

namespace mpdgram {

ErrorCode to_error_code(int error_number) {
  switch (error_number) {
    case EISDIR:
    case ENAMETOOLONG:
    case ENOTDIR:
      return ErrorCode::invalid_argument;
    case ENOENT:
      return ErrorCode::not_found;
    case EEXIST:
      return ErrorCode::already_exists;
    case EACCES:
    case EPERM:
    case EROFS:
      return ErrorCode::permission_denied;
    case EADDRINUSE:
      return ErrorCode::address_in_use;
    case EADDRNOTAVAIL:
    case EAFNOSUPPORT:
    case ENODEV:
      return ErrorCode::address_unavailable;
    case ECONNREFUSED:
    case ECONNRESET:
      return ErrorCode::not_connected;
    case EAGAIN:
    case EDQUOT:
    case EMFILE:
    case ENFILE:
    case ENOBUFS:
    case ENOMEM:
    case ENOSPC:
      return ErrorCode::resource_exhausted;
    default:
      return ErrorCode::system;
  }
}

}  // namespace mpdgram
