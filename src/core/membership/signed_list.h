#pragma once

// A gateway list as gateways serve it and robots store it. docs/reference/protocol.md has the
// encoding.

#include "core/crypto/signature.h"
#include "core/membership/list_content.h"
#include "core/wire/control_options.h"

namespace mpdgram::membership {

/// The limit of SignedList::bytes. It suffices for kMaxGatewayListSize entries of the longest kind.
inline constexpr std::size_t kMaxSignedListSize = 1 << 19;

/// A valid list with a valid signature of `signer`, who may be anybody: FleetIdentity checks that.
struct SignedList {
  GatewayList content;  ///< Sorted, so that the order of a file's lines does not matter.
  PublicKey signer;
  crypto::Signature signature{};
  wire::GatewayListId id;  ///< Depends only on what the signature covers, and on `signer`.
  std::vector<std::byte> bytes;
};

[[nodiscard]] Result<SignedList> sign_list(const GatewayList& list, const crypto::SigningKey& key);
/// Fails unless `signature` is the one that sign_list gave for `list` and the key of `signer`.
[[nodiscard]] Result<SignedList> attach_signature(const GatewayList& list, const PublicKey& signer,
                                                  const crypto::Signature& signature);
/// Takes SignedList::bytes, also those of a later version.
[[nodiscard]] Result<SignedList> decode_signed_list(crypto::ByteView bytes);

}  // namespace mpdgram::membership
