#pragma once

#include <cstdint>
#include <functional>

#include <boost/container/static_vector.hpp>

namespace mpdgram::wire {

inline constexpr std::size_t kMaxDeliveryRuns = 96;
/// The datagrams that an entry of a packed report holds, whatever their kinds.
inline constexpr std::size_t kPackedKindCount = 7;

enum class RunKind : std::uint8_t { delivered, unconfirmed, forwarded };

/// Which datagrams are durably logged as delivered or forwarded. Absent if `entries` is empty.
struct DeliveryReport {
  /// Appends `count` datagrams. Returns false if not all of them fit. Only a packed report can have
  /// RunKind::forwarded.
  bool append_run(RunKind kind, std::uint64_t count);
  /// Calls `visitor(kind, count)` for the datagrams in order. Adjacent calls differ in `kind`.
  void visit_runs(const std::function<void(RunKind, std::uint64_t)>& visitor) const;

  std::uint32_t first_sequence = 0;  ///< The low 32 bits.
  /// Unless `is_packed`: counts of delivered and of unconfirmed datagrams in turn.
  boost::container::static_vector<std::uint16_t, kMaxDeliveryRuns> entries;
  /// An entry is either a kind and a count, or the kinds of up to kPackedKindCount datagrams. That
  /// suits channels with different results, whose datagrams may alternate.
  bool is_packed = false;
  friend bool operator==(const DeliveryReport&, const DeliveryReport&) = default;
};

}  // namespace mpdgram::wire
