#include "core/membership/gateway_list_text.h"

#include <gmock/gmock.h>

#include "core/crypto/hash.h"
#include "core/crypto/key_text.h"
#include "core/wire/field_codec.h"
#include "membership/test_gateways.h"

namespace mpdgram::membership {
namespace {

using testing::HasSubstr;

std::string format_entry(unsigned number) { return format_gateway_entry(make_gateway(number)); }

std::string sign_text(std::string_view text, unsigned authority_number = 0) {
  return sign_list_text(text, "file", make_authority(authority_number)).value();
}

std::string get_signing_error(std::string_view text) {
  const auto result = sign_list_text(text, "file", make_authority(0));
  return result ? "no error" : result.error().message;
}

std::string get_parsing_error(std::string_view text) {
  const auto result = parse_signed_list(text, "file");
  return result ? "no error" : result.error().message;
}

std::string replace_all(std::string text, std::string_view old_part, std::string_view new_part) {
  for (auto index = text.find(old_part); index != std::string::npos;
       index = text.find(old_part, index + new_part.size())) {
    text.replace(index, old_part.size(), new_part);
  }
  return text;
}

TEST(GatewayListTextTest, LargestListIsSignedAndOneMoreGatewayIsRefused) {
  GatewayList list{.version = kMaxChosenVersion};
  for (unsigned number = 0; number < kMaxGatewayListSize; ++number) {
    ListEntry& entry = list.entries.emplace_back(ListEntry{
        make_gateway(number),
        {"region=" + std::string(64, 'r'), "weight=1000", "zone=" + std::string(64, 'z')}});
    entry.gateway.address.insert(0, 253 - entry.gateway.address.size(), 'a');
    for (std::size_t index = 50; index < 220; index += 50) {
      entry.gateway.address[index] = '.';
    }
    list.revoked_keys.push_back(make_gateway(2000 + number).public_key);
  }
  const std::string text = format_list_text(list);
  const SignedList signed_list = parse_signed_list(sign_text(text), "file").value();
  EXPECT_THAT(signed_list.content.entries, testing::SizeIs(1024));
  EXPECT_EQ(signed_list.bytes, sign_test_list(list).bytes);
  EXPECT_THAT(get_signing_error(text + format_entry(5000)), HasSubstr("more than 1024 gateways"));
  EXPECT_THAT(get_signing_error(text + "revoked " + to_string(make_gateway(5000).public_key)),
              HasSubstr("1025 revoked keys"));
  EXPECT_THAT(get_signing_error(std::string(kMaxListTextSize + 1, '#')), HasSubstr("exceeds"));
}

TEST(GatewayListTextTest, NamesTheCauseOfEachError) {
  const std::string key = to_string(make_gateway(1).public_key);
  const std::string other_key = to_string(make_gateway(2).public_key);
  const std::string authority_key = to_string(get_authority_key(0));
  const std::string start = "version\t1 # A comment\r\n\r\n" + key + "@a:1\r\n";
  ASSERT_EQ(get_signing_error(start), "no error");
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "file: the gateway list needs a version"},
      {"version 1", "has 0 gateways"},
      {"version 1\nrevoked " + key, "has 0 gateways"},
      {"version -1", "file:1: the version"},
      {"version 99999999999999999999", "file:1: the version"},
      {start + "version 2", "file:4: the list has a second version"},
      {start + "revoke " + key, "file:4: unknown keyword \"revoke\""},
      {start + "x", "file:4: expected PUBLIC_KEY@HOST:PORT"},
      {start + key + "@b:1", "public key of b:1 is listed twice"},
      {start + other_key + "@a:1", "address a:1 is listed twice"},
      {start + other_key + "@0.0.0.0:1", "not an address that robots can send to"},
      {start + other_key + "@b:0", "not an address that robots can send to"},
      {start + other_key + "@b\"c:1", "contains a character"},
      {start + other_key + "@10.0.0.256:1", "file:4: "},
      {start + other_key + "@b:1 west", "file:4: expected zone=NAME"},
      {start + other_key + "@b:1 wieght=2", "file:4: unknown attribute \"wieght\""},
      {start + other_key + "@b:1 weight=0", "file:4: the weight of b:1"},
      {start + other_key + "@b:1 weight=1001", "from 1 to 1000"},
      {start + other_key + "@b:1 zone=", "file:4: the zone of b:1"},
      {start + other_key + "@b:1 zone=a zone=b", "b:1 has a second zone"},
      {start + "fleet a b", "file:4: \"a b\" is not a name"},
      {start + to_string(PublicKey{}) + "@b:1", "public key of b:1 is not valid"},
      {start + "revoked " + key, "is revoked"},
      {start + "revoked " + authority_key, "revoked-authority PUBLIC_KEY"},
      {start + "revoked-authority " + authority_key, "sign it with a later one"},
      {start + "revoked-authority " + key, "has the key of a gateway"},
      {start + authority_key + "@b:1", "has the key of the authority"},
      {start + "signature x", "file:4: the signature line is damaged"}};
  for (const auto& [text, expected_message] : cases) {
    EXPECT_THAT(get_signing_error(text), HasSubstr(expected_message)) << text;
  }
}

TEST(GatewayListTextTest, UnsignedListGetsTheUpgradeStep) {
  EXPECT_THAT(get_parsing_error("version 1\n" + format_entry(0)),
              testing::AllOf(HasSubstr("not signed"), HasSubstr("mpdgram keygen --authority"),
                             HasSubstr("mpdgram sign --key")));
}

TEST(GatewayListTextTest, SigningKeepsTheTextAsItWasSaved) {
  const std::string lines = "# Our fleet\nversion 9 # Comment\n\n  " + format_entry(0) + "\n# End";
  for (const std::string_view line_ending : {"\n", "\r\n", "\r"}) {
    for (const std::string prefix : {"", "\xEF\xBB\xBF"}) {
      const std::string text = prefix + replace_all(lines, "\n", line_ending);
      const std::string signed_text = sign_text(text);
      EXPECT_TRUE(signed_text.starts_with(text));
      EXPECT_EQ(signed_text.ends_with("\r\n"), line_ending == "\r\n");
      EXPECT_EQ(sign_text(signed_text), signed_text);

      const std::string next_text = sign_text(signed_text + format_entry(1));
      EXPECT_TRUE(next_text.starts_with(replace_all(text, "version 9", "version 10")));
      EXPECT_TRUE(next_text.ends_with(format_entry(1)));
      EXPECT_EQ(parse_signed_list(next_text, "file").value().id.version, 10U);
    }
  }
}

TEST(GatewayListTextTest, SignatureCoversWhatTheLinesStateAndNothingElse) {
  const std::string first_line = format_entry(0) + " zone=a weight=2\n";
  const std::string revocation = "revoked " + to_string(make_gateway(2).public_key) + "\n";
  const std::string text =
      sign_text("version 3\nfleet east\n" + first_line + format_entry(1) + "\n" + revocation);
  const wire::GatewayListId list_id = parse_signed_list(text, "file").value().id;
  for (const std::string& saved_text :
       {"\xEF\xBB\xBF" + replace_all(text, "\n", " # Comment\r\n\r\n"),
        replace_all(text, " ", "\t "), replace_all(text, first_line, "") + first_line,
        replace_all(text, "zone=a weight=2", "weight=2 zone=a"), text.substr(0, text.size() - 1)}) {
    EXPECT_EQ(parse_signed_list(saved_text, "file").value().id, list_id);
  }
  for (const std::string& edited_text :
       {replace_all(text, "version 3", "version 4"), replace_all(text, "east", "west"),
        replace_all(text, "zone=a", "zone=b"), replace_all(text, ":7000", ":7001"),
        replace_all(text, " weight=2", " weight=2 rack=1"), replace_all(text, revocation, ""),
        text + format_entry(3), text + "future 1",
        text + "revoked-authority " + to_string(get_authority_key(1)),
        replace_all(text, to_string(get_authority_key(0)), to_string(get_authority_key(1)))}) {
    EXPECT_THAT(get_parsing_error(edited_text), HasSubstr("has changed since it was signed"));
  }
}

TEST(GatewayListTextTest, EveryVersionThatSignAcceptsHasSuccessor) {
  const auto make_text = [](std::uint64_t version) {
    return format_list_text(make_list(version, {make_gateway(0)}));
  };
  EXPECT_THAT(get_signing_error(make_text(UINT64_MAX)), HasSubstr("too few successors"));
  EXPECT_THAT(get_signing_error(make_text(kMaxChosenVersion + 1)), HasSubstr("too few successors"));
  std::string text = sign_text(make_text(kMaxChosenVersion));
  for (unsigned number = 1; number <= 3; ++number) {
    const wire::GatewayListId previous_id = parse_signed_list(text, "file").value().id;
    text = sign_text(fmt::format("{}{}\n", text, format_entry(number)));
    EXPECT_TRUE(
        get_test_fleet().check_successor(parse_signed_list(text, "file").value(), previous_id));
  }
}

TEST(GatewayListTextTest, AnotherSignerGivesNewVersionAndLowerVersionIsRefused) {
  const std::string text = sign_text("version 5\n" + format_entry(0));
  EXPECT_EQ(parse_signed_list(sign_text(text, 1), "file").value().id.version, 6U);
  EXPECT_THAT(get_signing_error(replace_all(text, "version 5", "version 4")),
              HasSubstr("older than the version 5"));
}

TEST(GatewayListTextTest, ReaderSkipsLinesAndAttributesOfLaterVersion) {
  const std::string text = sign_list_text("version 1\nexpires never\n" + format_entry(0) +
                                              " rack=7 zone=a region=b weight=3",
                                          "file", make_authority(0), UnknownFieldPolicy::accept)
                               .value();
  const SignedList list = decode_signed_list(parse_signed_list(text, "file")->bytes).value();
  EXPECT_EQ(parse_placement(list.content.entries.at(0)).value(), (Placement{"a", "b", 3}));
  EXPECT_THAT(get_parsing_error(replace_all(text, "rack=7", "rack=8")), HasSubstr("has changed"));
  EXPECT_THAT(get_parsing_error(replace_all(text, "never", "soon")), HasSubstr("has changed"));
}

/// The encoding of docs/reference/protocol.md, with a further field at each level.
struct LaterEntry {
  crypto::KeyBytes key{};
  std::string address;
  std::uint32_t extra = 7;
  using Fields =
      wire::FieldList<wire::Field<1, &LaterEntry::key>, wire::Field<2, &LaterEntry::address>,
                      wire::Field<30, &LaterEntry::extra>>;
};
struct LaterList {
  std::uint64_t version = 0;
  std::vector<LaterEntry> entries;
  std::uint32_t extra = 7;
  using Fields =
      wire::FieldList<wire::Field<1, &LaterList::version>, wire::Field<2, &LaterList::entries>,
                      wire::Field<30, &LaterList::extra>>;
};
struct LaterEnvelope {
  std::vector<std::byte> content;
  crypto::KeyBytes signer{};
  crypto::Signature signature{};
  std::uint32_t extra = 7;
  using Fields = wire::FieldList<
      wire::Field<1, &LaterEnvelope::content>, wire::Field<2, &LaterEnvelope::signer>,
      wire::Field<3, &LaterEnvelope::signature>, wire::Field<30, &LaterEnvelope::extra>>;
};

TEST(SignedListTest, ReaderSkipsFieldsOfLaterVersionThatTheSignatureCovers) {
  const GatewayAddress gateway = make_gateway(0);
  LaterList list{4, {{gateway.public_key.bytes, gateway.address}}};
  LaterEnvelope envelope{wire::encode_fields(list), get_authority_key(0).bytes};
  envelope.signature = crypto::sign_message(
      make_authority(0), crypto::compute_sha256({crypto::to_bytes("mpdgram gateway list"),
                                                 envelope.signer, envelope.content}));
  EXPECT_EQ(decode_signed_list(wire::encode_fields(envelope)).value().content,
            make_list(4, {gateway}));
  list.entries[0].extra = 8;
  envelope.content = wire::encode_fields(list);
  EXPECT_FALSE(decode_signed_list(wire::encode_fields(envelope)));
}

TEST(SignedListTest, AnyChangedByteIsDetected) {
  const SignedList list = sign_test_list(make_list(1, make_gateways({0, 1}), {make_gateway(2)}));
  for (std::size_t index = 0; index < list.bytes.size(); ++index) {
    std::vector<std::byte> bytes = list.bytes;
    bytes[index] ^= std::byte{0x10};
    EXPECT_FALSE(decode_signed_list(bytes)) << index;
  }
}

TEST(SignatureTest, MatchesFirstVectorOfRfc8032) {
  crypto::SigningKey key;
  ASSERT_TRUE(crypto::decode_key("nWGxne/9WmC6hEr0kuwsxERJxWl7MmkZcDusAxyuf2A=", key.seed.bytes));
  EXPECT_EQ(to_string(crypto::derive_verifying_key(key)),
            "11qYAYKxCrfVS/7TyWQHOg7hcvPapiMlrwIaaPcHURo=");
  EXPECT_EQ(
      crypto::encode_base64(crypto::sign_message(key, crypto::to_bytes(""))),
      "5VZDAMNgrHKQhuLMgG6CioSHfx645dl02HPgZSJJAVVfuIIVkKM7rMYeOXAc+bRr0lv18FlbviRlUUFDjnoQCw==");
}

}  // namespace
}  // namespace mpdgram::membership
