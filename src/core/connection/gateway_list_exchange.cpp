#include "core/connection/gateway_list_exchange.h"

#include <algorithm>
#include <utility>

#include "core/crypto/aead.h"
#include "core/crypto/hash.h"
#include "core/membership/gateway_list_text.h"

namespace mpdgram::connection {
namespace {

crypto::Aead derive_list_key(const crypto::ConnectionSecret& secret, std::uint64_t list_index) {
  return {secret.cipher,
          crypto::derive_secret(secret.gateway_secret.bytes, "mpdgram gateway list", list_index)};
}

}  // namespace

bool GatewayListExchange::has_conflict() const {
  return offer_ && robot_list_id_ && offer_->id.version == robot_list_id_->version &&
         offer_->id != *robot_list_id_;
}

void GatewayListExchange::announce_list(const wire::GatewayListId& list_id) {
  if (std::exchange(robot_list_id_, list_id) != list_id) {
    outbox_.queue_message(list_id);
  }
}

void GatewayListExchange::offer_list(std::shared_ptr<const PublishedGatewayList> list) {
  offer_ = std::move(list);
  is_offer_sealed_ = false;
}

void GatewayListExchange::handle_fragment(const wire::GatewayListFragment& fragment) {
  // A list that exceeds the limit is truncated here, and then fails authentication.
  if (received_bytes_.size() < kMaxGatewayListTextSize + crypto::kTagSize) {
    received_bytes_.insert(received_bytes_.end(), fragment.bytes.begin(), fragment.bytes.end());
  }
  if (!fragment.is_last) {
    return;
  }
  std::vector<std::byte> message = std::exchange(received_bytes_, {});
  if (derive_list_key(secret_, list_count_++).open(0, {}, message)) {
    received_text_.emplace(reinterpret_cast<const char*>(message.data()),
                           message.size() - crypto::kTagSize);
  }
}

std::optional<std::string> GatewayListExchange::poll_list() {
  return std::exchange(received_text_, std::nullopt);
}

void GatewayListExchange::queue_fragment() {
  // The robot's version falls if it finds its list disputed.
  if (unsent_bytes_.empty() && offer_ && !is_offer_sealed_ && robot_list_id_ &&
      membership::is_newer_version(offer_->id.version, robot_list_id_->version)) {
    seal_offer();
  }
  if (unsent_bytes_.empty() || outbox_.is_unconfirmed({Subject::Kind::gateway_list})) {
    return;
  }
  const auto size = std::min(unsent_bytes_.size(), wire::GatewayListFragment::kMaxSize);
  const auto end = unsent_bytes_.begin() + static_cast<std::ptrdiff_t>(size);
  outbox_.queue_message(
      wire::GatewayListFragment{end == unsent_bytes_.end(), {unsent_bytes_.begin(), end}});
  unsent_bytes_ = std::vector(end, unsent_bytes_.end());
}

void GatewayListExchange::seal_offer() {
  is_offer_sealed_ = true;
  unsent_bytes_.resize(offer_->text.size() + crypto::kTagSize);
  std::ranges::copy(crypto::to_bytes(offer_->text), unsent_bytes_.begin());
  derive_list_key(secret_, list_count_++).seal(0, {}, unsent_bytes_);
}

}  // namespace mpdgram::connection
