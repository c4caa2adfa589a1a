#include "core/receive/reassembler.h"

#include <deque>
#include <random>

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace mpdgram::receive {
namespace {

using namespace std::chrono_literals;

constexpr TimePoint kDeadline{1s};
constexpr std::array<std::byte, 1000> kBytes{};

std::optional<DropReason> add_fragment(Reassembler& reassembler, const wire::Fragment& fragment,
                                       std::size_t size = kBytes.size(),
                                       std::optional<SequenceNumber> sequence = std::nullopt) {
  return reassembler.add_fragment(fragment, std::span{kBytes}.first(size), sequence, kDeadline)
      .drop_reason;
}

/// Starts a message of the largest size, and returns true if there was space.
bool start_message(Reassembler& reassembler, std::uint32_t number) {
  return !add_fragment(reassembler, {0, kMaxMessageSize, 0, number}, wire::kMinFragmentSize);
}

class ReassemblerTest : public testing::Test {
 protected:
  PayloadPool pool;
  std::size_t endpoint_size = 0;
  Reassembler reassembler{pool, endpoint_size};
};

TEST_F(ReassemblerTest, InconsistentFragmentEndsItsMessage) {
  for (std::uint32_t number = 0;
       wire::Fragment fragment :
       {wire::Fragment{1000, 3000}, {1, 3000}, {1999, 3000}, {2001, 3000}, {0, 3001}}) {
    fragment.message_number = ++number;
    ASSERT_EQ(add_fragment(reassembler, {1000, 3000, 0, number}), std::nullopt);
    EXPECT_EQ(add_fragment(reassembler, fragment), DropReason::malformed) << fragment.offset;
    EXPECT_EQ(add_fragment(reassembler, {0, 3000, 0, number}), DropReason::malformed);
  }
}

TEST_F(ReassemblerTest, RejectsInvalidSizes) {
  EXPECT_EQ(add_fragment(reassembler, {0, 3000, 0, 1}, wire::kMinFragmentSize - 1),
            DropReason::malformed);
  EXPECT_EQ(add_fragment(reassembler, {3000, 3000, 0, 2}, 0), DropReason::malformed);
  EXPECT_EQ(add_fragment(reassembler, {0, kMaxMessageSize + wire::kMaxRelayHeaderSize + 1, 0, 3}),
            DropReason::malformed);
}

TEST_F(ReassemblerTest, FragmentCostsOnePacketUntilItsDeadline) {
  ASSERT_TRUE(start_message(reassembler, 0));
  reassembler.discard_expired(kDeadline);
  EXPECT_EQ(endpoint_size, Reassembler::kFragmentCost);
  reassembler.discard_expired(reassembler.get_next_timeout());
  EXPECT_EQ(endpoint_size, 0U);
  EXPECT_EQ(reassembler.get_next_timeout(), kNever);
}

TEST_F(ReassemblerTest, CompleteMessageCountsUntilItsSequenceNumberIsPassed) {
  ASSERT_EQ(add_fragment(reassembler, {1000, 2000}, 1000, 7), std::nullopt);
  const auto progress = reassembler.add_fragment({0, 2000}, kBytes, std::nullopt, kDeadline);
  EXPECT_EQ(progress.sequence, 7U);
  EXPECT_NE(progress.payload, nullptr);
  reassembler.discard_expired(kNever);
  reassembler.discard_before(7);
  EXPECT_GE(endpoint_size, 2000U);
  reassembler.discard_before(8);
  EXPECT_EQ(endpoint_size, 0U);
}

TEST_F(ReassemblerTest, BoundsMemoryOfConnection) {
  constexpr std::size_t kCount = Reassembler::kCapacity / Reassembler::kFragmentCost;
  for (std::uint32_t number = 0; number < kCount; ++number) {
    ASSERT_TRUE(start_message(reassembler, number));
  }
  EXPECT_EQ(add_fragment(reassembler, {0, 3000, 0, kCount}), DropReason::buffer_full);
}

TEST_F(ReassemblerTest, GreedyConnectionsLeaveSpaceInEndpoint) {
  // Others hold all but 4 MiB, which keeps the test small.
  endpoint_size = Reassembler::kEndpointCapacity - (4U << 20U);
  std::deque<Reassembler> greedy;
  for (int index = 0; index < 7; ++index) {
    greedy.emplace_back(pool, endpoint_size);
  }
  for (std::uint32_t number = 0; number < 1000; ++number) {
    for (Reassembler& connection : greedy) {
      start_message(connection, number);
    }
  }
  EXPECT_LE(endpoint_size, Reassembler::kEndpointCapacity);
  for (std::uint32_t offset = 0; offset < 100'000; offset += kBytes.size()) {
    ASSERT_EQ(add_fragment(reassembler, {offset, 100'000}), std::nullopt);
  }
  greedy.clear();
  EXPECT_LT(endpoint_size, Reassembler::kEndpointCapacity - (3U << 20U));
}

RC_GTEST_FIXTURE_PROP(ReassemblerTest, JoinsInterleavedMessagesInAnyOrder, ()) {
  std::vector<std::vector<std::byte>> messages(3);
  std::vector<std::pair<wire::Fragment, Payload>> fragments;
  for (std::uint32_t number = 0; number < messages.size(); ++number) {
    const auto size = *rc::gen::inRange<std::uint32_t>(1, 8000);
    messages[number].resize(size);
    for (std::uint32_t offset = 0; offset < size;) {
      const auto bytes = std::span{messages[number]}.subspan(
          offset, std::min(*rc::gen::inRange<std::uint32_t>(256, 1400), size - offset));
      std::ranges::fill(bytes, static_cast<std::byte>(fragments.size()));
      fragments.emplace_back(wire::Fragment{offset, size, 0, number}, bytes);
      offset += bytes.size();
    }
  }
  std::ranges::shuffle(fragments, std::minstd_rand{*rc::gen::arbitrary<unsigned>()});
  std::vector<std::vector<std::byte>> joined(messages.size());
  for (const auto& [fragment, payload] : fragments) {
    const auto progress = reassembler.add_fragment(fragment, payload, std::nullopt, kDeadline);
    RC_ASSERT(!progress.drop_reason);
    if (progress.payload) {
      std::ranges::copy(progress.payload->get_payload(),
                        std::back_inserter(joined[fragment.message_number]));
    }
  }
  const bool is_intact = joined == messages;
  RC_ASSERT(is_intact);
}

}  // namespace
}  // namespace mpdgram::receive
