#include "runtime/reconcile/pass_plan.h"

#include <algorithm>
#include <cmath>
#include <tuple>

#include <boost/container/small_vector.hpp>

namespace mpdgram::reconcile {
namespace {

/// The records of one segment about one direction.
struct Extent {
  std::size_t segment_index = 0;
  Role writer = Role::robot;
  DirectionIndex records;
};

/// A window in which no further segment begins to have records.
struct Slice {
  Window window;
  std::uint64_t interval_count = 0;
  /// Orders the slices of one gateway in time: its newest segment about `window`, or the robot's.
  std::pair<Role, std::size_t> position;
  boost::container::small_vector<std::size_t, 3> segment_indexes;
};

/// Returns the extents in order of their first sequence numbers.
std::vector<Extent> list_extents(const ConnectionIndex& connection, Role sender) {
  std::vector<Extent> extents;
  for (const Role writer : kRoles) {
    for (const Appearance& appearance : connection.appearances[writer]) {
      if (!appearance.sent_by[sender].sequences.empty()) {
        extents.push_back({appearance.segment_index, writer, appearance.sent_by[sender]});
      }
    }
  }
  std::ranges::sort(extents, {}, [](const Extent& each) { return each.records.sequences.first; });
  return extents;
}

/// Assumes that the intervals of each of `extents`, which overlap `window`, are evenly spread.
Slice make_slice(const Window& window, std::span<const Extent> extents) {
  Slice slice{window};
  for (const auto& [segment_index, writer, records] : extents) {
    const auto overlap = static_cast<double>(std::min(records.sequences.end, window.sequences.end) -
                                             window.sequences.first);
    const auto size = static_cast<double>(records.sequences.end - records.sequences.first);
    slice.interval_count += static_cast<std::uint64_t>(
        std::ceil(static_cast<double>(records.interval_count) * overlap / size));
    slice.position = std::max(slice.position, {writer, segment_index});
    slice.segment_indexes.push_back(segment_index);
  }
  return slice;
}

/// Appends `slice` to `slices`, in as many equal parts as `max_interval_count` requires.
void append_parts(Slice slice, std::uint64_t max_interval_count, std::vector<Slice>& slices) {
  const SequenceInterval whole = slice.window.sequences;
  const std::uint64_t part_count = slice.interval_count / max_interval_count + 1;
  const std::uint64_t part_size = (whole.end - whole.first) / part_count + 1;
  slice.interval_count = slice.interval_count / part_count + 1;
  for (SequenceNumber first = whole.first; first < whole.end; first += part_size) {
    slice.window.sequences = {first, std::min(first + part_size, whole.end)};
    slices.push_back(slice);
  }
}

void slice_direction(Window window, std::span<const Extent> extents,
                     std::uint64_t max_interval_count, std::vector<Slice>& slices) {
  std::vector<Extent> overlapping;
  SequenceNumber max_end = 0;
  const std::size_t first_slice_index = slices.size();
  for (std::size_t index = 0; index < extents.size(); ++index) {
    const SequenceInterval sequences = extents[index].records.sequences;
    std::erase_if(overlapping, [&](const Extent& each) {
      return each.records.sequences.end <= sequences.first;
    });
    overlapping.push_back(extents[index]);
    max_end = std::max(max_end, sequences.end);
    const bool is_last = index + 1 == extents.size();
    window.sequences = {sequences.first,
                        is_last ? max_end : extents[index + 1].records.sequences.first};
    append_parts(make_slice(window, overlapping), max_interval_count, slices);
  }
  if (!extents.empty()) {
    // Both ends may have lost their first records.
    slices[first_slice_index].window.sequences.first = 0;
  }
}

/// Joins adjacent windows, so that no range of the output is split between them.
PassPlan make_pass_plan(std::span<Slice> slices) {
  std::ranges::sort(slices, {}, [](const Slice& slice) {
    return std::tie(*slice.window.key, slice.window.sender, slice.window.sequences.first);
  });
  PassPlan plan;
  for (const auto& [window, interval_count, position, segment_indexes] : slices) {
    plan.segment_indexes.insert(segment_indexes.begin(), segment_indexes.end());
    Window* previous = plan.windows.empty() ? nullptr : &plan.windows.back();
    if (previous != nullptr && previous->key == window.key && previous->sender == window.sender &&
        previous->sequences.end == window.sequences.first) {
      previous->sequences.end = window.sequences.end;
    } else {
      plan.windows.push_back(window);
    }
  }
  return plan;
}

/// A CommandRange is logged with the outcome, which can be in another segment than the
/// transmission.
void add_command_segments(const SegmentIndex& log_index, PassPlan& plan) {
  for (const Window& window : plan.windows) {
    for (const Appearance& appearance :
         log_index.connections.at(*window.key).appearances[window.sender]) {
      if (appearance.has_command_ranges) {
        plan.segment_indexes.insert(appearance.segment_index);
      }
      if (const auto start = log_index.takeover_starts.find(appearance.segment_index);
          window.sender == Role::robot && start != log_index.takeover_starts.end()) {
        for (const SequenceNumber takeover_start : start->second) {
          const auto& indexes = log_index.takeovers.at(takeover_start).segment_indexes;
          plan.segment_indexes.insert(indexes.begin(), indexes.end());
        }
      }
    }
  }
}

}  // namespace

std::vector<PassPlan> plan_passes(const SegmentIndex& log_index, std::uint64_t max_interval_count) {
  std::vector<Slice> slices;
  for (const auto& [key, connection] : log_index.connections) {
    for (const Role sender : kRoles) {
      slice_direction({&key, sender}, list_extents(connection, sender), max_interval_count, slices);
    }
  }
  std::ranges::stable_sort(slices, {}, [](const Slice& slice) {
    return std::tie(slice.window.key->gateway_key, slice.position);
  });
  std::vector<PassPlan> plans;
  for (auto first = slices.begin(), end = first; first != slices.end(); first = end) {
    std::uint64_t interval_count = (end++)->interval_count;
    while (end != slices.end() && interval_count + end->interval_count <= max_interval_count) {
      interval_count += (end++)->interval_count;
    }
    add_command_segments(log_index, plans.emplace_back(make_pass_plan({first, end})));
  }
  return plans;
}

}  // namespace mpdgram::reconcile
