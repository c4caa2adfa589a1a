#include "core/membership/signed_list.h"

#include <algorithm>

#include "base/error.h"
#include "core/crypto/hash.h"
#include "core/crypto/key_text.h"
#include "core/wire/field_codec.h"

namespace mpdgram::membership {
namespace {

using wire::Field;
using wire::FieldList;

struct EncodedEntry {
  crypto::KeyBytes public_key{};
  std::string address;
  std::vector<std::string> attributes;
  using FrozenSchema = void;  ///< See EncodedList.
  using Fields = FieldList<Field<1, &EncodedEntry::public_key>, Field<2, &EncodedEntry::address>,
                           Field<3, &EncodedEntry::attributes>>;
};

/// A gateway derives this from the text of a list, which a later version may have signed. That
/// version must therefore put new statements in `attributes` or `unknown_lines`.
struct EncodedList {
  std::uint64_t version = 0;
  std::vector<EncodedEntry> entries;
  std::vector<crypto::KeyBytes> revoked_keys;
  std::optional<crypto::KeyBytes> revoked_authority;
  std::string fleet_name;
  std::vector<std::string> unknown_lines;
  using FrozenSchema = void;  ///< Tells tests/next_release to add no numbered field.
  using Fields =
      FieldList<Field<1, &EncodedList::version>, Field<2, &EncodedList::entries>,
                Field<3, &EncodedList::revoked_keys>, Field<4, &EncodedList::revoked_authority>,
                Field<5, &EncodedList::fleet_name>, Field<6, &EncodedList::unknown_lines>>;
};

struct Envelope {
  crypto::ByteView content;  ///< An EncodedList.
  crypto::KeyBytes signer{};
  crypto::Signature signature{};
  using Fields = FieldList<Field<1, &Envelope::content>, Field<2, &Envelope::signer>,
                           Field<3, &Envelope::signature>>;
};

std::vector<std::byte> encode_content(GatewayList list) {
  std::ranges::sort(list.entries);
  std::ranges::sort(list.revoked_keys);
  std::ranges::sort(list.unknown_lines);
  EncodedList encoded_list{
      .version = list.version, .fleet_name = list.fleet_name, .unknown_lines = list.unknown_lines};
  for (auto& [gateway, attributes] : list.entries) {
    std::ranges::sort(attributes);
    encoded_list.entries.push_back({gateway.public_key.bytes, gateway.address, attributes});
  }
  std::ranges::transform(list.revoked_keys, std::back_inserter(encoded_list.revoked_keys),
                         &PublicKey::bytes);
  if (list.revoked_authority) {
    encoded_list.revoked_authority = list.revoked_authority->bytes;
  }
  return wire::encode_fields(encoded_list);
}

Result<GatewayList> decode_content(crypto::ByteView bytes) {
  const auto encoded_list = wire::decode_fields<EncodedList>(bytes);
  if (!encoded_list) {
    return make_error("the list has a field that this version of mpdgram cannot read");
  }
  GatewayList list{.version = encoded_list->version,
                   .fleet_name = encoded_list->fleet_name,
                   .unknown_lines = encoded_list->unknown_lines};
  for (const auto& [public_key, address, attributes] : encoded_list->entries) {
    list.entries.push_back({{{public_key}, address}, attributes});
  }
  for (const crypto::KeyBytes& key : encoded_list->revoked_keys) {
    list.revoked_keys.push_back({key});
  }
  if (encoded_list->revoked_authority) {
    list.revoked_authority = PublicKey{*encoded_list->revoked_authority};
  }
  return validate_gateway_list(list).map([&] { return std::move(list); });
}

/// Returns the message of the signature.
crypto::Digest compute_list_digest(const crypto::KeyBytes& signer, crypto::ByteView content) {
  return crypto::compute_sha256({crypto::to_bytes("mpdgram gateway list"), signer, content});
}

}  // namespace

Result<SignedList> sign_list(const GatewayList& list, const crypto::SigningKey& key) {
  const PublicKey signer = crypto::derive_verifying_key(key);
  return attach_signature(
      list, signer,
      crypto::sign_message(key, compute_list_digest(signer.bytes, encode_content(list))));
}

Result<SignedList> attach_signature(const GatewayList& list, const PublicKey& signer,
                                    const crypto::Signature& signature) {
  const std::vector<std::byte> content = encode_content(list);
  return decode_signed_list(wire::encode_fields(Envelope{content, signer.bytes, signature}));
}

Result<SignedList> decode_signed_list(crypto::ByteView bytes) {
  if (bytes.size() > kMaxSignedListSize) {
    return make_error("the encoded list has {} bytes, and the limit is {}", bytes.size(),
                      kMaxSignedListSize);
  }
  const auto envelope = wire::decode_fields<Envelope>(bytes);
  if (!envelope) {
    return make_error("the list is malformed");
  }
  const PublicKey signer{envelope->signer};
  const crypto::Digest digest = compute_list_digest(signer.bytes, envelope->content);
  if (!crypto::is_valid_signature(signer, digest, envelope->signature)) {
    return make_error(ErrorCode::invalid_key, "the signature does not match the list");
  }
  return decode_content(envelope->content).map([&](GatewayList content) {
    wire::GatewayListId id{
        .version = content.version,
        .revoked_authority = content.revoked_authority.value_or(PublicKey{}).bytes};
    std::copy_n(digest.begin(), id.digest.size(), id.digest.begin());
    return SignedList{
        std::move(content), signer, envelope->signature, id, {bytes.begin(), bytes.end()}};
  });
}

}  // namespace mpdgram::membership
