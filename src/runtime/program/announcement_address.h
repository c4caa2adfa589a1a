#pragma once

// The library of `mpdgram exec` announces each UDP socket that it wraps, so that a daemon in the
// same network namespace knows that it may send headers there. An announcement is a Unix datagram
// socket with an abstract address, which ends with its process. See
// journal/safe-channel-default.md.

#include <sys/socket.h>
#include <sys/un.h>

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <string_view>

namespace mpdgram::program {

/// Of one socket. Each program that inherits it makes its own, since it may outlive its parent.
inline constexpr int kMaxAnnouncementCount = 4;

/// Is "@mpdgram-exec/INODE/INDEX", without a null character at its end.
class AnnouncementAddress {
 public:
  /// `inode` is that of the UDP socket, and `index` is less than kMaxAnnouncementCount.
  AnnouncementAddress(std::uint32_t inode, int index) {
    char* end = std::ranges::copy(std::string_view{"mpdgram-exec/"}, &address_.sun_path[1]).out;
    end = std::to_chars(end, end + 10, inode).ptr;
    *end++ = '/';
    *end++ = static_cast<char>('0' + index);
    size_ = static_cast<socklen_t>(end - reinterpret_cast<char*>(&address_));
  }

  [[nodiscard]] const sockaddr* get_name() const {
    return reinterpret_cast<const sockaddr*>(&address_);
  }
  [[nodiscard]] socklen_t get_size() const { return size_; }

 private:
  sockaddr_un address_{.sun_family = AF_UNIX};
  socklen_t size_ = 0;
};

}  // namespace mpdgram::program
