// Feeds a StreamReceiver any headers, progress and pauses. Each step of the input has four bytes.

#include <cstdlib>

#include "takeover/stream/stream_receiver.h"

namespace mpdgram::takeover {
namespace {

void require(bool condition) {
  if (!condition) {
    std::abort();
  }
}

class Harness {
 public:
  void run_step(std::uint8_t action, std::uint8_t flags, std::uint8_t index, std::uint8_t value) {
    const auto channel = static_cast<ChannelId>(flags % 4);
    if (action % 8 == 0) {
      receiver_.handle_timeout(now_ += Milliseconds{value});
      require(receiver_.get_next_timeout() > now_);
    } else if (action % 8 == 1) {
      const SubstreamProgress progress{get_substream_id(channel), index, value};
      receiver_.handle_progress(now_, {&progress, 1});
    } else {
      const StreamHeader header{.channel = channel,
                                .index = index,
                                .awaited_end = std::min<std::uint64_t>(action / 8, index),
                                .starts_batch = (flags & 4U) != 0,
                                .ends_batch = (flags & 8U) != 0,
                                .priority = static_cast<Priority>(flags / 16 % kPriorityCount)};
      receiver_.insert_datagram(now_, header,
                                {.sequence = index, .deadline = now_ + Milliseconds{value}});
    }
    require(receiver_.get_settled_count() == reported_count_);
  }

 private:
  TimePoint now_{std::chrono::hours{1}};
  std::array<SequenceNumber, 4> next_indices_{};  ///< By channel.
  std::uint64_t reported_count_ = 0;
  StreamReceiver receiver_{
      [this](const Delivery& delivery) {
        require(now_ <= delivery.deadline);
        require(std::exchange(next_indices_.at(delivery.channel), delivery.sequence + 1) <=
                delivery.sequence);
        ++reported_count_;
      },
      [this](std::uint64_t count, std::uint64_t /*miss_count*/) { reported_count_ += count; }};
};

}  // namespace
}  // namespace mpdgram::takeover

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  mpdgram::takeover::Harness harness;
  for (std::span input{data, size}; input.size() >= 4; input = input.subspan(4)) {
    harness.run_step(input[0], input[1], input[2], input[3]);
  }
  return 0;
}
