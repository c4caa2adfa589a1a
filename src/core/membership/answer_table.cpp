#include "core/membership/answer_table.h"

#include <algorithm>
#include <set>
#include <utility>

namespace mpdgram::membership {
namespace {

constexpr unsigned kMaxMissCount = 3;

}  // namespace

void AnswerTable::record_answer(const GatewayAddress& gateway, const wire::GatewayListId& list_id) {
  std::erase_if(answers_, [&](const Answer& answer) {
    return answer.gateway == gateway || answer.miss_count >= kMaxMissCount;
  });
  for (Answer& answer : answers_) {
    answer.is_miss_counted = false;
  }
  answers_.push_back({gateway, list_id});
}

bool AnswerTable::record_miss(const GatewayAddress& gateway) {
  const auto answer = std::ranges::find(answers_, gateway, &Answer::gateway);
  if (answer == answers_.end() || std::exchange(answer->is_miss_counted, true)) {
    return false;
  }
  ++answer->miss_count;
  return true;
}

void AnswerTable::record_list_in_use(const wire::GatewayListId& list_id) {
  for (Answer& answer : answers_) {
    answer.has_agreed |= answer.list_id == list_id;
  }
}

void AnswerTable::retain_answers(std::span<const GatewayAddress> gateways) {
  std::erase_if(answers_, [&](const Answer& answer) {
    return std::ranges::find(gateways, answer.gateway) == gateways.end();
  });
}

std::size_t AnswerTable::count_publishers(std::span<const GatewayAddress> gateways,
                                          const wire::GatewayListId& list_id) const {
  std::set<std::string_view> addresses;
  for (const Answer& answer : answers_) {
    if (answer.list_id != list_id) {
      continue;
    }
    const auto gateway =
        std::ranges::find(gateways, answer.gateway.public_key, &GatewayAddress::public_key);
    if (gateway != gateways.end()) {
      addresses.insert(gateway->address);
    }
  }
  return addresses.size();
}

}  // namespace mpdgram::membership
