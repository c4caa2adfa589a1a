#include "runtime/io/poller.h"

#include <csignal>

#include <gmock/gmock.h>

#include "runtime/io/background_thread.h"
#include "runtime/io/event_sources.h"

namespace mpdgram::io {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

TEST(PollerTest, ReportsNotifierUntilItIsCleared) {
  Poller poller = Poller::open().value();
  Notifier notifier = Notifier::open().value();
  ASSERT_TRUE(poller.add_descriptor(notifier.get_descriptor(), 7));
  notifier.notify();
  EXPECT_THAT(poller.wait_for_events(kNoTimeout), ElementsAre(7));
  EXPECT_THAT(poller.wait_for_events(0s), ElementsAre(7));
  notifier.clear();
  EXPECT_TRUE(poller.wait_for_events(1ms).empty());
}

TEST(PollerTest, IgnoresRemovedDescriptor) {
  Poller poller = Poller::open().value();
  Notifier notifier = Notifier::open().value();
  ASSERT_TRUE(poller.add_descriptor(notifier.get_descriptor(), 7));
  notifier.notify();
  poller.remove_descriptor(notifier.get_descriptor());
  EXPECT_TRUE(poller.wait_for_events(0s).empty());
}

TEST(TimerTest, IsReadableFromPastExpiryUntilDisarmed) {
  Timer timer = Timer::open().value();
  timer.set_expiry(TimePoint{2s}, TimePoint::min());
  EXPECT_TRUE(wait_until_readable(timer.get_descriptor(), 10s));
  timer.set_expiry(TimePoint{2s}, kNever);
  EXPECT_FALSE(wait_until_readable(timer.get_descriptor(), 0s));
}

TEST(SignalReaderTest, ReceivesSignalThatEarlierBackgroundThreadLeavesPending) {
  Notifier stop = Notifier::open().value();
  const auto thread =
      start_background_thread([&stop] { wait_until_readable(stop.get_descriptor(), kNoTimeout); });
  SignalReader reader = SignalReader::open({SIGUSR1}).value();
  kill(getpid(), SIGUSR1);
  EXPECT_TRUE(wait_until_readable(reader.get_descriptor(), 10s));
  EXPECT_EQ(reader.poll_signal(), SIGUSR1);
  EXPECT_EQ(reader.poll_signal(), std::nullopt);
  stop.notify();
}

}  // namespace
}  // namespace mpdgram::io
