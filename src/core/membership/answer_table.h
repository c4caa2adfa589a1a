#pragma once

#include <span>
#include <vector>

#include "core/wire/control_options.h"
#include "mpdgram/gateway_list.h"

namespace mpdgram::membership {

/// Which list each gateway has last said that it publishes. One key can have an answer at each of
/// its addresses, so that its thief cannot overwrite that of its owner.
class AnswerTable {
 public:
  struct Answer {
    GatewayAddress gateway;
    wire::GatewayListId list_id;
    bool has_agreed = false;  ///< Whether `list_id` has been the list in use since the answer.
    unsigned miss_count = 0;
    bool is_miss_counted = false;  ///< Since the latest answer of any gateway.
  };

  /// Also removes the answers of the gateways that have missed too many queries.
  void record_answer(const GatewayAddress& gateway, const wire::GatewayListId& list_id);
  /// Records an unanswered query, and returns true if it counts. It does only if some gateway has
  /// answered since the previous one, so no answer expires in a coverage gap.
  bool record_miss(const GatewayAddress& gateway);
  void record_list_in_use(const wire::GatewayListId& list_id);
  /// Removes the answers of all but `gateways`.
  void retain_answers(std::span<const GatewayAddress> gateways);

  [[nodiscard]] std::span<const Answer> get_answers() const { return answers_; }
  /// Returns at how many addresses `gateways` has a key that publishes `list_id`.
  [[nodiscard]] std::size_t count_publishers(std::span<const GatewayAddress> gateways,
                                             const wire::GatewayListId& list_id) const;

 private:
  std::vector<Answer> answers_;
};

}  // namespace mpdgram::membership
