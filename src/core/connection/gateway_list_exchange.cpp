#include "core/connection/gateway_list_exchange.h"

#include <algorithm>
#include <utility>

#include "core/crypto/aead.h"
#include "core/crypto/hash.h"

namespace mpdgram::connection {
namespace {

crypto::Aead derive_list_key(const crypto::ConnectionSecret& secret, std::uint64_t list_index) {
  return {secret.cipher,
          crypto::derive_secret(secret.gateway_secret.bytes, "mpdgram gateway list", list_index)};
}

}  // namespace

void GatewayListExchange::announce_version(std::uint64_t version) {
  if (std::exchange(robot_version_, version) != version) {
    outbox_.queue_message(wire::GatewayListVersion{version});
  }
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
  if (unsent_bytes_.empty() && offer_ && robot_version_) {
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
  const auto list = std::exchange(offer_, nullptr);
  if (is_newer_version(list->version, *robot_version_)) {
    unsent_bytes_.resize(list->text.size() + crypto::kTagSize);
    std::ranges::copy(crypto::to_bytes(list->text), unsent_bytes_.begin());
    derive_list_key(secret_, list_count_++).seal(0, {}, unsent_bytes_);
  }
}

}  // namespace mpdgram::connection
