#include <algorithm>
#include <map>
#include <sstream>
#include <unordered_set>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "mpdgram/datagram.h"

namespace mpdgram {
namespace {

template <typename Left, typename Right>
constexpr int kPermittedOperationCount =
    int{std::is_constructible_v<Left, Right>} + int{std::is_assignable_v<Left&, Right>} +
    int{std::invocable<std::equal_to<>, Left, Right>} +
    int{std::invocable<std::not_equal_to<>, Left, Right>} +
    int{std::invocable<std::less<>, Left, Right>} +
    int{std::invocable<std::greater_equal<>, Left, Right>} +
    int{std::invocable<std::minus<>, Left, Right>} + int{std::invocable<std::plus<>, Left, Right>};

TEST(OrdinalTest, RejectsMixedNumberSpaces) {
  EXPECT_EQ((kPermittedOperationCount<Epoch, Epoch>), 8);
  EXPECT_EQ((kPermittedOperationCount<Epoch, std::uint64_t>), 8);
  EXPECT_EQ((kPermittedOperationCount<std::uint64_t, Epoch>), 8);
  EXPECT_EQ((kPermittedOperationCount<Epoch, SequenceNumber>), 0);
  EXPECT_EQ((kPermittedOperationCount<SequenceNumber, SendId>), 0);
  EXPECT_EQ((kPermittedOperationCount<SendId, Epoch>), 0);
  EXPECT_EQ((kPermittedOperationCount<SendId, decltype(SequenceNumber{} + 1)>), 0);
}

TEST(OrdinalTest, PrintsComparesHashesAndStoresAsInteger) {
  const Datagram datagram{.epoch = 3, .sequence = 7};
  const std::uint64_t stored_sequence = datagram.sequence;
  EXPECT_EQ(stored_sequence, 7U);
  EXPECT_EQ((std::ostringstream{} << datagram.sequence).str(), "7");
  EXPECT_EQ(std::to_string(datagram.sequence), "7");
  EXPECT_EQ(fmt::format("{:03}", datagram.sequence), "007");
  EXPECT_EQ(std::max(datagram.sequence, datagram.sequence + 1), 8U);
  EXPECT_LT(std::pair(datagram.epoch, datagram.sequence), std::pair(Epoch{4}, SequenceNumber{0}));
  EXPECT_TRUE(std::unordered_set<SequenceNumber>{datagram.sequence}.contains(7));
  EXPECT_EQ((std::map<std::uint64_t, int>{{3, 1}}.at(datagram.epoch)), 1);
}

}  // namespace
}  // namespace mpdgram
