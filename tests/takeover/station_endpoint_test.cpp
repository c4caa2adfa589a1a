#include "takeover/offline_robot.h"
#include "takeover/support.h"

namespace mpdgram::takeover {
namespace {

// `reconcile` would otherwise take the refusal on one link for that of a command on another.
TEST(StationEndpointTest, LinksShareOneSeriesOfSendIds) {
  OfflineStation station{kStart};
  const std::array batch{to_payload("first"), to_payload("second")};
  std::vector<SendId> ids;
  for (const LinkId link : {LinkId{0}, LinkId{1}, LinkId{0}}) {
    ids.push_back(station.get_endpoint().send_batch(link, batch, {}).error().first_send_id);
  }
  EXPECT_THAT(ids, ElementsAre(0U, 2U, 4U));
}

}  // namespace
}  // namespace mpdgram::takeover
