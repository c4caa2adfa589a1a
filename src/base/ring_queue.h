#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>
#include <vector>

#include "base/prefetch.h"

namespace mpdgram {

/// A first-in first-out queue with random access. Unlike std::deque, it stops allocating once it
/// has reached its working size. Growth invalidates references.
template <typename Element>
class RingQueue {
 public:
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::size_t size() const { return size_; }

  Element& operator[](std::size_t index) { return elements_[(head_ + index) & (capacity_ - 1)]; }
  const Element& operator[](std::size_t index) const {
    return elements_[(head_ + index) & (capacity_ - 1)];
  }
  Element& front() { return (*this)[0]; }
  [[nodiscard]] const Element& front() const { return (*this)[0]; }
  Element& back() { return (*this)[size_ - 1]; }
  [[nodiscard]] const Element& back() const { return (*this)[size_ - 1]; }

  /// Prefetches the last element, or the storage of the next one if the queue is empty.
  void prefetch_back() const {
    if (capacity_ > 0) {
      prefetch_object(empty() ? front() : back());
    }
  }

  void push_back(Element element) {
    if (size_ == capacity_) [[unlikely]] {
      double_capacity();
    }
    (*this)[size_++] = std::move(element);
  }

  Element pop_front() {
    Element element = std::move(front());
    // A queue that is usually empty stays within one cache line.
    head_ = --size_ == 0 ? 0 : head_ + 1;
    return element;
  }

  /// Removes the element at `index`, in time proportional to `index`.
  Element extract(std::size_t index) {
    for (; index > 0; --index) {
      std::swap((*this)[index], (*this)[index - 1]);
    }
    return pop_front();
  }

 private:
  [[gnu::noinline]] void double_capacity() {
    std::vector<Element> elements(std::max<std::size_t>(4, 2 * capacity_));
    for (std::size_t index = 0; index < size_; ++index) {
      elements[index] = std::move((*this)[index]);
    }
    elements_ = std::move(elements);
    capacity_ = elements_.size();
    head_ = 0;
  }

  std::vector<Element> elements_;
  std::size_t capacity_ = 0;  ///< 0 or a power of two.
  std::size_t head_ = 0;
  std::size_t size_ = 0;
};

}  // namespace mpdgram
