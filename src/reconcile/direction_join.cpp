#include "reconcile/direction_join.h"

#include <algorithm>

namespace mpdgram::reconcile {

void DirectionJoin::add_record(log::WallTime time, const RangeRecord& record) {
  const SequenceNumber first = std::max(record.first_sequence, window_.lower());
  const SequenceNumber end = std::min(record.first_sequence + record.count, window_.upper());
  if (first >= end) {
    return;
  }
  const SequenceInterval interval{first, end};
  switch (record.kind) {
    case RangeKind::delivered:
      add_intersection(delivered_twice_, delivered_, interval);
      delivered_.add(interval);
      break;
    case RangeKind::gap:
      gaps_.add(interval);
      break;
    case RangeKind::sent:
      transmissions_.insert({interval, {record.first_send_id - record.first_sequence, time}});
      break;
    case RangeKind::acknowledged:
      acknowledged_.add(interval);
      break;
    case RangeKind::refused:
      break;
  }
}

void DirectionJoin::resolve_ranges(const RangeVisitor& visitor) const {
  SequenceSet sent;
  boost::icl::domain(sent, transmissions_);

  // The first rule that matches a datagram decides, because insert never overwrites.
  SequenceMap<Resolution> resolutions;
  const auto apply_rule = [&](const SequenceSet& sequences, Resolution resolution) {
    for (const SequenceInterval& interval : sequences) {
      resolutions.insert({interval, resolution});
    }
  };
  apply_rule(delivered_twice_, Resolution::delivered_twice);
  apply_rule(delivered_ & gaps_, Resolution::delivered_and_in_gap);
  apply_rule(acknowledged_ & gaps_, Resolution::acknowledged_but_in_gap);
  apply_rule(acknowledged_ & delivered_, Resolution::confirmed);
  apply_rule(acknowledged_ & covered_, Resolution::acknowledged_but_missing);
  apply_rule(acknowledged_, Resolution::unverified);
  apply_rule(delivered_, Resolution::delivered);
  apply_rule(sent & gaps_, Resolution::not_delivered);
  apply_rule(sent, Resolution::indeterminate);

  for (const auto& [interval, resolution] : resolutions) {
    visit_interval(interval, resolution, visitor);
  }
}

void DirectionJoin::visit_interval(SequenceInterval interval, Resolution resolution,
                                   const RangeVisitor& visitor) const {
  ResolvedRange range{.resolution = resolution, .first_sequence = interval.lower()};
  const auto extend_range = [&](SequenceNumber end, const Transmission* transmission) {
    const SequenceNumber first = range.first_sequence + range.count;
    if (first >= end) {
      return;
    }
    ResolvedRange next{.resolution = resolution, .first_sequence = first};
    if (transmission != nullptr) {
      next.first_send_id = first + transmission->send_id_offset;
      next.log_time = transmission->log_time;
    }
    if (range.count == 0) {
      range = next;
    } else if (!range.first_send_id || *range.first_send_id + range.count != next.first_send_id) {
      visitor(std::exchange(range, next));
    }
    range.count += end - first;
  };
  const auto [first_entry, end_entry] = transmissions_.equal_range(interval);
  for (auto entry = first_entry; entry != end_entry; ++entry) {
    extend_range(entry->first.lower(), nullptr);
    extend_range(std::min(entry->first.upper(), interval.upper()), &entry->second);
  }
  extend_range(interval.upper(), nullptr);
  visitor(range);
}

}  // namespace mpdgram::reconcile
