// The format that each value of `receipts` sends to plain and to announced sockets.

#include "daemon/channel_fixture.h"
#include "known_issues/expected_failure.h"

namespace mpdgram::daemon {
namespace {

class ReceiptModeTest : public ChannelFixture {
 protected:
  /// Starts a new application, and returns "header", "plain" or "" for each datagram that it gets.
  std::vector<std::string> restart_application(bool is_announced) {
    get_application() = {};
    get_application().is_announced = is_announced;
    run_for(3ms);
    get_ports().handle_event({.detail = Reachability{true}}, "r0");
    write_datagram("a");
    std::vector<std::string> formats = read_texts();
    for (std::string& text : formats) {
      text = receipts::decode_header(to_payload(text)) ? "header" : "plain";
    }
    return formats;
  }
};

TEST_F(ReceiptModeTest, AutomaticModeFollowsEachSocket) {
  config.has_header = true;
  open_workers();
  for (const bool is_announced : {false, true, false, true}) {
    const char* const format = is_announced ? "header" : "plain";
    EXPECT_THAT(restart_application(is_announced), ElementsAre(format, format));
  }
}

TEST_F(ReceiptModeTest, ExecModeSendsNothingToPlainSocket) {
  config.receipt_mode = ReceiptMode::exec;
  config.has_header = true;
  open_workers();
  EXPECT_THAT(restart_application(true), ElementsAre("header", "header"));
  EXPECT_THAT(restart_application(false), IsEmpty());
  EXPECT_EQ(get_drop_count(ChannelDropReason::no_destination), 1);
  EXPECT_EQ(dispositions.back(), Disposition::dropped);
  workers.clear();
  EXPECT_THAT(read_texts(), IsEmpty());
}

TEST_F(ReceiptModeTest, ExecModeSendsNothingToAnotherHost) {
  config = {.forward = kRemoteAddress, .receipt_mode = ReceiptMode::exec};
  network.applications[kRemoteAddress];
  open_workers();
  EXPECT_THAT(restart_application(true), IsEmpty());
}

TEST_F(ReceiptModeTest, ExplicitModesIgnoreAnnouncement) {
  for (const ReceiptMode mode : {ReceiptMode::always, ReceiptMode::never}) {
    workers.clear();
    config.receipt_mode = mode;
    open_workers();
    EXPECT_THAT(restart_application(mode == ReceiptMode::never),
                ElementsAre(mode == ReceiptMode::never ? "plain" : "header"));
  }
}

TEST_F(ReceiptModeTest, LaterAnnouncementIsNoticed) {
  config.receipt_mode = ReceiptMode::exec;
  open_workers();
  ASSERT_THAT(restart_application(false), IsEmpty());
  get_application().is_announced = true;
  run_for(100ms);
  write_datagram("b");
  send_receipt(get_application().read_datagram().value());
  run_for(1ms);
  EXPECT_EQ(dispositions.back(), Disposition::delivered);
}

TEST_F(ReceiptModeTest, ExecModeSendsNothingAfterAnnouncementHasEnded) {
  config.receipt_mode = ReceiptMode::exec;
  open_workers();
  ASSERT_THAT(restart_application(true), ElementsAre("header"));
  get_application().is_announced = false;
  run_for(100ms);
  write_datagram("b");
  EXPECT_THAT(read_texts(), IsEmpty());
}

TEST_F(ReceiptModeTest, AutomaticModeSendsHeadersUntilSocketIsReadWithoutAnnouncement) {
  open_workers();
  ASSERT_THAT(restart_application(true), ElementsAre("header"));
  get_application().is_announced = false;
  run_for(100ms);
  for (const char* const text : {"b", "c"}) {
    write_datagram(text);
    run_for(10ms);
  }
  const auto has_header = testing::SizeIs(sizeof(receipts::Header) + 1);
  EXPECT_THAT(read_texts(), ElementsAre(has_header, has_header));
  run_for(10ms);
  write_datagram("d");
  EXPECT_THAT(read_texts(), ElementsAre("d"));
}

TEST_F(ReceiptModeTest, UnwrappedSuccessorGetsNoHeader) {
  open_workers();
  ASSERT_THAT(restart_application(true), ElementsAre("header"));
  get_application().is_announced = false;
  run_for(1s);
  write_datagram("b");
  expect_known_issue("A plain program can get headers on a socket that a wrapped one has read",
                     read_texts() == std::vector<std::string>{"b"}, "its first datagram has one");
}

}  // namespace
}  // namespace mpdgram::daemon
