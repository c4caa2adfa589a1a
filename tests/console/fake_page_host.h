#pragma once

#include "console/page_records.h"
#include "console/session/page_session.h"
#include "core/crypto/key_text.h"
#include "grant/test_grants.h"

namespace mpdgram::console {

/// An operator that grants every request at once, in virtual time.
class FakePageHost : public PageHost, public api::ForwardingReceiver {
 public:
  static constexpr TimePoint kStartTime{std::chrono::hours{1}};
  static constexpr PublicKey kOperatorKey{{std::byte{7}}};
  static constexpr Epoch kEpoch = 5;

  struct SentDatagram {
    PeerId robot{};
    Bytes payload;
    SendOptions options;
  };

  FakePageHost() {
    // Signatures would take most of a fuzzer's time.
    static const Grant grant = make_page_grant();
    trust_issuers({grant.issuer_key});
    static const Authorization authorization =
        verify_first_message(rules, kOperatorKey, frame_record(make_proof(grant).dump())).value();
    session.emplace(*this, counters, kOperatorKey, authorization);
  }

  static Grant make_page_grant() {
    return grant::make_grant(crypto::derive_verifying_key(grant::get_page_key()), 1h);
  }

  [[nodiscard]] Json make_proof(const Grant& grant,
                                const PublicKey& operator_key = kOperatorKey) const {
    const std::string token = grant::sign_token(grant, grant::get_issuer()).value();
    const auto [expiry_time, signature] = grant::sign_delegation(
        token, operator_key,
        std::chrono::floor<std::chrono::seconds>(now - kStartTime + clock_step + 10min));
    return {{"type", "proof"},
            {"request", 0},
            {"grant", token},
            {"expiryTime", expiry_time.time_since_epoch().count()},
            {"signature", crypto::encode_base64(signature)}};
  }

  void trust_issuers(const std::vector<PublicKey>& keys) {
    rules.verifier =
        std::make_shared<grant::Verifier>(keys, "fleet", [this] { return get_wall_time(); });
  }

  /// Passes the next datagram of `robot_name`, which has 100 of its 150 ms left, as PortSet does.
  void deliver_datagram(const std::string& robot_name, ChannelId channel, Payload payload) {
    const SequenceNumber sequence = std::exchange(next_sequence, next_sequence + 1);
    const api::Delivery delivery{
        get_peer(robot_name), kEpoch,      sequence, channel,
        now - 50ms,           now + 100ms, payload,  {*this, {.sequence = sequence}}};
    if (session->get_read_channels(delivery.peer)[channel]) {
      session->write_delivery(delivery);
    }
    session->flush();
  }

  void pass_event(const std::string& robot_name, const EventDetail& detail) {
    session->handle_event({get_peer(robot_name), kEpoch, detail}, robot_name);
  }

  [[nodiscard]] TimePoint get_time() const override { return now; }
  [[nodiscard]] GrantTime get_wall_time() const override {
    return grant::kIssueTime + clock_step +
           std::chrono::floor<GrantTime::duration>(now - kStartTime);
  }
  [[nodiscard]] const AccessRules& get_rules() const override { return rules; }
  Result<void> change_access(ipc::AccessAction action, std::string_view robot_name) override {
    using enum ipc::AccessAction;
    const std::string name{robot_name};
    AccessChange& access = accesses[name];
    (action == acquire_lease || action == release_lease ? access.lease : access.observation) =
        action == acquire_lease || action == observe ? AccessState::active : AccessState::none;
    pass_event(name, Connected{});
    pass_event(name, access);
    return {};
  }
  SendResult send_datagram(PeerId robot, Payload payload, const SendOptions& options) override {
    sent.push_back({robot, {payload.begin(), payload.end()}, options});
    return SendId{};
  }
  void limit_rate(std::uint64_t bits_per_second) override { rate_limit = bits_per_second; }
  void renew_credential(const grant::Credential& credential) override {
    credentials.push_back(credential);
  }
  void record_event(const EventRecord& record) override { events.push_back(record); }
  std::optional<TakenDatagram> take_datagram() override { return std::nullopt; }
  void settle_datagram(const DeliveryId& id, Disposition disposition) override {
    dispositions[id.sequence] = disposition;
  }

  PeerId get_peer(const std::string& name) {
    return peers.try_emplace(name, static_cast<PeerId>(peers.size() + 1)).first->second;
  }

  TimePoint now = kStartTime;
  GrantTime::duration clock_step{};
  AccessRules rules{.robot_names = {"la-1", "sf-1", "sf-2"}};
  daemon::ChannelCounters counters;
  std::map<std::string, PeerId> peers;
  std::map<std::string, AccessChange> accesses;
  std::vector<SentDatagram> sent;
  std::vector<grant::Credential> credentials;
  std::vector<EventRecord> events;
  std::uint64_t rate_limit = 0;
  SequenceNumber next_sequence = 0;
  std::map<std::uint64_t, Disposition> dispositions;  ///< By sequence number.
  std::optional<PageSession> session;
};

}  // namespace mpdgram::console
