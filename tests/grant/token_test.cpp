#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "grant/test_grants.h"
#include "known_issues/expected_failure.h"

namespace mpdgram::grant {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;
using testing::HasSubstr;

class TokenTest : public testing::Test {
 protected:
  [[nodiscard]] GrantError find_error(const Credential& credential) const {
    const auto result = verifier.verify_credential(credential, operator_key);
    return result ? GrantError::none : result.error();
  }
  /// Returns `token` after a JSON merge patch of its part `index`, with the same signature.
  [[nodiscard]] std::string patch_token(std::size_t index, std::string_view patch) const {
    TokenParts parts = split_token(token).value();
    json object = json::parse(parts.at(index));
    object.merge_patch(json::parse(patch));
    parts.at(index) = object.dump();
    return join_token(parts);
  }

  PublicKey operator_key = derive_public_key(make_signing_key(3).seed);
  Grant grant = make_grant(operator_key);
  std::string token = sign_token(grant, get_issuer()).value();
  GrantTime now = kIssueTime;
  Verifier verifier{{grant.issuer_key}, "fleet", [this] { return now; }};
};

TEST_F(TokenTest, VerifierReturnsWhatWasSigned) {
  EXPECT_EQ(verifier.verify_credential(sign_credential(grant), operator_key), grant);
  EXPECT_EQ(describe_grant(grant), "alice as driver of sf-* until 2027-01-15T08:01:00Z");
}

TEST_F(TokenTest, StartHasMarginOfOneMinuteAndExpiryHasNone) {
  for (const auto& [offset, error] :
       {std::pair{-60001ms, GrantError::not_yet_valid}, std::pair{-60000ms, GrantError::none},
        std::pair{59999ms, GrantError::none}, std::pair{60000ms, GrantError::expired}}) {
    now = kIssueTime + offset;
    EXPECT_EQ(find_error(sign_credential(grant)), error) << offset.count();
  }
  EXPECT_EQ(verifier.get_remaining_validity(grant), 0s);
}

TEST_F(TokenTest, NamesEachCauseOfRefusal) {
  EXPECT_EQ(find_error(sign_credential(grant, make_signing_key(9))), GrantError::unknown_issuer);
  EXPECT_EQ(find_error(sign_credential(make_grant(grant.issuer_key))), GrantError::wrong_key);
  EXPECT_EQ(find_error(make_credential(patch_token(1, R"({"role":"supervisor"})")).value()),
            GrantError::invalid_signature);
  EXPECT_EQ(find_error({}), GrantError::unsupported);
  grant.audiences = {"staging"};
  EXPECT_EQ(find_error(sign_credential(grant)), GrantError::wrong_audience);
  grant.audiences.emplace_back("fleet");
  EXPECT_EQ(find_error(sign_credential(grant)), GrantError::none);
}

TEST_F(TokenTest, ErrorNamesInvalidMember) {
  const std::vector<std::tuple<std::size_t, std::string, std::string>> cases{
      {0, R"({"alg":"none"})", "EdDSA"},
      {0, R"({"alg":"HS256"})", "EdDSA"},
      {0, R"({"crit":["b64"]})", "crit"},
      {0, R"({"kid":null})", "\"kid\""},
      {1, R"({"exp":null})", "\"exp\""},
      {1, R"({"exp":1800000060000})", "seconds since 1970"},
      {1, R"({"nbf":"now"})", "\"nbf\""},
      {1, R"({"aud":null})", "\"aud\""},
      {1, R"({"robots":[]})", "\"robots\""},
      {1, R"({"robots":["a b"]})", "pattern"},
      {1, R"({"role":"robot"})", "observer, driver or supervisor"},
      {1, R"({"sub":"bob#01"})", "the name"},
      {1, R"({"sub":"a\nb"})", R"("a\nb")"},
      {1, R"({"key":"AAAA"})", "\"key\""},
      {1, "[1]", "JSON objects"},
      {1, R"({"padding":")" + std::string(600, 'x') + "\"}", "the limit is 1024"}};
  for (const auto& [index, patch, text] : cases) {
    const auto result = parse_token(patch_token(index, patch));
    EXPECT_THAT(result ? "" : result.error().message, HasSubstr(text)) << patch;
  }
  for (const std::string& text : {std::string{}, token + "=", token + ".", " " + token}) {
    EXPECT_FALSE(parse_token(text)) << text;
  }
}

TEST_F(TokenTest, DelegationServesOneOperatorKeyAndOneTokenUntilItsExpiry) {
  grant = make_grant(crypto::derive_verifying_key(get_page_key()), 1h);
  token = sign_token(grant, get_issuer()).value();
  const auto present = [&](const Delegation& delegation) {
    return make_credential(token, delegation).value();
  };
  const Credential credential = present(sign_delegation(token, operator_key));
  EXPECT_EQ(verifier.verify_credential(credential, operator_key).value().expiry_time, now + 30s);
  EXPECT_EQ(find_error(sign_credential(grant)), GrantError::wrong_key);
  EXPECT_EQ(find_error(present(sign_delegation(token, grant.issuer_key))),
            GrantError::invalid_delegation);
  EXPECT_EQ(find_error(present(sign_delegation(token + "x", operator_key))),
            GrantError::invalid_delegation);
  Delegation extended = sign_delegation(token, operator_key);
  extended.expiry_time += 1s;
  EXPECT_EQ(find_error(present(extended)), GrantError::invalid_delegation);
  EXPECT_EQ(find_error(present(sign_delegation(token, operator_key, 16min))),
            GrantError::expired_delegation);
  now += 30s;
  EXPECT_EQ(find_error(credential), GrantError::expired_delegation);
}

TEST(PatternTest, WildcardStandsForAnyText) {
  for (const char* pattern : {"*", "sf-17", "sf-*", "*-17", "s*-*7", "**", "sf-17*", "*sf-17"}) {
    EXPECT_TRUE(matches_pattern(pattern, "sf-17")) << pattern;
  }
  for (const char* pattern : {"", "sf-1", "f-17", "SF-*", "sf-17*7", "*1*1*", "sf-1*17", "*-"}) {
    EXPECT_FALSE(matches_pattern(pattern, "sf-17")) << pattern;
  }
}

TEST_F(TokenTest, AcceptsAlgorithmNameOfRfc9864) {
  ASSERT_TRUE(parse_token(patch_token(0, R"({"alg":"EdDSA"})")));
  expect_known_issue("Some ordinary set-ups fail",
                     parse_token(patch_token(0, R"({"alg":"Ed25519"})")).has_value(),
                     "a token whose \"alg\" is Ed25519 is refused");
}

}  // namespace
}  // namespace mpdgram::grant
