#include "core/wire/delivery_report.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>

namespace mpdgram::wire {
namespace {

using ReportEntries = decltype(DeliveryReport::entries);

constexpr unsigned kKindBitCount = 2;
constexpr unsigned kKindMask = 3;
// A packed entry with this bit has kinds from the lowest bits on, each plus 1. A 0 is unused.
constexpr unsigned kKindListBit = 0x8000;
// Any other packed entry has a kind above a count.
constexpr unsigned kPackedCountBitCount = 13;
constexpr std::uint64_t kMaxPackedCount = (1U << kPackedCountBitCount) - 1;
constexpr std::uint64_t kMaxPlainCount = std::numeric_limits<std::uint16_t>::max();

RunKind get_plain_kind(std::size_t index) {
  return index % 2 == 0 ? RunKind::delivered : RunKind::unconfirmed;
}

/// Adds up to `count` datagrams to the last of `entries`, and returns how many.
std::uint64_t extend_plain_entry(ReportEntries& entries, RunKind kind, std::uint64_t count) {
  if (get_plain_kind(entries.size() - 1) != kind) {
    return 0;
  }
  const std::uint64_t added_count = std::min(count, kMaxPlainCount - entries.back());
  entries.back() += added_count;
  return added_count;
}

std::uint64_t extend_packed_entry(std::uint16_t& entry, RunKind kind, std::uint64_t count) {
  const auto code = static_cast<unsigned>(kind);
  if ((entry & kKindListBit) != 0) {
    const auto used_count = (std::bit_width(entry & ~kKindListBit) + 1U) / kKindBitCount;
    if (used_count == kPackedKindCount) {
      return 0;
    }
    entry |= (code + 1) << (kKindBitCount * used_count);
    return 1;
  }
  if (unsigned{entry} >> kPackedCountBitCount != code) {
    return 0;
  }
  const std::uint64_t added_count = std::min(count, kMaxPackedCount - (entry & kMaxPackedCount));
  entry += added_count;
  return added_count;
}

/// Returns a packed entry without datagrams that suits `count` of `kind`.
std::uint16_t make_packed_entry(RunKind kind, std::uint64_t count) {
  return count < kPackedKindCount ? kKindListBit
                                  : static_cast<unsigned>(kind) << kPackedCountBitCount;
}

}  // namespace

bool DeliveryReport::append_run(RunKind kind, std::uint64_t count) {
  while (count > 0) {
    std::uint64_t added_count = 0;
    if (!entries.empty()) {
      added_count = is_packed ? extend_packed_entry(entries.back(), kind, count)
                              : extend_plain_entry(entries, kind, count);
    }
    count -= added_count;
    if (added_count == 0) {
      if (entries.size() == kMaxDeliveryRuns) {
        return false;
      }
      entries.push_back(is_packed ? make_packed_entry(kind, count) : 0);
    }
  }
  return true;
}

void DeliveryReport::visit_runs(const std::function<void(RunKind, std::uint64_t)>& visitor) const {
  RunKind run_kind = RunKind::delivered;
  std::uint64_t run_length = 0;
  const auto add_datagrams = [&](unsigned code, std::uint64_t count) {
    const RunKind kind = code <= static_cast<unsigned>(RunKind::forwarded)
                             ? static_cast<RunKind>(code)
                             : RunKind::unconfirmed;
    if (count > 0 && kind != run_kind && run_length > 0) {
      visitor(run_kind, std::exchange(run_length, 0));
    }
    run_kind = count > 0 ? kind : run_kind;
    run_length += count;
  };
  for (std::size_t index = 0; const unsigned entry : entries) {
    if (!is_packed) {
      add_datagrams(static_cast<unsigned>(get_plain_kind(index++)), entry);
    } else if ((entry & kKindListBit) == 0) {
      add_datagrams(entry >> kPackedCountBitCount, entry & kMaxPackedCount);
    } else {
      for (unsigned codes = entry & (kKindListBit / 2 - 1); (codes & kKindMask) != 0;
           codes >>= kKindBitCount) {
        add_datagrams((codes & kKindMask) - 1, 1);
      }
    }
  }
  if (run_length > 0) {
    visitor(run_kind, run_length);
  }
}

}  // namespace mpdgram::wire
