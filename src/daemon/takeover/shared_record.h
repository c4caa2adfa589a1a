#pragma once

#include <optional>
#include <string>
#include <vector>

#include "daemon/takeover/record_serializer.h"
#include "mpdgram/datagram.h"

namespace mpdgram::daemon {

/// Keeps a small value across restarts of a daemon, in POSIX shared memory.
///
/// The memory ends with the host's boot. Unlike a file in the state directory, it can be written on
/// the packet thread before the value takes effect, and no old, empty, slow or read-only disk
/// affects it.
class SharedRecord {
 public:
  /// `name` starts with a slash.
  explicit SharedRecord(std::string name) : name_(std::move(name)) {}

  /// Returns nothing if there is no `Value` that this user has stored.
  template <typename Value>
  [[nodiscard]] std::optional<Value> load_value() const {
    return deserialize_record<Value>(read_bytes());
  }
  /// A failure does not leave the previous value.
  template <typename Value>
  [[nodiscard]] Result<void> store_value(const Value& value) const {
    return write_bytes(serialize_record(value));
  }
  void remove_value() const;

 private:
  [[nodiscard]] std::vector<std::byte> read_bytes() const;
  [[nodiscard]] Result<void> write_bytes(Payload bytes) const;

  std::string name_;
};

}  // namespace mpdgram::daemon
