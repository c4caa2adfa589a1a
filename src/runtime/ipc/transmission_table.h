#pragma once

#include <atomic>
#include <map>
#include <span>

#include "base/transmission.h"
#include "runtime/ipc/shared_memory.h"

namespace mpdgram::ipc {

/// Shared memory in which a worker notes the positions of a client's latest datagrams before it
/// transmits them. It outlasts a crash of the daemon, which a message in its backlog would not.
class TransmissionTable {
 public:
  /// Has no memory, and stays empty.
  TransmissionTable() = default;
  /// Also succeeds for the smaller memory of a daemon of release 0.3.0.
  [[nodiscard]] static Result<TransmissionTable> map_memory(const io::FileDescriptor& memory);

  /// For the daemon. Replaces the oldest entry. kNoSequence withdraws an earlier one of `send_id`,
  /// and frees its slot if that is the newest.
  void add_entry(SendId send_id, const DatagramPosition& position);
  /// For the client.
  [[nodiscard]] std::map<SendId, DatagramPosition> read_entries() const;

 private:
  struct Slot {
    std::atomic<std::uint64_t> send_id_end;  ///< The SendId plus one, or 0 while the slot is empty.
    std::atomic<std::uint64_t> epoch;
    std::atomic<std::uint64_t> sequence;
  };

  [[nodiscard]] std::span<Slot> get_slots() const {
    return {static_cast<Slot*>(slots_.get()), slots_ ? kTransmissionMemorySize / sizeof(Slot) : 0};
  }

  Mapping slots_;
  std::size_t next_index_ = 0;
};

}  // namespace mpdgram::ipc
