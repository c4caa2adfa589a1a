#include <gtest/gtest.h>

#include "transfer/transfer_pair.h"

namespace mpdgram::send {
namespace {

/// The parameters are the controller's name, the path count and the batch size.
class WholeBatchTest
    : public testing::TestWithParam<std::tuple<std::string, std::size_t, std::size_t>> {};

INSTANTIATE_TEST_SUITE_P(Overload, WholeBatchTest,
                         testing::Combine(testing::Values("delay-target"), testing::Values(1, 2),
                                          testing::Values(6, 24)));

TEST_P(WholeBatchTest, BatchIsTransmittedWholeOrNotAtAll) {
  const auto& [controller, path_count, batch_size] = GetParam();
  connection::TransferPair pair{{.policy = {.congestion = parse_congestion(controller).value()},
                                 .path_delays = std::vector<Duration>(path_count, 15ms)}};
  for (connection::Link& link : pair.robot.links) {
    link.rate_mbps = 4;
    link.loss_ratio = 0.01;
  }
  pair.advance_time(1s);
  // 10 Mbit/s.
  pair.offer_load(pair.robot, 6s,
                  {.interval = static_cast<int>(batch_size) * 1ms, .batch_size = batch_size});
  pair.expect_complete_accounting(pair.robot);

  std::map<std::uint64_t, std::size_t> refused_counts;
  for (const OutcomeReport& report : pair.robot.get_events<OutcomeReport>()) {
    for (std::uint64_t index = 0; report.outcome == Outcome::refused && index < report.count;
         ++index) {
      ++refused_counts[(report.first_send_id + index) / batch_size];
    }
  }
  for (const auto& [batch_index, refused_count] : refused_counts) {
    EXPECT_EQ(refused_count, batch_size) << "batch " << batch_index;
  }
  EXPECT_LT(pair.robot.accepted_ids.size(), pair.robot.next_send_id);
  EXPECT_GT(pair.gateway.deliveries.size(), 10 * batch_size);
}

}  // namespace
}  // namespace mpdgram::send
