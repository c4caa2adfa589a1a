#pragma once

#include <cstddef>

#include "lab/emulation/packet.h"
#include "lab/emulation/traffic_period.h"

namespace mpdgram::emulation {

/// The NAT at the robot's end of one link. Its mapping is the same for all gateways, and only
/// outbound packets refresh it, which is all that RFC 4787 section 4.3 guarantees.
class Nat {
 public:
  /// `link` and `period` must outlive this object.
  Nat(const LinkConfig& link, const TrafficPeriod& period);

  /// Returns the mapping of an uplink packet, and creates one if necessary.
  [[nodiscard]] MappingId refresh_mapping(TimePoint now);
  [[nodiscard]] bool has_mapping(TimePoint now, MappingId mapping);
  [[nodiscard]] MappingId get_latest_mapping() const { return mapping_; }
  void discard_mapping() { is_mapped_ = has_previous_mapping_ = false; }
  /// Creates a mapping for a new source port of the robot. The latest one so far remains valid.
  void add_mapping(TimePoint now);

 private:
  void expire_mapping(TimePoint now);

  const LinkConfig* link_;
  const TrafficPeriod* period_;
  TimePoint refresh_time_;
  std::size_t next_rebind_index_ = 0;
  MappingId mapping_ = 0;
  bool is_mapped_ = false;
  bool has_previous_mapping_ = false;
  /// False if the link has no rebinding and no timeout. That saves a cache miss on `link_`.
  bool can_expire_;
};

}  // namespace mpdgram::emulation
