#pragma once

#include <atomic>
#include <cstdint>

#include "runtime/ipc/shared_memory.h"

namespace mpdgram::ipc {

/// Numbers the datagrams that one daemon worker offers to one client, consecutively from 1.
using ClaimNumber = std::uint64_t;

/// Shared memory in which a client and a daemon decide atomically whether a datagram was delivered.
///
/// An acknowledgement on the socket could not: a client that is paused or killed between its
/// receive call and the acknowledgement would leave a gap in the log for a datagram that it took.
class ClaimTable {
 public:
  /// The most claims that may be open at once.
  static constexpr std::size_t kSlotCount = 32768;

  [[nodiscard]] static Result<ClaimTable> map_memory(const io::FileDescriptor& memory) {
    return map_shared_memory(memory, 0, kClaimMemorySize).map([](Mapping slots) {
      return ClaimTable{std::move(slots)};
    });
  }

  /// For the daemon, before it writes the datagram to the socket.
  void open_claim(ClaimNumber number) { get_slot(number).store(number, std::memory_order_release); }
  /// For the client. Returns false if the daemon has revoked the claim.
  [[nodiscard]] bool take_claim(ClaimNumber number) {
    return get_slot(number).compare_exchange_strong(number, kTaken);
  }
  /// Revokes the claim unless it is taken. Later claims then need not wait for its expiry.
  void release_claim(ClaimNumber number) {
    get_slot(number).compare_exchange_strong(number, kRevoked);
  }
  [[nodiscard]] bool is_taken(ClaimNumber number) const { return get_slot(number) == kTaken; }
  [[nodiscard]] bool is_released(ClaimNumber number) const { return get_slot(number) == kRevoked; }
  /// For the daemon. Returns false if the client has taken the claim.
  [[nodiscard]] bool revoke_claim(ClaimNumber number) {
    return get_slot(number).exchange(kRevoked) != kTaken;
  }

 private:
  using Slot = std::atomic<ClaimNumber>;
  static_assert(Slot::is_always_lock_free);
  static constexpr ClaimNumber kRevoked = 0;
  static constexpr ClaimNumber kTaken = ~ClaimNumber{0};
  static_assert(kSlotCount * sizeof(Slot) == kClaimMemorySize);

  explicit ClaimTable(Mapping slots) : slots_(std::move(slots)) {}
  [[nodiscard]] Slot& get_slot(ClaimNumber number) const {
    return static_cast<Slot*>(slots_.get())[number % kSlotCount];
  }

  Mapping slots_;
};

}  // namespace mpdgram::ipc
