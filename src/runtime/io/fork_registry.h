#pragma once

// The descriptors that a forked child must not keep, because they hold a port or a lock for as long
// as any copy is open. O_CLOEXEC covers only a child that calls exec.

namespace mpdgram::io {

/// From now on, fork returns only after the child has replaced its copy of `descriptor` with one
/// that holds nothing.
void register_for_fork(int descriptor);
/// Must replace close for a descriptor of register_for_fork.
void close_registered_descriptor(int descriptor);

}  // namespace mpdgram::io
