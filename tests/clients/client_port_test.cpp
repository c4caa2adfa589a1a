// A worker's client port and its clients, on one thread.

#include "daemon/clients/client_port.h"

#include <unistd.h>

#include <gmock/gmock.h>

#include "api/client/worker_link.h"
#include "daemon/clients/peer_summary.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

using namespace std::chrono_literals;

class ClientPortTest : public testing::Test, public PeerSender {
 public:
  SendResult send_batch(PeerId /*peer*/, Batch /*batch*/, const SendOptions& /*options*/) override {
    return SendId{};
  }
  [[nodiscard]] SendRate get_send_rate(PeerId /*peer*/) const override { return {}; }

 protected:
  void post_link(ipc::LinkDescriptors daemon_end) {
    mailbox->post_message(std::make_shared<ClientLink>(
        ClientLink{std::move(daemon_end), std::make_shared<ClientRecord>()}));
    ports.handle_readable(0);
  }

  io::Poller poller = io::Poller::open().value();
  PortSet ports{*this, poller, PortSet::Peers::many};
  std::shared_ptr<ClientMailbox> mailbox = ClientMailbox::open().value();
};

TEST_F(ClientPortTest, ForgetsDetachedClientWhoseSocketIsStillReferenced) {
  ASSERT_TRUE(
      add_client_port(ports, mailbox, ipc::PeerKind::robots, [](PeerId) { return Peer{}; }));
  auto [client_end, daemon_end] = ipc::create_link().value();
  const io::FileDescriptor reference{dup(daemon_end.socket.get())};
  post_link(std::move(daemon_end));
  client_end = {};
  ports.handle_readable(0);
  ASSERT_THAT(ports.list_clients(), testing::IsEmpty());
  EXPECT_TRUE(poller.wait_for_events(Duration::zero()).empty());
  EXPECT_NO_THROW(ports.handle_readable(0));
}

TEST_F(ClientPortTest, InitialGapStartsAtFirstSequenceNumberOfThisDaemon) {
  ASSERT_TRUE(
      add_client_port(ports, mailbox, ipc::PeerKind::leased_robot, [](PeerId) { return Peer{}; }));
  ports.handle_event({kOnlyPeer, 1, Connected{}}, "r1");
  ports.handle_event({kOnlyPeer, 1, Gap{500, 2}}, "r1");
  ports.handle_event({kOnlyPeer, 1, Gap{502, 1}}, "r1");
  auto [client_end, daemon_end] = ipc::create_link().value();
  api::ClientState state;
  api::WorkerLink link{std::move(client_end.socket),
                       ipc::ClaimTable::map_memory(client_end.claim_memory).value(),
                       {.channels = {7}},
                       ipc::PeerKind::leased_robot,
                       state};
  post_link(std::move(daemon_end));
  ports.handle_readable(0);
  link.exchange_messages();

  EXPECT_EQ(state.poll_event().value().detail, EventDetail{Connected{}});
  EXPECT_EQ(state.poll_event().value().detail, (EventDetail{Gap{500, 3}}));
}

/// A gateway's worker whose thread ticks, and one of its clients.
class TickingPortTest : public ClientPortTest {
 protected:
  void SetUp() override {
    ASSERT_TRUE(
        add_client_port(ports, mailbox, ipc::PeerKind::robots, [](PeerId) { return Peer{}; }));
    ports.handle_event({kOnlyPeer, 1, Connected{}}, "r1");
    post_link(std::move(ends.second));
    ports.handle_readable(0);
  }

  void write_datagram(Duration lifetime = 1h, Priority priority = Priority::normal) {
    ports.write_delivery({.epoch = 1,
                          .sequence = next_sequence++,
                          .deadline = now + lifetime,
                          .payload = payload,
                          .priority = priority},
                         "r1");
    ports.flush();
  }

  /// Returns how many datagrams the client has got since the previous call.
  std::size_t count_arrivals() {
    link.exchange_messages();
    std::size_t count = 0;
    while (state.receive_datagram()) {
      ++count;
    }
    return count;
  }

  /// Returns count_arrivals after a tick at `delay` from now.
  std::size_t run_tick(Duration delay) {
    std::vector<DeferredWrite*> writes;
    ports.list_deferred_writes(now += delay, writes);
    for (DeferredWrite* const write : writes) {
      write->flush(now);
    }
    return count_arrivals();
  }

  std::pair<ipc::LinkDescriptors, ipc::LinkDescriptors> ends = ipc::create_link().value();
  api::ClientState state;
  api::WorkerLink link{std::move(ends.first.socket),
                       ipc::ClaimTable::map_memory(ends.first.claim_memory).value(),
                       {.channels = {0}},
                       ipc::PeerKind::robots,
                       state};
  std::vector<std::byte> payload = std::vector<std::byte>(1000);
  SequenceNumber next_sequence = 0;
  /// Ahead of the real clock, which flush reads, and at the start of every write interval.
  TimePoint now = std::chrono::ceil<std::chrono::hours>(io::read_host_time()) + 1h;
};

TEST_F(TickingPortTest, PromptTickWritesOncePerTwoMillisecondsAndSparseTrafficAtOnce) {
  ports.set_tick_mode(endpoint::TickMode::prompt);
  for (const auto& [delay, expected_count] :
       {std::pair{500us, 1}, {500us, 0}, {500us, 0}, {500us, 3}, {5500us, 1}}) {
    write_datagram();
    EXPECT_EQ(count_arrivals(), 0);
    EXPECT_EQ(run_tick(delay), expected_count);
  }
}

TEST_F(TickingPortTest, RelaxedTickCollectsForEightMillisecondsOrOneFullBatch) {
  ports.set_tick_mode(endpoint::TickMode::relaxed);
  run_tick(0ms);
  for (const int expected_count : {0, 0, 0, 4}) {
    write_datagram();
    EXPECT_EQ(run_tick(2ms), expected_count);
  }
  for (int count = 0; count < 70; ++count) {
    write_datagram();
  }
  EXPECT_EQ(run_tick(2ms), 70);
}

TEST_F(TickingPortTest, HighPriorityAndNearDeadlineWaitForNoTick) {
  ports.set_tick_mode(endpoint::TickMode::relaxed);
  run_tick(0ms);
  write_datagram(30ms);
  EXPECT_EQ(count_arrivals(), 1);
  write_datagram(1h, Priority::high);
  EXPECT_EQ(count_arrivals(), 1);
}

/// An operator daemon that was started without a robot, and one of its clients.
class ChosenRobotsTest : public ClientPortTest, public DaemonControl {
 public:
  SendResult send_batch(PeerId peer, Batch /*batch*/, const SendOptions& /*options*/) override {
    destinations.push_back(peer);
    return SendId{};
  }
  Result<void> change_access(ipc::AccessAction action, std::string_view /*robot_name*/) override {
    actions.push_back(action);
    send_counts.push_back(destinations.size());
    return {};
  }

 protected:
  void SetUp() override {
    const auto resolve_peer = [](PeerId peer) { return Peer{peer == kFirst ? "r1" : "r2"}; };
    ASSERT_TRUE(add_client_port(ports, mailbox, ipc::PeerKind::chosen_robots, resolve_peer, this));
    post_link(std::move(ends.second));
    exchange_messages();
  }
  void exchange_messages() {
    ports.handle_readable(0);
    ports.flush();
    link.exchange_messages();
  }
  void report_lease(PeerId peer, AccessState lease) {
    ports.handle_event({peer, 0, AccessChange{lease}}, "");
    exchange_messages();
  }
  void send_to_default_peer() {
    const Payload payload;
    EXPECT_FALSE(link.send_batch(kDefaultPeer, SendId{destinations.size()}, {&payload, 1}, {}));
    exchange_messages();
  }
  std::vector<EventDetail> poll_events() {
    std::vector<EventDetail> details;
    while (auto event = state.poll_event()) {
      details.push_back(std::move(event->detail));
    }
    return details;
  }

  static constexpr PeerId kFirst{4};
  static constexpr PeerId kSecond{7};
  std::pair<ipc::LinkDescriptors, ipc::LinkDescriptors> ends = ipc::create_link().value();
  api::ClientState state;
  api::WorkerLink link{std::move(ends.first.socket),
                       ipc::ClaimTable::map_memory(ends.first.claim_memory).value(),
                       {.reply_timeout = Duration::zero()},
                       ipc::PeerKind::chosen_robots,
                       state};
  std::vector<PeerId> destinations;
  std::vector<ipc::AccessAction> actions;
  std::vector<std::size_t> send_counts;  ///< The size of `destinations` at each of `actions`.
};

TEST_F(ChosenRobotsTest, DefaultPeerChangesOnlyWhenApplicationPollsActiveLease) {
  report_lease(kFirst, AccessState::pending);
  poll_events();
  EXPECT_FALSE(link.rank_route(kDefaultPeer));
  report_lease(kFirst, AccessState::active);
  poll_events();
  send_to_default_peer();
  report_lease(kFirst, AccessState::none);
  report_lease(kSecond, AccessState::active);
  send_to_default_peer();
  poll_events();
  send_to_default_peer();
  EXPECT_THAT(destinations, testing::ElementsAre(kFirst, kFirst, kSecond));
}

TEST_F(ChosenRobotsTest, LateRequestEndsAccessButStartsNone) {
  using enum ipc::AccessAction;
  for (const ipc::AccessAction action : {acquire_lease, release_lease, observe, unobserve}) {
    EXPECT_FALSE(link.request_control(ipc::AccessRequest{action, "r1", TimePoint{}}, std::nullopt));
  }
  exchange_messages();
  EXPECT_THAT(actions, testing::ElementsAre(release_lease, unobserve));
}

TEST_F(ChosenRobotsTest, LeaseChangesFollowEarlierSendsOfOtherClientAndKeepTheirOrder) {
  using enum ipc::AccessAction;
  auto [client_end, daemon_end] = ipc::create_link().value();
  ipc::MessageStream other{std::move(client_end.socket)};
  post_link(std::move(daemon_end));
  report_lease(kFirst, AccessState::active);
  poll_events();
  // This makes the other client's socket the first readable one.
  other.append_message<ipc::ClientMessage>(ipc::Subscription{});
  other.flush_output();

  const Payload stop;
  EXPECT_FALSE(link.send_batch(kDefaultPeer, SendId{}, {&stop, 1}, {}));
  other.append_message<ipc::ClientMessage>(ipc::AccessRequest{release_lease});
  other.flush_output();
  EXPECT_FALSE(link.request_control(ipc::AccessRequest{acquire_lease, "r2", kNever}, std::nullopt));
  exchange_messages();

  EXPECT_THAT(actions, testing::ElementsAre(release_lease, acquire_lease));
  EXPECT_THAT(send_counts, testing::ElementsAre(1, 1));
}

TEST_F(ChosenRobotsTest, DetachmentEndsAccess) {
  report_lease(kFirst, AccessState::active);
  report_lease(kSecond, AccessState::none);
  poll_events();
  link.abandon_sends();
  EXPECT_THAT(
      poll_events(),
      testing::ElementsAre(EventDetail{AccessChange{.error = "the client has left its daemon"}}));
}

TEST(PeerSummaryTest, KeepsTheNewConnectionAndTheLeaseThroughAMove) {
  PeerSummary summary;
  for (const Event& event : std::vector<Event>{{{}, 1, Connected{}},
                                               {{}, 1, LeaseChange{"alice"}},
                                               {{}, 2, Connected{}},
                                               {{}, 2, ReadChannels{{10}}},
                                               {{}, 1, ReadChannels{}},
                                               {{}, 1, Reset{}}}) {
    summary.handle_event(event, {});
  }
  std::vector<Event> events;
  std::ranges::transform(summary.get_entries(), std::back_inserter(events),
                         &PeerSummary::Entry::event);
  EXPECT_EQ(events,
            (std::vector<Event>{
                {{}, 2, Connected{}}, {{}, 2, ReadChannels{{10}}}, {{}, 2, LeaseChange{"alice"}}}));
}

}  // namespace
}  // namespace mpdgram::daemon
