// A page's way from the web server to a worker, with neither of them.

#include <gmock/gmock.h>

#include "console/fake_page_host.h"
#include "console/page_connection.h"

namespace mpdgram::console {
namespace {

/// Its worker reads nothing.
class PageConnectionTest : public testing::Test, public PageRegistry {
 protected:
  struct FakeSocket final : WebSocket {
    void write_message(Bytes message) override { challenge = parse_records(message).at(0); }
    void mark_authorized(std::size_t /*max_message_size*/) override {}
    void close(Bytes /*last_message*/) override {}
    Json challenge;
  };

  std::shared_ptr<const AccessRules> get_rules() override {
    return std::make_shared<AccessRules>(host.rules);
  }
  PageSlots& get_slots() override { return slots; }
  void start_page(AdmittedPage admission) override { page = std::move(admission); }

  FakePageHost host;
  PageSlots slots{"state", 1};
  std::optional<AdmittedPage> page;
};

TEST_F(PageConnectionTest, LimitsTheBytesThatWaitForTheWorker) {
  const auto socket = std::make_shared<FakeSocket>();
  const auto handler = open_page_connection(*this, socket, {});
  const auto key = parse_public_key(socket->challenge["operatorKey"].get<std::string>());
  handler->handle_message(
      frame_record(host.make_proof(FakePageHost::make_page_grant(), key.value()).dump()));
  for (int count = 0; count < 200; ++count) {
    handler->handle_message(Bytes(kMaxPageMessageSize));
  }
  const auto events = page.value().events->take_messages();
  EXPECT_EQ(events.size(), 1 + (std::size_t{8} << 20U) / kMaxPageMessageSize);
  ASSERT_TRUE(std::holds_alternative<CloseNotice>(events.back()));
  EXPECT_EQ(std::get<CloseNotice>(events.back()).code, CloseCode::limit_exceeded);
}

TEST(PageSlotsTest, ClosedPagesKeepTheirDirectoriesAndCountOnlyUpToTwiceTheLimit) {
  PageSlots slots{"state", 1};
  auto first_lock = slots.reserve_slot("alice").value()->directory_lock;
  auto second_slot = slots.reserve_slot("alice").value();
  EXPECT_EQ(second_slot->state_directory, "state/pages/1");
  EXPECT_THAT(slots.reserve_slot("bob").error().message, testing::HasSubstr("its 1 pages"));
  const auto second_lock = std::exchange(second_slot, nullptr)->directory_lock;
  EXPECT_THAT(slots.reserve_slot("bob").error().message, testing::HasSubstr("logs"));
  first_lock.reset();
  EXPECT_EQ(slots.reserve_slot("bob").value()->state_directory, "state/pages/0");
}

}  // namespace
}  // namespace mpdgram::console
