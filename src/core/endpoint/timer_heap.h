#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "mpdgram/clock.h"

namespace mpdgram::endpoint {

/// A 4-ary heap of timers whose expiry times can change. Unlike Boost's mutable heaps, it keeps the
/// times in one array, so a comparison follows no pointer (journal/protocol-cost.md).
template <typename Value>
class TimerHeap {
 public:
  using Handle = std::uint32_t;

  /// Adds a timer that never expires.
  [[nodiscard]] Handle add_timer(Value value) {
    if (free_handles_.empty()) {
      free_handles_.push_back(static_cast<Handle>(values_.size()));
      values_.emplace_back();
      indices_.emplace_back();
    }
    const Handle handle = free_handles_.back();
    free_handles_.pop_back();
    values_[handle] = value;
    nodes_.emplace_back();
    store_node(nodes_.size() - 1, {kNever, handle});
    return handle;
  }

  void remove_timer(Handle handle) {
    sift_up(indices_[handle], {TimePoint::min(), handle});
    // Other timers may have that time too, so this one need not have reached the root.
    const std::size_t index = indices_[handle];
    const Node last = nodes_.back();
    nodes_.pop_back();
    if (index < nodes_.size()) {
      sift_down(index, last);
    }
    free_handles_.push_back(handle);
  }

  void set_expiry_time(Handle handle, TimePoint time) {
    const std::size_t index = indices_[handle];
    if (index > 0 && time < nodes_[get_parent(index)].time) {
      sift_up(index, {time, handle});
    } else {
      sift_down(index, {time, handle});
    }
  }

  [[nodiscard]] TimePoint get_first_time() const {
    return nodes_.empty() ? kNever : nodes_.front().time;
  }
  /// Returns the value of a timer with get_first_time. The heap must not be empty.
  [[nodiscard]] Value get_first_value() const { return values_[nodes_.front().handle]; }

 private:
  static constexpr std::size_t kArity = 4;

  struct Node {
    TimePoint time;
    Handle handle = 0;
  };

  static std::size_t get_parent(std::size_t index) { return (index - 1) / kArity; }

  void store_node(std::size_t index, Node node) {
    nodes_[index] = node;
    indices_[node.handle] = static_cast<std::uint32_t>(index);
  }

  void sift_up(std::size_t index, Node node) {
    for (; index > 0 && node.time < nodes_[get_parent(index)].time; index = get_parent(index)) {
      store_node(index, nodes_[get_parent(index)]);
    }
    store_node(index, node);
  }

  void sift_down(std::size_t index, Node node) {
    const std::size_t size = nodes_.size();
    for (std::size_t first = kArity * index + 1; first < size; first = kArity * index + 1) {
      const Node* const child = std::ranges::min_element(
          &nodes_[first], nodes_.data() + std::min(first + kArity, size), {},
          [](const Node& other) { return other.time.time_since_epoch().count(); });
      if (node.time < child->time) {
        break;
      }
      store_node(index, *child);
      index = static_cast<std::size_t>(child - nodes_.data());
    }
    store_node(index, node);
  }

  std::vector<Node> nodes_;
  std::vector<std::uint32_t> indices_;  ///< In `nodes_`, by handle.
  std::vector<Value> values_;           ///< By handle.
  std::vector<Handle> free_handles_;
};

}  // namespace mpdgram::endpoint
