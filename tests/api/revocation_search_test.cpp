#include <fstream>
#include <random>

#include <gmock/gmock.h>

#include "log/diagnostic_recorder.h"
#include "membership/test_gateways.h"
#include "runtime/driver/gateway_store.h"
#include "runtime/io/temporary_directory.h"
#include "runtime/io/text_file.h"

namespace mpdgram::driver {
namespace {

/// Offers an endpoint its fleet's lists in any order, between restarts with other settings, other
/// numbers of workers, and damaged or unreadable files. The parameter is the seed.
class RevocationSearchTest : public testing::TestWithParam<unsigned> {
 protected:
  static constexpr unsigned kGatewayCount = 6;
  static constexpr unsigned kListCount = 16;

  void SetUp() override {
    config.state_directory = directory.get_path();
    for (unsigned version = 1; version <= kListCount; ++version) {
      std::array<std::vector<unsigned>, 4> numbers{{{0}}};
      for (unsigned number = 1; number < kGatewayCount; ++number) {
        numbers.at(draw_number(numbers.size())).push_back(number);
      }
      lists.push_back(membership::sign_test_list(
          membership::make_list(version, membership::make_gateways(numbers[0]),
                                membership::make_gateways(numbers[1])),
          draw_number(2)));
    }
    open_stores();
  }

  [[nodiscard]] static bool is_operator() { return GetParam() % 2 == 0; }
  unsigned draw_number(std::size_t limit) { return static_cast<unsigned>(random() % limit); }

  void open_stores() {
    config.gateways = membership::make_gateways({0, 1 + draw_number(kGatewayCount - 1)});
    config.authorities = membership::get_test_fleet().authorities;
    if (draw_number(2) == 0) {
      config.authorities.erase(config.authorities.begin() + draw_number(2));
    }
    stores = {GatewayStore::open(config, is_operator()).value()};
    for (unsigned count = draw_number(3); count > 0; --count) {
      stores.push_back(stores.front()->make_replica());
    }
  }

  /// Offers each store a list, before any of them has learned of the others'.
  void offer_lists(unsigned list_count) {
    std::vector<const membership::SignedList*> adopted_lists;
    for (const auto& store : stores) {
      const membership::SignedList& list = lists[draw_number(list_count)];
      if (store->get_membership()->handle_list(membership::make_gateway(0), list.bytes)) {
        adopted_lists.push_back(&list);
      }
    }
    for (const membership::SignedList* list : adopted_lists) {
      for (const PublicKey& key : list->content.revoked_keys) {
        revocation_versions[key] = std::max(revocation_versions[key], list->id.version);
      }
      for (const membership::ListEntry& entry : list->content.entries) {
        std::uint64_t& version = listing_versions[entry.gateway.public_key];
        version = std::max(version, list->id.version);
      }
    }
    save_stores();
  }

  void save_stores() {
    for (int round = 0; round < 2; ++round) {
      std::ranges::for_each(stores, &GatewayStore::save_changes);
    }
  }

  /// Returns an empty path if there is no file.
  std::filesystem::path draw_file() {
    std::vector<std::filesystem::path> paths{
        std::filesystem::directory_iterator{directory.get_path()},
        std::filesystem::directory_iterator{}};
    std::ranges::sort(paths);
    return paths.empty() ? std::filesystem::path{} : paths[draw_number(paths.size())];
  }

  void damage_file(const std::filesystem::path& path) {
    std::string text = read_optional_text_file(path, 1 << 20).value();
    if (!membership::parse_saved_state(text).is_damaged) {
      text[draw_number(text.size())] = static_cast<char>(draw_number(256));
      std::ofstream{path} << text;
    }
  }

  void expect_refusal_of_unreadable_file(const std::filesystem::path& path) {
    const TemporaryDirectory other_directory;
    rename(path, other_directory.get_path() / "file");
    create_symlink(path.filename(), path);
    const auto store = GatewayStore::open(config, is_operator());
    ASSERT_FALSE(store);
    EXPECT_THAT(store.error().message, testing::HasSubstr(path.string()));
    rename(other_directory.get_path() / "file", path);
  }

  void restart_endpoint() {
    stores.clear();
    if (const std::filesystem::path path = draw_file(); !path.empty()) {
      if (draw_number(2) == 0) {
        damage_file(path);
      } else {
        expect_refusal_of_unreadable_file(path);
      }
    }
    open_stores();
  }

  [[nodiscard]] static bool is_retired(const GatewayStore& store, const GatewayAddress& gateway) {
    return store.get_membership()->get_membership_state(gateway) ==
           membership::MembershipState::retired;
  }

  void expect_revocations() {
    for (unsigned number = 0; number < kGatewayCount; ++number) {
      const GatewayAddress gateway = membership::make_gateway(number);
      const auto revocation = revocation_versions.find(gateway.public_key);
      if (revocation != revocation_versions.end() &&
          revocation->second > listing_versions[gateway.public_key]) {
        for (const auto& store : stores) {
          EXPECT_TRUE(is_retired(*store, gateway)) << gateway.address;
        }
      }
    }
  }

  log::DiagnosticRecorder diagnostics;
  TemporaryDirectory directory;
  std::mt19937 random{GetParam()};
  RobotConfig config;
  std::vector<membership::SignedList> lists;
  std::vector<std::shared_ptr<GatewayStore>> stores;
  /// The newest adopted lists that revoke each key, and that name it as a gateway.
  std::map<PublicKey, std::uint64_t> revocation_versions;
  std::map<PublicKey, std::uint64_t> listing_versions;
};

TEST_P(RevocationSearchTest, OnlyNewerListEndsRevocation) {
  for (unsigned step = 0; step < 3 * kListCount && !HasFailure(); ++step) {
    SCOPED_TRACE(step);
    if (draw_number(3) == 0) {
      restart_endpoint();
    } else {
      offer_lists(1 + step / 3);
    }
    expect_revocations();
  }
  const auto gateways = membership::make_gateways({0, 1, 2, 3, 4, 5});
  const auto list = membership::sign_test_list(
      membership::make_list(100, gateways),
      config.authorities.front() == membership::get_authority_key(0) ? 0 : 1);
  ASSERT_TRUE(stores.back()->get_membership()->handle_list(gateways.front(), list.bytes));
  save_stores();
  for (const GatewayAddress& gateway : gateways) {
    EXPECT_FALSE(is_retired(*stores.front(), gateway)) << gateway.address;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, RevocationSearchTest, testing::Range(0U, 40U));

}  // namespace
}  // namespace mpdgram::driver
