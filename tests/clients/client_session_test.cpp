// A worker's sessions and their clients, on one thread.

#include <deque>

#include <gmock/gmock.h>

#include "api/client/worker_link.h"
#include "daemon/clients/client_session.h"
#include "runtime/io/clock.h"

namespace mpdgram::daemon {
namespace {

constexpr std::size_t kPayloadSize = 10'000;

struct AttachedClient {
  AttachedClient(std::pair<ipc::LinkDescriptors, ipc::LinkDescriptors> ends,
                 SessionContext& context)
      : link(std::move(ends.first.socket),
             ipc::ClaimTable::map_memory(ends.first.claim_memory).value(), {},
             ipc::PeerKind::gateways, state),
        session({{std::move(ends.second.socket)}, std::make_shared<ClientRecord>()},
                ipc::ClaimTable::map_memory(ends.second.claim_memory).value(), context) {
    EXPECT_TRUE(session.set_subscription({.channels = {0}}));
    session.add_peer(kOnlyPeer, {});
    session.write_event({.detail = Connected{}});
    session.write_reply(ipc::SubscriptionReply{});
  }

  /// Counts how often each sequence number is received or is in a gap.
  void read_output() {
    link.exchange_messages();
    while (const auto datagram = state.receive_datagram()) {
      ++report_counts[datagram->sequence];
    }
    while (const auto event = state.poll_event()) {
      EXPECT_FALSE(std::exchange(is_reset, std::holds_alternative<Reset>(event->detail)));
      const auto* gap = std::get_if<Gap>(&event->detail);
      for (std::uint64_t offset = 0; gap != nullptr && offset < gap->count; ++offset) {
        ++report_counts[gap->first_sequence + offset];
      }
    }
  }

  api::ClientState state;
  api::WorkerLink link;
  ClientSession session;
  std::map<std::uint64_t, int> report_counts;
  bool is_reset = false;
};

class ClientSessionTest : public testing::Test, public PeerSender {
 public:
  SendResult send_batch(PeerId /*peer*/, Batch /*batch*/, const SendOptions& /*options*/) override {
    return SendId{};
  }
  [[nodiscard]] SendRate get_send_rate(PeerId /*peer*/) const override { return {}; }

 protected:
  AttachedClient& attach_client() {
    return clients.emplace_back(ipc::create_link().value(), context);
  }

  /// Every tenth sequence number is lost in the network.
  void write_datagram(Priority priority = Priority::normal) {
    SequenceNumber& position = context.positions[{kOnlyPeer, 0}];
    for (AttachedClient& client : clients) {
      if (position % 10 == 9) {
        client.session.write_event({.detail = Gap{position, 1}});
      } else if (!client.session.is_suspended()) {
        client.session.write_delivery(
            {.sequence = position, .deadline = now + 1h, .payload = payload, .priority = priority});
      }
      client.session.flush(now);
    }
    position += 1;
  }

  void read_backlog(AttachedClient& client) {
    for (int round = 0; round < 100; ++round) {
      client.session.flush(now += 100ms);
      client.read_output();
    }
  }

  io::Poller poller = io::Poller::open().value();
  PortSet ports{*this, poller, PortSet::Peers::single};
  SessionContext context{ports};
  std::deque<AttachedClient> clients;
  std::vector<std::byte> payload = std::vector<std::byte>(kPayloadSize);
  TimePoint now = io::read_host_time();
};

TEST_F(ClientSessionTest, StalledClientsShareOneBudgetAndReleaseIt) {
  for (int count = 0; count < 40; ++count) {
    attach_client();
  }
  std::size_t total_size = 0;
  for (int count = 0; count < 1000; ++count) {
    write_datagram();
    total_size = 0;
    for (AttachedClient& client : clients) {
      total_size += client.session.get_stream().get_backlog_size();
    }
    ASSERT_LT(total_size, 33 << 20);
  }
  EXPECT_LT(total_size, 1 << 20);
  EXPECT_TRUE(std::ranges::all_of(clients, &ClientSession::is_suspended, &AttachedClient::session));
}

TEST_F(ClientSessionTest, ReportsEverySequenceNumberOnceAcrossSuspensions) {
  AttachedClient& client = attach_client();
  for (const bool ends_in_reset : {false, true}) {
    for (int count = 0; count < 2000; ++count) {
      write_datagram();
    }
    ASSERT_TRUE(client.session.is_suspended());
    if (ends_in_reset) {
      client.session.write_event({.detail = Reset{}});
      context.positions.clear();
    }
    read_backlog(client);
    EXPECT_FALSE(client.session.is_suspended());
  }
  EXPECT_TRUE(client.is_reset);
  EXPECT_EQ(client.report_counts.size(), 4000);
  EXPECT_THAT(client.report_counts, testing::Each(testing::Pair(testing::Lt(4000), 1)));
}

TEST_F(ClientSessionTest, AbandonedCommandDoesNotFollowResetOfItsEpoch) {
  auto [client_end, daemon_end] = ipc::create_link().value();
  auto transmissions = ipc::TransmissionTable::map_memory(daemon_end.claim_memory).value();
  api::ClientState state;
  api::WorkerLink link{std::move(client_end.socket),
                       ipc::ClaimTable::map_memory(client_end.claim_memory).value(),
                       {.reply_timeout = {}},
                       ipc::PeerKind::leased_robot,
                       state,
                       ipc::TransmissionTable::map_memory(client_end.claim_memory).value()};
  ClientSession session{{{std::move(daemon_end.socket)}, std::make_shared<ClientRecord>()},
                        ipc::ClaimTable::map_memory(daemon_end.claim_memory).value(),
                        context};
  ASSERT_TRUE(session.set_subscription({.channels = {0}}));
  session.add_peer(kOnlyPeer, {});
  const auto pass_event = [&](Epoch epoch, const EventDetail& detail) {
    session.write_event({.epoch = epoch, .detail = detail});
    session.flush(now += 100ms);
    link.exchange_messages();
    EXPECT_TRUE(state.poll_event());
  };
  pass_event(1, Connected{});
  ASSERT_FALSE(link.send_batch(kDefaultPeer, 0, std::array{Payload{}}, {}));
  transmissions.add_entry(0, {1, 77});
  pass_event(1, Reset{});
  pass_event(2, Connected{});
  link.abandon_sends();
  const Event event = state.poll_event().value();
  EXPECT_EQ(event.epoch, 2);
  EXPECT_EQ(std::get<OutcomeReport>(event.detail).first_sequence, 77);
}

TEST_F(ClientSessionTest, CoalescesWritesExceptForHighPriority) {
  context.write_interval = 2ms;
  AttachedClient& client = attach_client();
  const auto count_received_after = [&](Priority priority) {
    write_datagram(priority);
    client.read_output();
    return client.report_counts.size();
  };
  EXPECT_EQ(count_received_after(Priority::normal), 1);
  EXPECT_EQ(count_received_after(Priority::normal), 1);
  EXPECT_EQ(count_received_after(Priority::high), 3);
  EXPECT_EQ(count_received_after(Priority::low), 3);
  now += 2ms;
  EXPECT_EQ(count_received_after(Priority::low), 5);
}

TEST_F(ClientSessionTest, DatagramDiscardedAtResetDoesNotHoldItsClaim) {
  AttachedClient& client = attach_client();
  write_datagram();
  client.session.write_event({.detail = Reset{}});
  client.session.flush(now);
  client.link.exchange_messages();
  while (client.state.poll_event()) {
  }
  client.session.flush(now);
  EXPECT_FALSE(client.session.is_waiting());
}

struct ReleaseRecorder : api::ForwardingReceiver {
  std::optional<TakenDatagram> take_datagram() override { return std::nullopt; }
  void settle_datagram(const DeliveryId& /*id*/, Disposition /*disposition*/) override {}
  void release_datagram(const DeliveryId& id, endpoint::ReadResult /*result*/) override {
    released_sequences.push_back(id.sequence);
  }
  std::vector<SequenceNumber> released_sequences;
};

TEST_F(ClientSessionTest, OnlyStalledClientLosesItsCopyOfRelayedDatagram) {
  ReleaseRecorder receiver;
  AttachedClient& client = attach_client();
  std::vector<api::Receipt> relay_copies;
  for (const SequenceNumber sequence : {0, 1, 2}) {
    const api::Receipt receipt{receiver, {.sequence = sequence}};
    client.session.write_delivery(
        {.sequence = sequence, .deadline = now + (sequence == 0 ? 1h : 3h), .receipt = receipt});
    if (sequence == 1) {
      relay_copies.push_back(receipt.make_relay_copy());
    }
  }
  client.session.flush(now);
  client.session.withdraw_confirmed_copies({kOnlyPeer});
  EXPECT_THAT(receiver.released_sequences, testing::IsEmpty());
  client.session.flush(now + 2h);
  client.session.withdraw_confirmed_copies({kOnlyPeer});
  EXPECT_THAT(receiver.released_sequences, testing::ElementsAre(0, 1));
  clients.clear();
}

TEST_F(ClientSessionTest, WithdrawnCopyOfConfirmedDatagramIsReleasedAndBecomesGap) {
  ReleaseRecorder receiver;
  AttachedClient& client = attach_client();
  for (const SequenceNumber sequence : {0, 1}) {
    const api::Receipt receipt{receiver, {.sequence = sequence}};
    client.session.write_delivery({.sequence = sequence, .deadline = now + 1h, .receipt = receipt});
    if (sequence == 0) {
      receipt.confirm();
    }
  }
  client.session.flush(now);
  client.session.withdraw_confirmed_copies({PeerId{7}});
  EXPECT_THAT(receiver.released_sequences, testing::IsEmpty());
  client.session.withdraw_confirmed_copies({kOnlyPeer});
  EXPECT_THAT(receiver.released_sequences, testing::ElementsAre(0));

  client.link.exchange_messages();
  EXPECT_EQ(client.state.receive_datagram().value_or(Datagram{}).sequence, 1U);
  client.read_output();
  EXPECT_EQ(client.report_counts, (std::map<std::uint64_t, int>{{0, 1}}));
  clients.clear();
}

TEST_F(ClientSessionTest, WritableFollowsDelayedRefusalAndLossOfTheDaemon) {
  AttachedClient& client = attach_client();
  const auto get_last_event = [&] {
    client.session.flush(now);
    client.link.exchange_messages();
    EventDetail detail;
    while (const auto event = client.state.poll_event()) {
      detail = event->detail;
    }
    return detail;
  };
  const OutcomeReport refusal{0, 1, Outcome::refused, 0, RefusalReason::would_block};
  client.session.write_event({.detail = refusal});
  client.session.write_event({.detail = Writable{}});
  EXPECT_EQ(get_last_event(), EventDetail{Writable{}});

  client.session.write_event({.detail = refusal});
  EXPECT_EQ(get_last_event(), EventDetail{refusal});
  client.link.abandon_sends();
  EXPECT_EQ(get_last_event(), EventDetail{Writable{}});
  client.state.reset_connections(ResetReason::daemon_lost);
  client.state.add_event({.epoch = 1, .detail = Connected{}});
  EXPECT_EQ(get_last_event(), EventDetail{Writable{}});
}

TEST_F(ClientSessionTest, WritablePrecedesResetWhileOwnSocketIsFull) {
  AttachedClient& client = attach_client();
  client.session.flush(now);
  client.read_output();
  const std::array<Payload, 1> batch{payload};
  SendId send_id = 0;
  while (client.link.send_batch(kDefaultPeer, send_id++, batch, {}) != RefusalReason::would_block) {
    ASSERT_LT(send_id, 10'000U);
  }
  client.session.write_event({.detail = Reset{}});
  client.session.flush(now);
  client.link.exchange_messages();
  std::vector<EventDetail> details;
  while (const auto event = client.state.poll_event()) {
    details.push_back(event->detail);
  }
  EXPECT_EQ(details, (std::vector<EventDetail>{Writable{}, Reset{}}));
}

TEST_F(ClientSessionTest, SecondSubscriptionEndsSession) {
  ClientSession& session = attach_client().session;
  EXPECT_FALSE(session.set_subscription({}));
  EXPECT_TRUE(session.has_ended());
}

}  // namespace
}  // namespace mpdgram::daemon
