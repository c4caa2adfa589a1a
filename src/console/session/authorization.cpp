#include "console/session/authorization.h"

#include "base/error.h"
#include "base/quote.h"

namespace mpdgram::console {

Challenge make_challenge(const PublicKey& operator_key, GrantTime wall_time) {
  return {operator_key, std::chrono::floor<std::chrono::seconds>(wall_time + kDelegationLifetime)};
}

Result<Authorization> verify_proof(const AccessRules& rules, const PublicKey& operator_key,
                                   const Proof& proof) {
  const auto token = grant::parse_token(proof.token);
  auto credential =
      grant::make_credential(proof.token, grant::Delegation{proof.expiry_time, proof.signature});
  return check_all(token, credential).and_then([&]() -> Result<Authorization> {
    auto grant = rules.verifier->verify_credential(*credential, operator_key);
    if (!grant) {
      return make_error("{}", describe_grant_error(grant.error()));
    }
    return Authorization{proof.request_id, std::move(*grant), token->expiry_time,
                         std::move(*credential), proof.latest_epoch};
  });
}

Result<Authorization, CloseNotice> verify_first_message(const AccessRules& rules,
                                                        const PublicKey& operator_key,
                                                        Payload message) {
  const auto records = decode_page_message(message);
  if (!records || records->size() != 1 || !std::holds_alternative<Proof>(records->front())) {
    return tl::unexpected{
        CloseNotice{CloseCode::protocol_error,
                    records ? "the first message must be one proof" : records.error().message}};
  }
  return verify_proof(rules, operator_key, std::get<Proof>(records->front()))
      .map_error([](const Error& error) {
        return CloseNotice{CloseCode::unauthorized, error.message};
      });
}

Identity make_identity(const AccessRules& rules, const Authorization& authorization) {
  Identity identity{authorization.request_id, authorization.grant};
  identity.grant.expiry_time = authorization.token_expiry_time;
  for (const std::string& name : rules.robot_names) {
    if (identity.robot_names.size() < kMaxListedRobotCount &&
        grant::covers_robot(identity.grant, name)) {
      identity.robot_names.emplace_back(name);
    }
  }
  return identity;
}

Result<void> check_permission(const Grant& grant, const AccessRequest& request) {
  using enum ipc::AccessAction;
  if (request.action == acquire_lease && grant.role == PeerRole::observer) {
    return make_error("the grant of {} has the role observer, which cannot drive", grant.name);
  }
  if ((request.action == acquire_lease || request.action == observe) &&
      !grant::covers_robot(grant, request.robot_name)) {
    return make_error("the grant of {} does not cover the robot {}", grant.name,
                      quote_text(request.robot_name));
  }
  return {};
}

}  // namespace mpdgram::console
