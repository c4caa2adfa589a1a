#pragma once

// Finds the socket of an epoll event, which has only the program's data.

#include <sys/epoll.h>

#include <optional>

#include "bindings/preload/udp_socket.h"

namespace mpdgram::preload {

struct EpollRegistration {
  /// The program may have closed its descriptor, since a duplicate keeps the registration.
  UdpSocket socket;
  bool is_one_shot;
};

/// Must follow the creation of an epoll instance. Ignores a negative `descriptor`.
void add_epoll_instance(long descriptor);
/// Must follow the duplication of any `descriptor`. Ignores a negative `duplicate`.
void copy_epoll_instance(long descriptor, long duplicate);
/// Must follow the addition or modification of any `descriptor`.
void set_epoll_registration(int epoll_descriptor, int descriptor, const epoll_event& event);
[[nodiscard]] std::optional<EpollRegistration> find_epoll_registration(int epoll_descriptor,
                                                                       std::uint64_t data);

}  // namespace mpdgram::preload
