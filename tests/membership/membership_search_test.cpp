// A seeded random search for violations of the invariants in docs/guide/membership.md, on the real
// robot and gateway cores. MPDGRAM_MEMBERSHIP_SEEDS=N runs N seeds in each test instead of one.

#include <cstdlib>

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "known_issues/expected_failure.h"
#include "membership/changing_fleet.h"

namespace mpdgram::membership {
namespace {

using namespace std::chrono_literals;

/// The thief runs the stolen key on the first host, and keys of his own on the next two.
constexpr std::size_t kThiefHostCount = 3;
constexpr std::size_t kHostCount = 100;
constexpr Duration kConvergenceTime = 5min;

/// The life of one robot, as a series of episodes. After each, it must follow the fleet's list.
class MembershipSearch {
 public:
  explicit MembershipSearch(std::uint64_t seed) : random_(seed), fleet_(kHostCount, seed) {}

  /// Returns the violated invariant and the steps that led to it, or an empty string.
  std::string find_violation() {
    for (std::size_t count = 2 + draw_index(3); count > 0; --count) {
      add_gateway();
    }
    distribute_list();
    configured_gateways_ = list_.gateways;
    configured_gateways_.resize(1 + draw_index(members_.size()));
    if (draw_flag()) {
      restart_robot();
      check_convergence();
    }
    for (int episode = 0; episode < 3 && violation_.empty(); ++episode) {
      if (!has_list_ || members_.size() < 3 || draw_index(4) == 0) {
        run_turnover_episode();
      } else {
        run_theft_episode();
      }
    }
    return violation_;
  }

 private:
  struct Member {
    std::size_t host = 0;
    PrivateKey key;
  };

  std::size_t draw_index(std::size_t count) { return random_.draw_integer() % count; }
  bool draw_flag() { return draw_index(2) == 0; }
  void shuffle_members(std::vector<Member>& members) {
    for (std::size_t count = members.size(); count > 1; --count) {
      std::swap(members[count - 1], members[draw_index(count)]);
    }
  }
  void record_step(const std::string& text) { steps_ += text + '\n'; }
  void check_invariant(bool is_true, std::string_view description) {
    if (!is_true && violation_.empty()) {
      violation_ = fmt::format("violated: {}\n{}", description, steps_);
    }
  }

  void run_for(Duration duration) {
    fleet_.run_for(duration);
    for (const PublicKey& key : fleet_.take_connected_keys()) {
      check_invariant(was_isolated_ || !foreign_keys_.contains(key),
                      "safety: the robot connected to a foreign key");
      check_invariant(was_partitioned_ || !retired_keys_.contains(key),
                      "safety: the robot connected to a revoked key");
    }
  }
  void run_for_random_time() {
    constexpr std::array<Duration, 4> kDurations{100ms, 1s, 5s, 12s};
    const Duration duration = kDurations.at(draw_index(kDurations.size()));
    record_step(fmt::format("  {} ms pass", duration / 1ms));
    run_for(duration);
  }
  void restart_robot() {
    record_step(fmt::format("the robot starts with {} gateways", configured_gateways_.size()));
    fleet_.start_robot(configured_gateways_);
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
      revoked_keys_.push_back(derive_public_key(member.key));
    }
  }
  /// Gives the members a new list in a random order, except for `stale_host`.
  void distribute_list(std::optional<std::size_t> stale_host = std::nullopt) {
    list_ = {list_.version + 1, {}, revoked_keys_};
    for (const Member& member : members_) {
      list_.gateways.push_back(ChangingFleet::make_entry(member.host, member.key));
    }
    published_lists_.push_back(list_);
    std::vector<Member> members = members_;
    shuffle_members(members);
    for (const Member& member : members) {
      if (member.host != stale_host) {
        record_step(fmt::format("host {} publishes version {}", member.host, list_.version));
        fleet_.publish_list(member.host, list_);
        run_for_random_time();
      }
    }
  }

  /// All but one of the keys that the robot knows disappear, so no two can confirm the new list.
  void run_turnover_episode() {
    const bool is_robot_off = !has_list_ || draw_flag();
    if (is_robot_off) {
      record_step("the robot is off");
      fleet_.stop_robot();
    }
    const std::vector<Member> removed_members{members_.begin() + 1, members_.end()};
    members_.resize(1);
    for (const Member& member : removed_members) {
      retire_key(member, draw_flag());
      if (draw_index(4) != 0) {
        record_step(fmt::format("host {} stops before the list changes", member.host));
        fleet_.stop_gateway(member.host);
      }
    }
    if (draw_flag()) {
      retire_key(members_[0], false);
      const PrivateKey previous_key = std::exchange(members_[0].key, fleet_.draw_key());
      fleet_.start_gateway(members_[0].host, {members_[0].key, previous_key}, list_);
    }
    for (std::size_t count = 2 + draw_index(2); count > 0; --count) {
      add_gateway();
    }
    distribute_list();
    for (const Member& member : removed_members) {
      fleet_.stop_gateway(member.host);
    }
    if (is_robot_off) {
      restart_robot();
    }
    check_convergence();
    fleet_.start_gateway(members_[0].host, {members_[0].key}, list_);
  }

  /// A thief has one present or former key, while the first two members stay honest. A gateway with
  /// a wrong file is a special case.
  void run_theft_episode() {
    shuffle_members(members_);
    const bool is_member = former_members_.empty() || draw_flag();
    const Member victim =
        is_member ? members_.back() : former_members_[draw_index(former_members_.size())];
    record_step(fmt::format("a {} key of host {} is stolen", is_member ? "current" : "former",
                            victim.host));
    start_thief(victim);
    run_random_steps();
    if (is_member) {
      std::erase_if(members_, [&](const Member& member) { return member.host == victim.host; });
      fleet_.stop_gateway(victim.host);
      retire_key(victim, true);
    }
    distribute_list(members_.size() > 2 && is_member && draw_flag()
                        ? std::optional{members_.back().host}
                        : std::nullopt);
    fleet_.unreachable_hosts.clear();
    if (draw_flag()) {
      record_step("the thief loses the address");
      fleet_.interception.reset();
    }
    check_convergence(draw_flag());
    fleet_.interception.reset();
    for (std::size_t host = 0; host < kThiefHostCount; ++host) {
      fleet_.stop_gateway(host);
    }
    for (const Member& member : members_) {
      fleet_.publish_list(member.host, list_);
    }
  }

  void start_thief(const Member& victim) {
    thief_entries_ = {ChangingFleet::make_entry(victim.host, victim.key)};
    thief_version_ = list_.version;
    for (std::size_t host = 0; host < kThiefHostCount; ++host) {
      const PrivateKey key = host == 0 ? victim.key : fleet_.draw_key();
      fleet_.start_gateway(host, {key}, {});
      thief_entries_.push_back(ChangingFleet::make_entry(host, key));
      if (host != 0) {
        foreign_keys_.insert(derive_public_key(key));
      }
    }
    fleet_.interception = {victim.host, 0};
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
        case 3:
          partition_members();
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

  void partition_members() {
    was_partitioned_ = true;
    fleet_.unreachable_hosts.clear();
    const bool is_complete = draw_flag();
    for (const Member& member : members_) {
      if (is_complete || draw_flag()) {
        record_step(fmt::format("host {} is unreachable", member.host));
        fleet_.unreachable_hosts.insert(member.host);
      }
    }
    was_isolated_ |= fleet_.unreachable_hosts.contains(members_[0].host);
  }

  /// A gap that hides the thief too must not make the robot forget the disputes that it has heard.
  void interrupt_coverage() {
    record_step("the robot has no coverage for 90 s");
    run_for(10s);
    const std::set<std::size_t> previous_hosts = fleet_.unreachable_hosts;
    for (std::size_t host = 0; host < kHostCount; ++host) {
      fleet_.unreachable_hosts.insert(host);
    }
    run_for(90s);
    fleet_.unreachable_hosts = previous_hosts;
  }

  GatewayList draw_thief_list() {
    if (draw_index(4) == 0) {
      return draw_flag() ? list_ : published_lists_[draw_index(published_lists_.size())];
    }
    // After two large steps, the fleet's versions are newer again.
    thief_version_ += draw_flag() ? 1 + draw_index(3) : UINT64_MAX / 3 - 100;
    GatewayList list{thief_version_, {thief_entries_[draw_index(2)]}};
    list.gateways.insert(list.gateways.end(), thief_entries_.end() - std::ptrdiff_t(draw_index(3)),
                         thief_entries_.end());
    const bool revokes_all = draw_flag();
    for (const GatewayAddress& gateway : list_.gateways) {
      if (gateway.address == thief_entries_[0].address) {
        continue;
      }
      if (revokes_all || draw_index(3) == 0) {
        list.revoked_keys.push_back(gateway.public_key);
      } else if (draw_flag()) {
        list.gateways.push_back(gateway);
      }
    }
    return list;
  }

  void publish_thief_list() {
    const GatewayList list = draw_thief_list();
    std::string text =
        fmt::format("the thief publishes version {}, with {} revocations:", list.version,
                    list.revoked_keys.size());
    for (const GatewayAddress& gateway : list.gateways) {
      text += ' ' + gateway.address;
    }
    record_step(text);
    for (std::size_t host = 0; host < kThiefHostCount; ++host) {
      fleet_.publish_list(host, list);
    }
  }

  /// Returns what still differs from the fleet's list, or an empty string.
  [[nodiscard]] std::string_view find_divergence() const {
    const Membership& membership = fleet_.get_membership();
    if (membership.get_directory().get_list() != list_) {
      return "convergence: the robot has another list";
    }
    std::vector<GatewayAddress> gateways = membership.get_directory().list_gateways();
    gateways.insert(gateways.end(), configured_gateways_.begin(), configured_gateways_.end());
    for (const GatewayAddress& gateway : gateways) {
      if ((foreign_keys_.contains(gateway.public_key) ||
           retired_keys_.contains(gateway.public_key) ||
           std::ranges::count(revoked_keys_, gateway.public_key) > 0) &&
          membership.get_membership_state(gateway) != MembershipState::retired) {
        return "convergence: the robot still trusts a foreign or revoked key";
      }
    }
    return fleet_.is_connected() ? "" : "convergence: the robot has no connection";
  }

  void check_convergence(bool is_thief_publishing = false) {
    record_step("all members are reachable");
    const auto run_step = [&] {
      if (is_thief_publishing) {
        publish_thief_list();
      }
      run_for(2s);
    };
    for (Duration time{}; time < kConvergenceTime && !find_divergence().empty(); time += 2s) {
      run_step();
    }
    check_invariant(find_divergence().empty(), find_divergence());
    was_partitioned_ = was_isolated_ = false;
    retired_keys_.insert(revoked_keys_.begin(), revoked_keys_.end());
    for (Duration time{}; time < 70s; time += 2s) {
      run_step();
    }
    check_invariant(find_divergence().empty(), "stability: the robot left the fleet's list again");
    has_list_ = true;
    if (draw_flag()) {
      record_step("later lists omit the revocations so far");
      revoked_keys_.clear();
    }
  }

  SeededRandomSource random_;
  ChangingFleet fleet_;
  std::vector<GatewayAddress> configured_gateways_;
  std::vector<Member> members_;
  std::vector<Member> former_members_;
  std::size_t next_host_ = kThiefHostCount;
  std::vector<PublicKey> revoked_keys_;
  GatewayList list_;
  std::vector<GatewayList> published_lists_;
  /// The stolen key at its own address and at the thief's, and then the thief's own keys.
  std::vector<GatewayAddress> thief_entries_;
  std::uint64_t thief_version_ = 0;
  std::set<PublicKey> foreign_keys_;  ///< The thief's own.
  std::set<PublicKey> retired_keys_;  ///< Those whose revocation the robot has learned.
  bool has_list_ = false;
  bool was_partitioned_ = false;  ///< Since the robot last had the fleet's list.
  bool was_isolated_ = false;     ///< Likewise, from the first member.
  std::string steps_;
  std::string violation_;
};

/// The history of journal/bugs/N-removed-gateway-strands-robots.md. The hosts 0 and 1 are the
/// gateways A and B. If `is_theft`, a thief of A's key runs host 2, and otherwise A moves there.
/// Returns true if the robot ends with a connection, which only host 2 can have.
bool run_disputed_move(bool is_theft) {
  ChangingFleet fleet{3, 1};
  const std::array keys{fleet.draw_key(), fleet.draw_key()};
  const GatewayList first_list{
      1, {ChangingFleet::make_entry(0, keys[0]), ChangingFleet::make_entry(1, keys[1])}};
  const GatewayList second_list{2, {ChangingFleet::make_entry(2, keys[0])}};
  fleet.start_gateway(0, {keys[0]}, first_list);
  fleet.start_gateway(1, {keys[1]}, first_list);
  fleet.start_robot(first_list.gateways);
  fleet.run_for(10s);

  fleet.stop_gateway(1);
  fleet.start_gateway(2, {keys[0]}, second_list);
  if (is_theft) {
    fleet.interception = {0, 2};
  } else {
    fleet.publish_list(0, second_list);
  }
  fleet.run_for(30s);
  fleet.interception.reset();
  fleet.stop_gateway(0);
  fleet.run_for(30s);
  EXPECT_TRUE(fleet.is_connected());
  EXPECT_EQ(fleet.get_membership().get_directory().get_list(), second_list);

  fleet.start_gateway(1, {keys[1]}, first_list);
  fleet.run_for(2min);
  fleet.stop_gateway(1);
  fleet.run_for(kConvergenceTime);
  return fleet.is_connected();
}

TEST(DisputedMoveTest, ThiefNeedsAnotherInterceptionAfterDispute) {
  EXPECT_FALSE(run_disputed_move(true));
}

TEST(DisputedMoveTest, RobotReturnsToMovedGatewayAfterRemovedOneStops) {
  expect_known_issue("A removed gateway that runs again can strand robots",
                     run_disputed_move(false), "the robot has no connection");
}

constexpr std::uint64_t kTestCount = 40;

class MembershipSearchTest : public testing::TestWithParam<std::uint64_t> {};

TEST_P(MembershipSearchTest, OneKeyNeverControlsRobotThatReachesTwoHonestGateways) {
  const char* count_text = std::getenv("MPDGRAM_MEMBERSHIP_SEEDS");
  const std::uint64_t count = count_text != nullptr ? std::stoull(count_text) : 1;
  for (std::uint64_t index = 0; index < count; ++index) {
    const std::uint64_t seed = GetParam() + index * kTestCount;
    const std::string violation = MembershipSearch{seed}.find_violation();
    EXPECT_TRUE(violation.empty()) << "seed " << seed << " " << violation;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, MembershipSearchTest, testing::Range<std::uint64_t>(0, kTestCount));
// In this history, a revoked key confirms a list that omits its revocation.
INSTANTIATE_TEST_SUITE_P(Regressions, MembershipSearchTest, testing::Values(61));

}  // namespace
}  // namespace mpdgram::membership
