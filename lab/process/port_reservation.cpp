#include "lab/process/port_reservation.h"

#include <sys/socket.h>
#include <sys/un.h>

#include <random>

#include "base/error.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::process {
namespace {

constexpr std::uint16_t kMinReservedPort = 10'000;
/// A daemon takes the first free receipt port from 28,672, reserved or not.
constexpr std::uint16_t kMaxReservedPort = 27'999;
constexpr int kMaxReservationAttempts = 1000;

/// Binds `lock` to the abstract name of `port`, which one socket at a time can have.
bool bind_port_name(const io::FileDescriptor& lock, std::uint16_t port) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const char* end = fmt::format_to(&address.sun_path[1], "mpdgram-test-{}", port);
  return ::bind(lock.get(), reinterpret_cast<const sockaddr*>(&address),
                static_cast<socklen_t>(end - reinterpret_cast<const char*>(&address))) == 0;
}

}  // namespace

PortReservation::PortReservation() {
  std::random_device random;
  for (int attempt = 0; attempt < kMaxReservationAttempts; ++attempt) {
    address_.port = std::uniform_int_distribution{kMinReservedPort, kMaxReservedPort}(random);
    lock_ = get_or_throw(
        io::adopt_descriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket"));
    // The probe follows the lock, so that it never occupies the port of another reservation.
    if (bind_port_name(lock_, address_.port) && io::UdpSocket::open({address_})) {
      return;
    }
  }
  throw std::runtime_error{
      fmt::format("no UDP port from {} to {} is free", kMinReservedPort, kMaxReservedPort)};
}

}  // namespace mpdgram::process
