#include "runtime/ipc/transmission_table.h"

#include <sys/stat.h>

namespace mpdgram::ipc {

Result<TransmissionTable> TransmissionTable::map_memory(const io::FileDescriptor& memory) {
  struct stat status {};
  if (fstat(memory.get(), &status) != 0 ||
      std::cmp_less(status.st_size, kClaimMemorySize + kTransmissionMemorySize)) {
    return TransmissionTable{};
  }
  return map_shared_memory(memory, kClaimMemorySize, kTransmissionMemorySize)
      .map([](Mapping slots) {
        TransmissionTable table;
        table.slots_ = std::move(slots);
        return table;
      });
}

void TransmissionTable::add_entry(SendId send_id, const DatagramPosition& position) {
  const std::span<Slot> slots = get_slots();
  if (slots.empty()) {
    return;
  }
  const std::size_t newest_index = (next_index_ + slots.size() - 1) % slots.size();
  if (position.sequence == kNoSequence &&
      slots[newest_index].send_id_end == std::uint64_t{send_id} + 1) {
    slots[newest_index].send_id_end.store(0, std::memory_order_release);
    next_index_ = newest_index;
    return;
  }
  Slot& slot = slots[std::exchange(next_index_, (next_index_ + 1) % slots.size())];
  slot.send_id_end.store(0, std::memory_order_release);
  slot.epoch.store(std::uint64_t{position.epoch}, std::memory_order_release);
  slot.sequence.store(std::uint64_t{position.sequence}, std::memory_order_release);
  slot.send_id_end.store(std::uint64_t{send_id} + 1, std::memory_order_release);
}

std::map<SendId, DatagramPosition> TransmissionTable::read_entries() const {
  std::map<SendId, DatagramPosition> entries;
  for (const Slot& slot : get_slots()) {
    const std::uint64_t send_id_end = slot.send_id_end;
    const DatagramPosition position{slot.epoch.load(), slot.sequence.load()};
    if (send_id_end != 0 && send_id_end == slot.send_id_end) {
      // kNoSequence is the greatest number.
      DatagramPosition& entry = entries.try_emplace(send_id_end - 1, position).first->second;
      entry.sequence = std::max(entry.sequence, position.sequence);
    }
  }
  return entries;
}

}  // namespace mpdgram::ipc
