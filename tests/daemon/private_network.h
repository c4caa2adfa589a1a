#pragma once

namespace mpdgram::daemon {

/// True if no other process shares the network namespace of the tests.
inline bool has_private_network = false;

}  // namespace mpdgram::daemon
