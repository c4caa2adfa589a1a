#pragma once

#include <atomic>
#include <cstdint>
#include <memory>

#include "runtime/io/file_descriptor.h"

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

  /// Returns a memfd whose size is sealed, so that a client cannot cause SIGBUS in the daemon.
  [[nodiscard]] static Result<io::FileDescriptor> create_memory();
  [[nodiscard]] static Result<ClaimTable> map_memory(const io::FileDescriptor& memory);

  /// For the daemon, before it writes the datagram to the socket.
  void open_claim(ClaimNumber number) { get_slot(number).store(number, std::memory_order_release); }
  /// For the client. Returns false if the daemon has revoked the claim.
  [[nodiscard]] bool take_claim(ClaimNumber number) {
    return get_slot(number).compare_exchange_strong(number, kTaken);
  }
  /// For the client, which will not take the claim. Later claims then need not wait for its expiry.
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
  static constexpr std::size_t kMemorySize = kSlotCount * sizeof(Slot);

  struct Unmapper {
    void operator()(Slot* slots) const;
  };

  explicit ClaimTable(Slot* slots) : slots_(slots) {}
  [[nodiscard]] Slot& get_slot(ClaimNumber number) const {
    return slots_.get()[number % kSlotCount];
  }

  std::unique_ptr<Slot, Unmapper> slots_;
};

}  // namespace mpdgram::ipc
