#pragma once

#include <vector>

#include <boost/container/vector.hpp>

#include "mpdgram/datagram.h"

namespace mpdgram {

/// Owns the payloads of one batch in one buffer, which `clear` keeps.
class BatchBuffer {
 public:
  BatchBuffer() = default;
  BatchBuffer(std::size_t payload_capacity, std::size_t byte_capacity) {
    payloads_.reserve(payload_capacity);
    bytes_.reserve(byte_capacity);
  }
  BatchBuffer(const BatchBuffer&) = delete;
  BatchBuffer& operator=(const BatchBuffer&) = delete;

  /// Returns a new last payload of `size` bytes with unspecified values, for the caller to fill.
  [[nodiscard]] std::span<std::byte> append_payload(std::size_t size) {
    const bool is_reallocated = bytes_.size() + size > bytes_.capacity();
    bytes_.resize(bytes_.size() + size, boost::container::default_init);
    const std::span<std::byte> bytes{bytes_.data(), bytes_.size()};
    for (std::size_t index = 0, offset = 0; is_reallocated && index < payloads_.size(); ++index) {
      payloads_[index] = bytes.subspan(offset, payloads_[index].size());
      offset += payloads_[index].size();
    }
    payloads_.emplace_back(bytes.last(size));
    return bytes.last(size);
  }
  void clear() {
    bytes_.clear();
    payloads_.clear();
  }

  [[nodiscard]] Batch get_payloads() const { return payloads_; }
  [[nodiscard]] std::size_t count_bytes() const { return bytes_.size(); }

 private:
  boost::container::vector<std::byte> bytes_;
  std::vector<Payload> payloads_;
};

}  // namespace mpdgram
