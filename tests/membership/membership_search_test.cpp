// A seeded random search for violations of the guarantees in docs/guide/membership.md, on the real
// robot and gateway cores. MPDGRAM_MEMBERSHIP_SEEDS=N runs N seeds in each test instead of one.

#include <cstdlib>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "known_issues/expected_failure.h"
#include "membership/changing_fleet.h"
#include "membership/test_gateways.h"

namespace mpdgram::membership {
namespace {

using namespace std::chrono_literals;

/// The thief runs keys of his own on the first hosts, and stolen keys on the following ones.
constexpr std::size_t kForeignHostCount = 2;
constexpr std::size_t kThiefHostCount = 8;
constexpr std::size_t kHostCount = 100;
constexpr Duration kConvergenceTime = 5min;

/// The life of one robot, as a series of episodes. After each, it must follow the fleet's list,
/// even if it reaches only the first member, which the thief never has.
class MembershipSearch {
 public:
  MembershipSearch(std::uint64_t seed, std::size_t initial_count)
      : random_(seed), fleet_(kHostCount, seed) {
    while (members_.size() < initial_count) {
      add_gateway();
    }
  }

  /// Returns the violated invariant and the steps that led to it, or an empty string.
  std::string find_violation() {
    distribute_list();
    configured_gateways_ = list_member_entries();
    configured_gateways_.resize(1 + draw_index(members_.size()));
    restart_robot();
    if (draw_flag()) {
      check_convergence();
    }
    for (int episode = 0; episode < 3 && violation_.empty(); ++episode) {
      if (episode > 0 && draw_index(4) == 0) {
        run_turnover_episode();
      } else {
        run_theft_episode(authority_number_ == 0 && draw_index(4) == 0);
      }
    }
    return violation_;
  }

 private:
  struct Member {
    std::size_t host = 0;
    PrivateKey key;

    [[nodiscard]] GatewayAddress get_entry() const { return ChangingFleet::make_entry(host, key); }
  };

  std::size_t draw_index(std::size_t count) { return random_.draw_integer() % count; }
  bool draw_flag() { return draw_index(2) == 0; }
  void record_step(const std::string& text) { steps_ += text + '\n'; }
  void check_invariant(bool is_true, std::string_view description) {
    if (!is_true && violation_.empty()) {
      violation_ = fmt::format("violated: {}\n{}", description, steps_);
    }
  }
  [[nodiscard]] std::vector<GatewayAddress> list_member_entries() const {
    std::vector<GatewayAddress> entries;
    std::ranges::transform(members_, std::back_inserter(entries), &Member::get_entry);
    return entries;
  }

  void run_for(Duration duration) {
    fleet_.run_for(duration);
    const wire::GatewayListId list_id = fleet_.get_membership().get_list_id();
    check_invariant(!get_test_fleet().is_newer(robot_list_id_, list_id),
                    "stability: the robot returned to an older list");
    robot_list_id_ = list_id;
    const auto list = std::ranges::find(signed_lists_, list_id, &SignedList::id);
    const std::vector<PublicKey> connected_keys = fleet_.take_connected_keys();
    if (is_authority_stolen_) {
      return;
    }
    check_invariant(list != signed_lists_.end() || list_id.version == 0,
                    "safety: the robot has a list that the administrator has not signed");
    for (const PublicKey& key : connected_keys) {
      check_invariant(!foreign_keys_.contains(key), "safety: the robot connected to a foreign key");
      check_invariant(!learned_revocations_.contains(key),
                      "safety: the robot connected to a revoked key");
    }
    for (const GatewayAddress& gateway : revoked_gateways_) {
      if (list != signed_lists_.end() &&
          std::ranges::count(list->content.revoked_keys, gateway.public_key) > 0 &&
          std::ranges::count(ever_revoked_by_mistake_, gateway.public_key) == 0) {
        learned_revocations_.insert(gateway.public_key);
      }
    }
  }
  void run_for_random_time() {
    constexpr std::array<Duration, 5> kDurations{100ms, 1s, 5s, 12s, 45s};
    const Duration duration = kDurations.at(draw_index(kDurations.size()));
    record_step(fmt::format("  {} ms pass", duration / 1ms));
    run_for(duration);
  }
  void restart_robot() {
    record_step(fmt::format("the robot starts with {} gateways", configured_gateways_.size()));
    fleet_.start_robot(configured_gateways_);
    is_robot_running_ = true;
  }

  void add_gateway() {
    const Member& member = members_.emplace_back(Member{next_host_++, fleet_.draw_key()});
    record_step(fmt::format("host {} is added", member.host));
    fleet_.start_gateway(member.host, {member.key}, list_);
  }
  void retire_key(const Member& member, bool is_revoked) {
    record_step(
        fmt::format("the key of host {} is {}", member.host, is_revoked ? "revoked" : "omitted"));
    former_members_.push_back(member);
    if (is_revoked) {
      revoked_gateways_.push_back(member.get_entry());
      all_revoked_gateways_.push_back(member.get_entry());
    }
  }
  SignedList sign_fleet_list(GatewayList list) {
    if (authority_number_ > 0) {
      list.revoked_authority = get_authority_key(0);
    }
    return signed_lists_.emplace_back(sign_test_list(list, authority_number_));
  }
  /// Gives the first member a new list, and most others, in a random order.
  void distribute_list() {
    list_ = sign_fleet_list(make_list(++version_, list_member_entries(), revoked_gateways_));
    const std::size_t offset = draw_index(members_.size());
    for (std::size_t step = 0; step < members_.size(); ++step) {
      if (const std::size_t index = (offset + step) % members_.size();
          index == 0 || draw_index(4) != 0) {
        record_step(fmt::format("host {} publishes version {}", members_[index].host, version_));
        fleet_.publish_list(members_[index].host, list_);
        if (is_robot_running_) {
          run_for_random_time();
        }
      }
    }
  }
  /// The list may repeat or skip versions, omit any gateway, and revoke all that work.
  void distribute_wrong_list() {
    version_ += std::array<std::uint64_t, 3>{0, 1, std::uint64_t{1} << 58U}.at(draw_index(3));
    GatewayList list =
        make_list(version_, {ChangingFleet::make_entry(kHostCount - 1, fleet_.draw_key())},
                  revoked_gateways_);
    for (const GatewayAddress& gateway : list_member_entries()) {
      if (draw_flag()) {
        list.revoked_keys.push_back(gateway.public_key);
        ever_revoked_by_mistake_.push_back(gateway.public_key);
      } else if (draw_flag()) {
        list.entries.push_back({gateway});
      }
    }
    record_step(fmt::format("the members publish a wrong version {}", version_));
    const SignedList signed_list = sign_fleet_list(list);
    for (const Member& member : members_) {
      fleet_.publish_list(member.host, signed_list);
    }
  }

  /// All but one of the keys that the robot knows disappear.
  void run_turnover_episode() {
    if (draw_flag()) {
      record_step("the robot is off");
      fleet_.stop_robot();
      is_robot_running_ = false;
    }
    const std::vector<Member> removed_members{members_.begin() + 1, members_.end()};
    members_.resize(1);
    for (const Member& member : removed_members) {
      retire_key(member, draw_flag());
      if (draw_flag()) {
        record_step(fmt::format("host {} stops", member.host));
        fleet_.stop_gateway(member.host);
      }
    }
    if (draw_flag()) {
      record_step("the first member replaces its key");
      const PrivateKey previous_key = std::exchange(members_[0].key, fleet_.draw_key());
      fleet_.start_gateway(members_[0].host, {members_[0].key, previous_key}, list_);
    }
    for (std::size_t count = 1 + draw_index(3); count > 0; --count) {
      add_gateway();
    }
    distribute_list();
    if (!is_robot_running_) {
      restart_robot();
    }
    check_convergence();
    fleet_.start_gateway(members_[0].host, {members_[0].key}, list_);
  }

  /// The thief has present and former keys, with their addresses, and possibly an authority.
  void run_theft_episode(bool steals_authority) {
    while (members_.size() < 2) {
      add_gateway();
    }
    std::vector<Member> victims{members_.back()};
    for (const auto& candidates :
         {std::span{members_}.subspan(1, members_.size() - 2), std::span{former_members_}}) {
      std::ranges::copy_if(candidates, std::back_inserter(victims),
                           [&](const Member& /*member*/) { return draw_index(4) != 0; });
    }
    victims.resize(std::min(victims.size(), kThiefHostCount - kForeignHostCount));
    start_thief(victims);
    is_authority_stolen_ = steals_authority;
    run_random_steps();
    for (const Member& victim : victims) {
      if (std::erase_if(members_,
                        [&](const Member& member) { return member.host == victim.host; }) > 0) {
        retire_key(victim, true);
      }
      fleet_.stop_gateway(victim.host);
    }
    if (steals_authority) {
      record_step("the second authority revokes the first");
      revoked_gateways_ = all_revoked_gateways_;
      authority_number_ = 1;
    }
    distribute_list();
    check_convergence(true);
    fleet_.interceptions.clear();
    for (std::size_t host = 0; host < kThiefHostCount; ++host) {
      fleet_.stop_gateway(host);
    }
  }

  void start_thief(const std::vector<Member>& victims) {
    thief_entries_.clear();
    for (std::size_t host = 0; host < kForeignHostCount + victims.size(); ++host) {
      const Member* victim =
          host < kForeignHostCount ? nullptr : &victims[host - kForeignHostCount];
      const PrivateKey key = victim != nullptr ? victim->key : fleet_.draw_key();
      fleet_.start_gateway(host, {key}, {});
      thief_entries_.push_back(ChangingFleet::make_entry(host, key));
      if (victim != nullptr) {
        record_step(fmt::format("the key and address of host {} are stolen", victim->host));
        fleet_.interceptions[victim->host] = host;
      } else {
        foreign_keys_.insert(derive_public_key(key));
      }
    }
  }

  void run_random_steps() {
    for (std::size_t count = 3 + draw_index(10); count > 0; --count) {
      switch (draw_index(10)) {
        case 0:
          restart_robot();
          break;
        case 1:
          add_gateway();
          distribute_list();
          break;
        case 2:
          distribute_wrong_list();
          break;
        case 3:
          partition_members(0);
          break;
        case 4:
          interrupt_coverage();
          break;
        default:
          publish_thief_list();
      }
      run_for_random_time();
    }
  }

  /// Makes some or all of the members from `first_index` unreachable.
  void partition_members(std::size_t first_index) {
    fleet_.unreachable_hosts.clear();
    const bool is_complete = draw_flag();
    for (const Member& member : std::span{members_}.subspan(first_index)) {
      if (is_complete || draw_flag()) {
        record_step(fmt::format("host {} is unreachable", member.host));
        fleet_.unreachable_hosts.insert(member.host);
      }
    }
  }

  void interrupt_coverage() {
    record_step("the robot has no coverage for 90 s");
    const std::set<std::size_t> previous_hosts = fleet_.unreachable_hosts;
    for (std::size_t host = 0; host < kHostCount; ++host) {
      fleet_.unreachable_hosts.insert(host);
    }
    run_for(90s);
    fleet_.unreachable_hosts = previous_hosts;
  }

  SignedList draw_thief_list() {
    GatewayList list = make_list(
        draw_flag() ? UINT64_MAX - draw_index(2) : version_ + draw_index(3), thief_entries_);
    for (const GatewayAddress& gateway : list_member_entries()) {
      if (!list.has_key(gateway.public_key)) {
        list.revoked_keys.push_back(gateway.public_key);
      }
    }
    if (draw_flag()) {
      list.revoked_authority = get_authority_key(draw_index(2));
    }
    // He keeps the first authority after its revocation.
    const bool has_authority = is_authority_stolen_ || authority_number_ > 0;
    SignedList forged_list = sign_test_list(list, has_authority ? 0 : 7);
    switch (draw_index(6)) {
      case 0:
        record_step("the thief replays a list");
        return signed_lists_[draw_index(signed_lists_.size())];
      case 1:
        record_step("the thief replays a list of another fleet with the same authority");
        list.fleet_name = "staging";
        list.revoked_authority.reset();
        return sign_test_list(list, authority_number_);
      case 2:
        record_step("the thief serves his list under the identifier of the fleet's");
        forged_list.id = list_.id;
        return forged_list;
      case 3:
        record_step("the thief announces a list that does not exist");
        forged_list.id = {.version = UINT64_MAX, .revoked_authority = get_authority_key(1).bytes};
        random_.fill_bytes(forged_list.id.digest);
        forged_list.bytes.resize(draw_index(20'000));
        return forged_list;
      default:
        record_step(fmt::format("the thief signs version {}", list.version));
        return forged_list;
    }
  }

  void publish_thief_list() {
    const SignedList list = draw_thief_list();
    for (std::size_t host = 0; host < kThiefHostCount; ++host) {
      fleet_.publish_list(host, list);
    }
  }

  /// Returns what still differs from the fleet's list, or an empty string.
  [[nodiscard]] std::string_view find_divergence() const {
    const Membership& membership = fleet_.get_membership();
    if (membership.get_list_id() != list_.id) {
      return "convergence: the robot has another list";
    }
    for (const GatewayAddress& gateway : membership.get_gateways()) {
      if ((foreign_keys_.contains(gateway.public_key) ||
           std::ranges::count(list_.content.revoked_keys, gateway.public_key) > 0) &&
          membership.get_membership_state(gateway) != MembershipState::retired) {
        return "convergence: the robot still trusts a foreign or revoked key";
      }
    }
    return fleet_.is_connected() ? "" : "convergence: the robot has no connection";
  }

  /// Returns the documented limit, which is longer if the robot's list lacks the first member.
  [[nodiscard]] Duration get_convergence_time() const {
    const Membership& membership = fleet_.get_membership();
    const auto known_count = static_cast<int>(membership.get_gateways().size());
    const bool is_member =
        membership.get_membership_state(members_[0].get_entry()) == MembershipState::member;
    return std::max<Duration>(kConvergenceTime, (known_count + 1) * (is_member ? 20s : 60s));
  }

  void check_convergence(bool is_thief_publishing = false) {
    record_step("the first member is reachable");
    partition_members(1);
    const auto run_step = [&] {
      if (is_thief_publishing && draw_index(4) == 0) {
        publish_thief_list();
      }
      run_for(2s);
    };
    Duration time_limit{};
    for (Duration time{}; !find_divergence().empty(); time += 2s) {
      time_limit = std::max(time_limit, get_convergence_time());
      if (time >= time_limit) {
        break;
      }
      run_step();
    }
    check_invariant(find_divergence().empty(), find_divergence());
    if (std::exchange(is_authority_stolen_, false)) {
      fleet_.take_connected_keys();
    }
    for (Duration time{}; time < 70s; time += 2s) {
      run_step();
    }
    check_invariant(find_divergence().empty(), "stability: the robot left the fleet's list again");
    fleet_.unreachable_hosts.clear();
    if (draw_flag()) {
      record_step("later lists omit the revocations so far");
      revoked_gateways_.clear();
    }
  }

  SeededRandomSource random_;
  ChangingFleet fleet_;
  std::vector<GatewayAddress> configured_gateways_;
  std::vector<Member> members_;
  std::vector<Member> former_members_;
  std::size_t next_host_ = kThiefHostCount;
  std::vector<GatewayAddress> revoked_gateways_;
  std::vector<GatewayAddress> all_revoked_gateways_;  ///< Also those that the lists now omit.
  std::vector<PublicKey> ever_revoked_by_mistake_;
  unsigned authority_number_ = 0;
  std::uint64_t version_ = 0;
  SignedList list_;
  std::vector<SignedList> signed_lists_;  ///< All of the administrator's.
  std::vector<GatewayAddress> thief_entries_;
  std::set<PublicKey> foreign_keys_;  ///< The thief's own.
  std::set<PublicKey> learned_revocations_;
  wire::GatewayListId robot_list_id_;
  bool is_robot_running_ = false;
  bool is_authority_stolen_ = false;  ///< Until the robot has the list that revokes it.
  std::string steps_;
  std::string violation_;
};

/// The history of journal/bugs/N-removed-gateway-strands-robots.md. The hosts 0 and 1 are the
/// gateways A and B. If `is_theft`, a thief of A's key runs host 2, and otherwise A moves there.
/// Returns true if the robot ends with a connection, which only host 2 can have.
bool run_disputed_move(bool is_theft) {
  ChangingFleet fleet{3, 1};
  const std::array keys{fleet.draw_key(), fleet.draw_key()};
  const std::vector entries{ChangingFleet::make_entry(0, keys[0]),
                            ChangingFleet::make_entry(1, keys[1])};
  const SignedList first_list = sign_test_list(make_list(1, entries));
  const SignedList second_list =
      sign_test_list(make_list(2, {ChangingFleet::make_entry(2, keys[0])}), is_theft ? 7 : 0);
  fleet.start_gateway(0, {keys[0]}, first_list);
  fleet.start_gateway(1, {keys[1]}, first_list);
  fleet.start_robot(entries);
  fleet.run_for(10s);

  fleet.stop_gateway(1);
  fleet.start_gateway(2, {keys[0]}, second_list);
  if (is_theft) {
    fleet.interceptions[0] = 2;
  } else {
    fleet.publish_list(0, second_list);
  }
  fleet.run_for(30s);
  fleet.interceptions.clear();
  fleet.stop_gateway(0);
  fleet.run_for(30s);
  EXPECT_EQ(fleet.is_connected(), !is_theft);

  fleet.start_gateway(1, {keys[1]}, first_list);
  fleet.run_for(2min);
  fleet.stop_gateway(1);
  fleet.run_for(kConvergenceTime);
  return fleet.is_connected();
}

TEST(DisputedMoveTest, ThiefCannotMoveGatewayToHisAddress) {
  EXPECT_FALSE(run_disputed_move(true));
}

TEST(DisputedMoveTest, RobotReturnsToMovedGatewayAfterRemovedOneStops) {
  EXPECT_TRUE(run_disputed_move(false));
}

constexpr std::uint64_t kTestCount = 40;

class MembershipSearchTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(MembershipSearchTest, ThiefNeverControlsRobotThatReachesOneHonestGateway) {
  const char* count_text = std::getenv("MPDGRAM_MEMBERSHIP_SEEDS");
  const std::uint64_t count = count_text != nullptr ? std::stoull(count_text) : 1;
  for (std::uint64_t index = 0; index < count; ++index) {
    const std::uint64_t seed = GetParam() + index * kTestCount;
    const std::size_t gateway_count = seed % 2 == 0 ? 2 : 3 + seed / 2 % 4;
    const std::string violation = MembershipSearch{seed, gateway_count}.find_violation();
    EXPECT_TRUE(violation.empty()) << "seed " << seed << " " << violation;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MembershipSearchTest, testing::Range<std::uint64_t>(0, kTestCount));

/// Returns true if a robot reaches a new gateway after `list_count` lists of 1,000 new entries.
bool can_reach_new_gateway(unsigned list_count) {
  constexpr unsigned kEntryCount = 1000;
  ChangingFleet fleet{3, 1};
  const std::array keys{fleet.draw_key(), fleet.draw_key()};
  const GatewayAddress old_entry = ChangingFleet::make_entry(0, keys[0]);
  const GatewayAddress new_entry = ChangingFleet::make_entry(1, keys[1]);
  fleet.start_gateway(0, {keys[0]}, {});
  fleet.start_robot({old_entry});
  for (unsigned version = 1; version <= list_count + 1; ++version) {
    std::vector<GatewayAddress> entries{old_entry};
    for (unsigned index = 0; version <= list_count && index < kEntryCount; ++index) {
      const unsigned number = version * kEntryCount + index;
      entries.push_back({make_gateway(number).public_key, fmt::format("host-2:{}", number)});
    }
    if (version > list_count) {
      entries.push_back(new_entry);
    }
    fleet.publish_list(0, sign_test_list(make_list(version, entries)));
    for (int step = 0; step < 120 && fleet.get_membership().get_list_version() < version; ++step) {
      fleet.run_for(1s);
    }
    EXPECT_EQ(fleet.get_membership().get_list_version(), version);
  }
  fleet.start_gateway(1, {keys[1]}, {});
  fleet.run_for(5s);
  fleet.stop_gateway(0);
  fleet.run_for(20s);
  return std::ranges::count(fleet.take_connected_keys(), new_entry.public_key) > 0;
}

TEST(OpenMembershipIssueTest, RobotUsesNewGatewayAfterNineThousandListEntries) {
  ASSERT_TRUE(can_reach_new_gateway(1));
  expect_known_issue("Old gateway entries are never forgotten", can_reach_new_gateway(9),
                     "the robot never connects to the new gateway");
}

}  // namespace
}  // namespace mpdgram::membership
