#pragma once

#include "console/page_connection.h"
#include "console/session/page_session.h"
#include "daemon/services/operator_service.h"

namespace mpdgram::console {

/// Runs a PageSession as the only application port of its operator.
class PagePort final : public daemon::ApplicationPort, private PageHost {
 public:
  /// Adds a port to `service`, which owns it. The other arguments must outlive that.
  [[nodiscard]] static Result<PagePort*> add_to_operator(daemon::EmbeddedOperator& service,
                                                         AdmittedPage& page,
                                                         PageRegistry& registry);
  PagePort(daemon::EmbeddedOperator& service, AdmittedPage& page, PageRegistry& registry,
           io::Poller poller, io::Timer timer);

  [[nodiscard]] PageSession& get_session() { return session_; }
  void handle_tick();

  [[nodiscard]] int get_descriptor() const override { return poller_.get_descriptor(); }
  void handle_readable() override;
  [[nodiscard]] ChannelSet get_read_channels(PeerId peer) const override {
    return session_.get_read_channels(peer);
  }
  [[nodiscard]] std::uint64_t get_reader_version() const override {
    return session_.get_reader_version();
  }
  void add_readiness(ChannelReadiness& /*readiness*/) override {}
  void write_delivery(const api::Delivery& delivery, std::string_view /*peer_name*/) override {
    session_.write_delivery(delivery);
  }
  void handle_event(const Event& event, std::string_view peer_name) override {
    session_.handle_event(event, peer_name);
  }
  /// Also closes the socket and the operator, and releases the slot, once the session has ended.
  void flush() override;
  void remove_peer(PeerId /*peer*/) override {}

 private:
  [[nodiscard]] TimePoint get_time() const override;
  [[nodiscard]] GrantTime get_wall_time() const override { return read_wall_time(); }
  [[nodiscard]] const AccessRules& get_rules() const override { return *rules_; }
  [[nodiscard]] Result<void> change_access(ipc::AccessAction action,
                                           std::string_view robot_name) override {
    return service_.change_access(action, robot_name);
  }
  [[nodiscard]] SendResult send_datagram(PeerId robot, Payload payload,
                                         const SendOptions& options) override {
    return service_.get_ports().send_batch(robot, {&payload, 1}, options);
  }
  void limit_rate(std::uint64_t bits_per_second) override {
    service_.get_station().limit_rate(bits_per_second);
  }
  void renew_credential(const grant::Credential& credential) override {
    service_.get_station().renew_credential(credential);
  }
  void record_event(const EventRecord& record) override { service_.record_event(record); }

  daemon::EmbeddedOperator& service_;
  AdmittedPage& page_;
  PageRegistry& registry_;
  std::shared_ptr<const AccessRules> rules_ = registry_.get_rules();  ///< As of the latest input.
  io::Poller poller_;
  io::Timer timer_;
  TimePoint timer_expiry_ = kNever;
  PageSession session_;
  bool is_writable_ = true;
  bool is_closed_ = false;
};

}  // namespace mpdgram::console
