#include "bindings/preload/epoll_registry.h"

#include <array>

namespace mpdgram::preload {
namespace {

/// The mask makes a concurrent update look like another key.
struct RegistrationEntry {
  std::atomic<std::uint64_t> masked_key;
  /// The inode number in the upper half, kOneShotBit and the descriptor. 0 if the entry is unused.
  std::atomic<std::uint64_t> value;
};

constexpr std::uint64_t kOneShotBit = 1U << 31U;
constexpr unsigned kIndexBitCount = 16;
constexpr std::uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;

/// A colliding entry replaces an earlier one, whose events are then not filtered.
constinit std::array<RegistrationEntry, 1U << kIndexBitCount> registration_entries{};
/// By descriptor. 0 stands for the descriptor's own number, as for an inherited instance.
constinit std::array<std::atomic<std::uint32_t>, kMaxDescriptorCount> instance_ids{};
constinit std::atomic<std::uint32_t> next_instance_id = 1U << 31U;

std::uint32_t get_instance_id(std::size_t descriptor) {
  const std::uint32_t id = descriptor < instance_ids.size() ? instance_ids[descriptor].load() : 0;
  return id != 0 ? id : descriptor;
}

void set_instance_id(std::size_t descriptor, std::uint32_t id) {
  if (descriptor < instance_ids.size()) {
    instance_ids[descriptor] = id;
  }
}

std::uint64_t make_key(int epoll_descriptor, std::uint64_t data) {
  return (data + get_instance_id(epoll_descriptor) * kHashMultiplier) * kHashMultiplier;
}

RegistrationEntry& get_entry(std::uint64_t key) {
  return registration_entries[key >> (64 - kIndexBitCount)];
}

}  // namespace

void add_epoll_instance(long descriptor) { set_instance_id(descriptor, next_instance_id++); }

void copy_epoll_instance(long descriptor, long duplicate) {
  set_instance_id(duplicate, get_instance_id(descriptor));
}

void set_epoll_registration(int epoll_descriptor, int descriptor, const epoll_event& event) {
  const std::uint64_t key = make_key(epoll_descriptor, event.data.u64);
  RegistrationEntry& entry = get_entry(key);
  if (const auto socket = find_udp_socket(descriptor)) {
    const std::uint64_t value = std::uint64_t{socket->get_inode()} << 32U |
                                ((event.events & EPOLLONESHOT) != 0 ? kOneShotBit : 0) |
                                static_cast<std::uint32_t>(descriptor);
    entry.value = value;
    entry.masked_key = key ^ value;
  } else if ((entry.masked_key ^ entry.value) == key) {
    entry.value = 0;
  }
}

std::optional<EpollRegistration> find_epoll_registration(int epoll_descriptor, std::uint64_t data) {
  const std::uint64_t key = make_key(epoll_descriptor, data);
  const RegistrationEntry& entry = get_entry(key);
  const std::uint64_t value = entry.value;
  if (value == 0 || (entry.masked_key ^ value) != key) {
    return std::nullopt;
  }
  return EpollRegistration{
      {static_cast<int>(value & (kOneShotBit - 1)), static_cast<std::uint32_t>(value >> 32U)},
      (value & kOneShotBit) != 0};
}

}  // namespace mpdgram::preload
