#include "bindings/preload/discard_history.h"

#include <bit>

#include "bindings/preload/shared_table.h"

namespace mpdgram::preload {
namespace {

/// By hash_token. A colliding entry replaces an earlier one.
constinit SharedTable<std::atomic<std::uint64_t>> discarded_hashes;

[[gnu::constructor]] void map_discarded_hashes() { (void)discarded_hashes.get_entry(0); }

}  // namespace

std::uint64_t hash_token(const receipts::Token& token) {
  const auto [first, second] = std::bit_cast<std::array<std::uint64_t, 2>>(token);
  // The lower bits then depend on the nonce, which ends the token.
  return first ^ second ^ second >> 32U;
}

void record_discard(const receipts::Token& token) {
  discarded_hashes.get_entry(hash_token(token)) = hash_token(token);
}

bool was_discarded(const receipts::Token& token) {
  return discarded_hashes.get_entry(hash_token(token)) == hash_token(token);
}

}  // namespace mpdgram::preload
