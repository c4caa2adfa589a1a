#include <gmock/gmock.h>

#include "core/gateway/robot_registry.h"

namespace mpdgram::gateway {
namespace {

Peer make_directory_peer(std::string name, std::uint8_t key_byte) {
  return {std::move(name), PublicKey{{std::byte{key_byte}}}};
}

class PeerDirectoryTest : public testing::Test {
 protected:
  std::vector<Peer> first_peers{make_directory_peer("kept", 1), make_directory_peer("rekeyed", 2),
                                make_directory_peer("old", 3)};
  std::vector<Peer> second_peers{make_directory_peer("renamed", 3), make_directory_peer("kept", 1),
                                 make_directory_peer("rekeyed", 4)};
  SharedPeerDirectory first = PeerDirectory{}.replace_peers(first_peers).value();
  SharedPeerDirectory second = first->replace_peers(second_peers).value();
};

TEST_F(PeerDirectoryTest, RevokesBeforeItAuthorizesAndOmitsWhatStays) {
  EXPECT_THAT(second->list_changes(*first),
              testing::ElementsAre(PeerChange{PeerId{1}, false}, PeerChange{PeerId{2}, false},
                                   PeerChange{PeerId{3}, true}, PeerChange{PeerId{4}, true}));
  EXPECT_EQ(second->get_peer(PeerId{3}), second_peers[0]);
  EXPECT_EQ(second->get_peer(PeerId{4}), second_peers[2]);
}

TEST_F(PeerDirectoryTest, SuccessorSharesPeersAndRestoresRevokedIds) {
  const Peer* revoked_peer = &first->get_peer(PeerId{1});
  const SharedPeerDirectory third = second->replace_peers(first_peers).value();
  first.reset();
  second.reset();
  EXPECT_EQ(third->find_by_name("rekeyed"), PeerId{1});
  EXPECT_EQ(&third->get_peer(PeerId{1}), revoked_peer);
  EXPECT_EQ(third->find_by_key(second_peers[2].public_key), std::nullopt);
  EXPECT_EQ(third->get_robot_count(), 3U);
}

TEST_F(PeerDirectoryTest, RegistryRevokesAtOnceAndAuthorizesWithEachChange) {
  RobotRegistry registry{first};
  registry.set_directory(second);
  EXPECT_EQ(registry.find_by_name("kept"), PeerId{0});
  EXPECT_EQ(registry.find_by_name("rekeyed"), std::nullopt);
  EXPECT_EQ(registry.find_by_key(first_peers[2].public_key), std::nullopt);
  for (const PeerChange& change : second->list_changes(*first)) {
    registry.apply_change(change);
  }
  EXPECT_EQ(registry.find_by_name("rekeyed"), PeerId{4});
  EXPECT_EQ(registry.find_by_key(first_peers[2].public_key), PeerId{3});
}

TEST_F(PeerDirectoryTest, KeyKeepsItsEpochAcrossTwoRenames) {
  RobotRegistry registry{first};
  registry.find_or_create_record(PeerId{2}).highest_epoch = 7;
  registry.set_directory(second->replace_peers(first_peers).value());
  EXPECT_EQ(registry.get_identity(PeerId{5}), first_peers[2]);
  EXPECT_EQ(registry.find_or_create_record(PeerId{5}).highest_epoch, 7U);
}

}  // namespace
}  // namespace mpdgram::gateway
