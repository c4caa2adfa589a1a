#include "core/subflow/route_validator.h"

#include <algorithm>
#include <utility>

namespace mpdgram::subflow {
namespace {

constexpr std::size_t kMaxCandidateCount = 4;
/// Shorter than a round trip, so that a lost challenge costs little time.
constexpr Duration kChallengeInterval = std::chrono::milliseconds{20};
/// By how many packets the network may separate a packet from its copy.
constexpr PacketNumber kMaxCopyDistance = 16;

}  // namespace

bool RouteValidator::accept_port_test_copy(const Route& route, PacketNumber number) {
  // The two packets have different routes. A Request leaves no record of its route.
  const bool is_copy = route == current_.route ? is_ahead_of_route(number)
                                               : route.remote.ip == current_.route.remote.ip &&
                                                     number + kMaxCopyDistance > greatest_number_;
  if (!is_copy || number <= greatest_copy_number_) {
    return false;
  }
  greatest_copy_number_ = number;
  return true;
}

bool RouteValidator::handle_candidate(TimePoint now, const Route& route, PacketNumber number,
                                      std::optional<std::uint64_t> token, RandomSource& random) {
  UnvalidatedRoute& candidate = find_or_add_candidate(now, route, random);
  if (token == candidate.challenge.token) {
    return select_route(*token, number);
  }
  if (number <= candidate.greatest_number) {
    return false;
  }
  candidate.greatest_number = number;
  if (now >= candidate.next_challenge_time) {
    candidate.is_challenge_due = true;
    candidate.next_challenge_time = now + kChallengeInterval;
  }
  return false;
}

bool RouteValidator::select_route(std::uint64_t token, PacketNumber number) {
  for (const UnvalidatedRoute& candidate : candidates_) {
    if (candidate.challenge.token == token) {
      current_ = candidate.challenge;
    }
  }
  if (current_.token != token) {
    return false;
  }
  greatest_number_ = number;
  current_credit_.reset();
  std::erase_if(candidates_,
                [&](const UnvalidatedRoute& entry) { return entry.challenge.token == token; });
  return true;
}

RouteValidator::UnvalidatedRoute& RouteValidator::find_or_add_candidate(TimePoint now,
                                                                        const Route& route,
                                                                        RandomSource& random) {
  for (UnvalidatedRoute& candidate : candidates_) {
    if (candidate.challenge.route == route) {
      return candidate;
    }
  }
  if (candidates_.size() == kMaxCandidateCount) {
    candidates_.erase(
        std::ranges::min_element(candidates_, {}, &UnvalidatedRoute::greatest_number));
  }
  candidates_.push_back({.challenge = {route, random.draw_integer()}, .next_challenge_time = now});
  return candidates_.back();
}

std::optional<RouteValidator::Challenge> RouteValidator::poll_challenge() {
  for (UnvalidatedRoute& candidate : candidates_) {
    if (std::exchange(candidate.is_challenge_due, false)) {
      return candidate.challenge;
    }
  }
  return std::nullopt;
}

void RouteValidator::add_credit(const Route& route, std::size_t size) {
  if (std::size_t* credit = find_credit(route)) {
    *credit += size;
  }
}

bool RouteValidator::take_credit(const Route& route, std::size_t size) {
  std::size_t* credit = find_credit(route);
  if (credit == nullptr) {
    return true;
  }
  if (*credit < size) {
    // A challenge that is not sent must not delay the one for the route's next packet.
    for (UnvalidatedRoute& candidate : candidates_) {
      if (candidate.challenge.route == route) {
        candidate.next_challenge_time = TimePoint::min();
      }
    }
    return false;
  }
  *credit -= size;
  return true;
}

std::size_t* RouteValidator::find_credit(const Route& route) {
  if (route == current_.route) {
    return current_credit_ ? &*current_credit_ : nullptr;
  }
  const auto candidate = std::ranges::find_if(
      candidates_, [&](const UnvalidatedRoute& entry) { return entry.challenge.route == route; });
  return candidate != candidates_.end() ? &candidate->credit : nullptr;
}

}  // namespace mpdgram::subflow
