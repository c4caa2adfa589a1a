#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include <tl/expected.hpp>

namespace mpdgram {

enum class ErrorCode : std::uint8_t {
  invalid_argument,        ///< A setting, an argument or the content of a file is invalid.
  invalid_key,             ///< A key is malformed, of the wrong kind, unset or repeated.
  not_found,               ///< No such file, path or peer exists.
  already_exists,          ///< The file to create exists.
  permission_denied,       ///< The process may not use a file, port or device.
  address_in_use,          ///< Another socket has the local address.
  address_unavailable,     ///< This host has no such address or device.
  unresolved_host,         ///< A host name has no address.
  state_directory_in_use,  ///< Another endpoint has the state directory.
  not_connected,           ///< The operation needs a connection to the peer.
  resource_exhausted,      ///< Memory, descriptors, threads or disk space ran out.
  system,                  ///< Any other failure of the operating system.
};

struct Error {
  /// For a person: names the cause, and the file and line if any.
  std::string message;
  ErrorCode code = ErrorCode::system;
  friend bool operator==(const Error&, const Error&) = default;
};

template <typename Value, typename Failure = Error>
using Result = tl::expected<Value, Failure>;

[[nodiscard]] std::string_view to_string(ErrorCode code);

}  // namespace mpdgram
