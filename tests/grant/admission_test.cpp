// A gateway's core and the holders of grants, in virtual time.

#include <gmock/gmock.h>

#include "core/gateway/grant_holders.h"
#include "core/handshake/handshake_packets.h"
#include "core/robot/handshake_attempt.h"
#include "endpoint/test_fleet.h"
#include "grant/test_grants.h"

namespace mpdgram::grant {
namespace {

using namespace std::chrono_literals;
using endpoint::TestPacket;
using testing::ElementsAre;
using testing::IsEmpty;

/// The first of the fleet's robots is enrolled. The second one stands for an operator with a grant.
class GrantAdmissionTest : public testing::Test {
 protected:
  GrantAdmissionTest() {
    gateway.config.robots.resize(1);
    fleet.start_gateway(0);
    trust_issuers({grant.issuer_key});
    holder.config.credential = sign_credential(grant);
  }

  void trust_issuers(const std::vector<PublicKey>& keys) {
    const auto read_clock = [this] {
      ++clock_read_count;
      return kIssueTime + clock_step +
             std::chrono::floor<GrantTime::duration>(fleet.get_time() - start_time);
    };
    gateway.get_core().set_credential_verifier(
        fleet.get_time(), std::make_shared<Verifier>(keys, "fleet", read_clock));
    fleet.flush_node(gateway);
  }
  PeerId connect_holder() {
    fleet.start_robot(1);
    fleet.run_for(1s);
    return gateway.find_events<Connected>().at(connection_count++).peer;
  }
  GrantError renew_grant(PeerId peer, const Credential& credential) {
    const GrantError error = gateway.get_core().renew_grant(fleet.get_time(), peer, credential);
    fleet.flush_node(gateway);
    return error;
  }
  [[nodiscard]] Duration get_revocation_time() const {
    const auto reset = gateway.find_events<Reset>().at(0);
    EXPECT_EQ(reset.value.reason, ResetReason::revoked);
    return reset.time - start_time;
  }
  /// Delivers one Request of `key_pair` from a third party.
  void send_request(const crypto::KeyPair& key_pair, const Credential& credential) {
    robot::HandshakeAttempt attempt{key_pair,     holder.config.gateways[0], {}, {.epoch = 1},
                                    fleet.random, {.credential = credential}};
    attempt.start_round({{PathId{}, holder.paths[0]}});
    std::vector<std::byte> bytes(kMaxPacketSize);
    bytes.resize(attempt.poll_transmit(fleet.get_time(), bytes).value().size);
    fleet.deliver_packet(
        {endpoint::get_third_party_address(), endpoint::get_gateway_address(0), bytes});
  }

  endpoint::TestFleet fleet{{.robot_count = 2}};
  endpoint::TestGateway& gateway = fleet.gateways[0];
  endpoint::TestRobot& holder = fleet.robots[1];
  Grant grant = make_grant(derive_public_key(holder.config.private_key), 10s);
  TimePoint start_time = fleet.get_time();
  GrantTime::duration clock_step{};
  std::size_t clock_read_count = 0;
  std::size_t connection_count = 0;
};

TEST_F(GrantAdmissionTest, ExpiryEndsConnectionAndGatewayStatesCause) {
  const PeerId peer = connect_holder();
  EXPECT_THAT(gateway.get_core().get_peer(peer)->name, testing::MatchesRegex("alice#[0-9a-f]{16}"));
  EXPECT_EQ(*gateway.get_core().find_grant(fleet.get_time(), peer), grant);
  EXPECT_EQ(gateway.get_core().find_grant(start_time + 10s, peer), nullptr);  // Before its timer.
  std::set<GrantError> errors;
  fleet.filter = [&](const TestPacket& packet) {
    if (const auto rejection = handshake::decode_rejection(packet.parse());
        rejection && !packet.is_uplink()) {
      errors.insert(rejection->grant_error);
    }
    return true;
  };
  fleet.run_for(15s);
  EXPECT_EQ(get_revocation_time() / 1ms, 10'000);
  EXPECT_EQ(gateway.get_core().find_grant(fleet.get_time(), peer), nullptr);
  EXPECT_THAT(errors, ElementsAre(GrantError::expired));
  EXPECT_EQ(gateway.find_events<Connected>().size(), 1);
}

TEST_F(GrantAdmissionTest, RenewalKeepsConnectionAndInvalidOneKeepsPreviousGrant) {
  const PeerId peer = connect_holder();
  grant.expiry_time += 10s;
  EXPECT_EQ(renew_grant(peer, sign_credential(grant)), GrantError::none);
  grant.expiry_time += 10s;
  EXPECT_EQ(renew_grant(peer, sign_credential(grant, make_signing_key(9))),
            GrantError::unknown_issuer);
  fleet.run_for(30s);
  EXPECT_EQ(get_revocation_time() / 1s, 20);
}

TEST_F(GrantAdmissionTest, RenewalWithAnotherNameEndsConnection) {
  const PeerId peer = connect_holder();
  grant.name = "bob";
  EXPECT_EQ(renew_grant(peer, sign_credential(grant)), GrantError::none);
  EXPECT_EQ(get_revocation_time(), 1s);
}

TEST_F(GrantAdmissionTest, ReplayedRequestDoesNotRestoreEarlierGrant) {
  std::vector<TestPacket> requests;
  fleet.filter = [&](const TestPacket& packet) {
    if (requests.empty()) {
      requests.push_back(packet);
    }
    return true;
  };
  const PeerId peer = connect_holder();
  grant.expiry_time += 1h;
  EXPECT_EQ(renew_grant(peer, sign_credential(grant)), GrantError::none);
  fleet.run_for(7s);
  fleet.deliver_packet(requests.at(0));
  fleet.run_for(7s);
  EXPECT_THAT(gateway.get_reset_reasons(), IsEmpty());
}

TEST_F(GrantAdmissionTest, RemovalOfIssuerEndsConnectionAtOnce) {
  connect_holder();
  trust_issuers({});
  fleet.run_for(1ms);
  EXPECT_EQ(get_revocation_time(), 1s);
}

TEST_F(GrantAdmissionTest, ClockThatIsSetBackExtendsNoGrant) {
  connect_holder();
  clock_step = -1h;
  fleet.run_for(15s);
  EXPECT_EQ(get_revocation_time() / 1s, 10);
}

TEST_F(GrantAdmissionTest, RenewalAfterClockIsSetBackAddsOnlyTheDifferenceOfTheExpiries) {
  const PeerId peer = connect_holder();
  clock_step = -30s;
  EXPECT_EQ(renew_grant(peer, sign_credential(grant)), GrantError::none);
  grant.expiry_time += 2s;
  EXPECT_EQ(renew_grant(peer, sign_credential(grant)), GrantError::none);
  fleet.run_for(60s);
  EXPECT_EQ(get_revocation_time() / 1s, 12);
}

TEST_F(GrantAdmissionTest, AlternatingExpiriesAfterClockIsSetBackKeepTheDeadline) {
  const PeerId peer = connect_holder();
  clock_step = -30s;
  for (const auto change : {-15s, 15s, -15s}) {
    grant.expiry_time += change;
    grant.start_time = kIssueTime + clock_step;
    EXPECT_EQ(renew_grant(peer, sign_credential(grant)), GrantError::none);
  }
  fleet.run_for(60s);
  EXPECT_EQ(get_revocation_time() / 1s, 10);
}

TEST_F(GrantAdmissionTest, ClockThatIsSetAheadEndsGrantWithinASecond) {
  connect_holder();
  clock_step = 1h;
  fleet.run_for(1s);
  EXPECT_LE(get_revocation_time(), 2s);
}

TEST_F(GrantAdmissionTest, EnrolledKeyStaysWhatItsFileSays) {
  grant.holder_key = gateway.config.robots[0].public_key;
  fleet.robots[0].config.credential = sign_credential(grant);
  fleet.start_robot(0);
  fleet.run_for(15s);
  EXPECT_EQ(gateway.find_events<Connected>().at(0).peer, PeerId{0});
  EXPECT_EQ(gateway.get_core().find_grant(fleet.get_time(), PeerId{0}), nullptr);
  EXPECT_THAT(gateway.get_reset_reasons(), IsEmpty());
}

TEST_F(GrantAdmissionTest, EnrollingAKeyEndsItsGrantAtOnce) {
  const PeerId peer = connect_holder();
  std::vector<Peer> peers = gateway.config.robots;
  peers.push_back({"bob", grant.holder_key, PeerRole::observer});
  ASSERT_TRUE(gateway.get_core().set_robots(fleet.get_time(), peers));
  fleet.flush_node(gateway);
  fleet.run_for(5s);
  EXPECT_EQ(get_revocation_time(), 1s);
  EXPECT_EQ(renew_grant(peer, sign_credential(grant)), GrantError::expired);
  EXPECT_EQ(gateway.get_core().get_peer(gateway.find_events<Connected>().at(1).peer)->name, "bob");
}

TEST_F(GrantAdmissionTest, EnrollingAKeyEndsAndRefusesItsDelegation) {
  const PublicKey operator_key = grant.holder_key;
  grant = make_grant(crypto::derive_verifying_key(get_page_key()), 1h);
  const std::string token = sign_token(grant, get_issuer()).value();
  holder.config.credential = make_credential(token, sign_delegation(token, operator_key)).value();
  connect_holder();
  std::vector<Peer> peers = gateway.config.robots;
  peers.push_back({"bob", grant.holder_key, PeerRole::observer});
  ASSERT_TRUE(gateway.get_core().set_robots(fleet.get_time(), peers));
  fleet.flush_node(gateway);
  fleet.run_for(5s);
  EXPECT_EQ(get_revocation_time(), 1s);
  EXPECT_EQ(gateway.find_events<Connected>().size(), 1);
}

TEST_F(GrantAdmissionTest, GrantWithNameOfRobotDoesNotReplaceIt) {
  grant.name = "robot-0";
  holder.config.credential = sign_credential(grant);
  EXPECT_NE(connect_holder(), PeerId{0});
  EXPECT_EQ(gateway.get_core().find_robot("robot-0"), PeerId{0});
}

TEST_F(GrantAdmissionTest, HolderWithoutConnectionIsRemoved) {
  const PeerId peer = connect_holder();
  holder.core.reset();
  fleet.run_for(80s);
  EXPECT_NE(gateway.get_core().get_peer(peer), nullptr);
  fleet.run_for(20s);
  EXPECT_EQ(gateway.get_core().get_peer(peer), nullptr);
}

TEST_F(GrantAdmissionTest, LongestCredentialFitsMinimumPacketAndIsEncrypted) {
  const PublicKey operator_key = grant.holder_key;
  grant.holder_key = crypto::derive_verifying_key(get_page_key());
  std::string token;
  for (grant.audiences.emplace_back(); sign_token(grant, get_issuer()); grant.audiences[1] += 'x') {
    token = sign_token(grant, get_issuer()).value();
  }
  ASSERT_GE(token.size(), kMaxTokenSize - 1);
  holder.config.credential = make_credential(token, sign_delegation(token, operator_key)).value();
  fleet.filter = [](const TestPacket& packet) {
    const std::string text{reinterpret_cast<const char*>(packet.bytes.data()), packet.bytes.size()};
    EXPECT_EQ(text.find("alice"), std::string::npos);
    if (packet.has_type(wire::PacketType::request)) {
      EXPECT_LE(packet.bytes.size() + handshake::kCookieSize + 4, 1232);
    }
    return true;
  };
  EXPECT_NE(gateway.get_core().find_grant(start_time, connect_holder()), nullptr);
}

TEST_F(GrantAdmissionTest, OneGrantHasBoundedNumberOfDelegates) {
  constexpr std::size_t kCount = gateway::GrantHolders::kMaxDelegateCount;
  grant = make_grant(crypto::derive_verifying_key(get_page_key()));
  const std::string token = sign_token(grant, get_issuer()).value();
  const auto present_new_key = [&] {
    const crypto::KeyPair key_pair{crypto::draw_private_key(fleet.random)};
    send_request(key_pair,
                 make_credential(token, sign_delegation(token, key_pair.get_public_key())).value());
    fleet.run_for(10ms);
  };
  for (std::size_t index = 0; index < kCount + 3; ++index) {
    present_new_key();
  }
  EXPECT_EQ(fleet.count_drops(gateway, DropReason::gateway_full), 3);
  fleet.run_for(8s);
  present_new_key();
  EXPECT_EQ(fleet.count_drops(gateway, DropReason::gateway_full), 3);
}

TEST_F(GrantAdmissionTest, FloodOfCredentialsGetsBoundedWorkAndDelaysNoRobot) {
  const auto measure_connection_time = [this] {
    const TimePoint time = fleet.get_time();
    fleet.start_robot(0);
    fleet.run_for(1s);
    return fleet.robots[0].find_events<Connected>().at(connection_count++).time - time;
  };
  const Duration idle_time = measure_connection_time();
  fleet.robots[0].core.reset();
  fleet.robots[0].config.first_epoch = 100;
  fleet.run_for(6s);
  const crypto::KeyPair key_pair{crypto::draw_private_key(fleet.random)};
  for (int index = 0; index < 900; ++index) {
    send_request(key_pair, holder.config.credential);
  }
  EXPECT_EQ(measure_connection_time(), idle_time);
  EXPECT_LE(clock_read_count, 500);  // Each verification reads it once.
  EXPECT_EQ(gateway.get_core().get_peer(PeerId{1U << 31U}), nullptr);
}

}  // namespace
}  // namespace mpdgram::grant
