#pragma once

#include <functional>

#include <boost/icl/interval_map.hpp>
#include <boost/icl/interval_set.hpp>
#include <boost/icl/right_open_interval.hpp>

#include "reconcile/finding.h"

namespace mpdgram::reconcile {

using SequenceInterval = boost::icl::right_open_interval<SequenceNumber>;

/// The records of both ends about a window of the sequence numbers of one direction of one
/// connection. Records may be added in any order.
class DirectionJoin {
 public:
  using RangeVisitor = std::function<void(const ResolvedRange&)>;

  /// Whatever the receiver logged about `covered` is known to be among the inputs.
  DirectionJoin(SequenceInterval window, SequenceInterval covered)
      : window_(window), covered_(covered) {}

  /// Ignores the part of `record` outside the window.
  void add_record(log::WallTime time, const RangeRecord& record);
  /// Calls `visitor` in order of sequence number, once for every datagram known to be transmitted.
  void resolve_ranges(const RangeVisitor& visitor) const;

 private:
  struct Transmission {
    /// The send identifier less the sequence number, modulo 2^64.
    std::uint64_t send_id_offset = 0;
    log::WallTime log_time;
    friend bool operator==(const Transmission&, const Transmission&) = default;
  };

  using SequenceSet = boost::icl::interval_set<SequenceNumber, std::less, SequenceInterval>;
  template <typename Value>
  using SequenceMap = boost::icl::interval_map<SequenceNumber, Value, boost::icl::partial_enricher,
                                               std::less, boost::icl::inplace_identity,
                                               boost::icl::inter_section, SequenceInterval>;

  /// Splits `interval` where its send identifiers are not consecutive.
  void visit_interval(SequenceInterval interval, Resolution resolution,
                      const RangeVisitor& visitor) const;

  SequenceInterval window_;
  SequenceInterval covered_;
  SequenceMap<Transmission> transmissions_;
  SequenceSet acknowledged_;
  SequenceSet delivered_;
  SequenceSet delivered_twice_;
  SequenceSet gaps_;
};

}  // namespace mpdgram::reconcile
