#pragma once

#include <cstddef>
#include <cstdint>

namespace mpdgram::preload {

/// What the program has been told of a channel's datagram since a receive call last consumed one.
/// The kernel keeps such a datagram for the next read. The library must discard it when it expires,
/// and then fails a call with EAGAIN rather than contradict the report.
/// journal/exec-reports.md has the table of transitions.
struct Report {
  enum class Kind : std::uint8_t {
    none,
    readable,  ///< By poll, select or epoll. Any datagram fulfills it.
    size,      ///< By FIONREAD or a peek. Any datagram of that size fulfills it.
    datagram,  ///< A peek has shown the content, the source or ancillary data.
  };

  [[nodiscard]] bool is_description() const { return kind >= Kind::size; }

  /// Returns true if a call with a buffer of `capacity` may return a datagram of
  /// `datagram_size`. The program may have taken the size 0 for an empty queue.
  [[nodiscard]] bool allows_datagram(std::size_t datagram_size, std::size_t capacity) const {
    return !is_revoked || !is_description() ||
           (kind == Kind::size && (size == 0 ? datagram_size <= capacity : datagram_size == size));
  }

  Kind kind = Kind::none;
  bool is_revoked = false;  ///< The library has discarded the datagram.
  std::uint16_t size = 0;   ///< Of the payload.
};

}  // namespace mpdgram::preload
