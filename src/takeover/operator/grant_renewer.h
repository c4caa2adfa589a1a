#pragma once

#include <deque>
#include <map>

#include "takeover/host.h"
#include "takeover/operator/link.h"

namespace mpdgram::takeover {

/// Presents an operator's latest credential on each connection that an earlier one may have opened,
/// until that gateway accepts it. Also tells when the gateways have ended the operator's access.
class GrantRenewer {
 public:
  GrantRenewer(api::InternalStation& endpoint, const std::deque<Link>& links, Host& host)
      : endpoint_(endpoint), links_(links), host_(host) {}

  void set_credential(TimePoint now, Payload credential);
  /// Returns true if the gateway of `link` has just accepted the latest credential.
  [[nodiscard]] bool handle_answer(TimePoint now, const Link& link, const GrantAnswer& answer);
  void handle_tick(TimePoint now);

  [[nodiscard]] std::uint64_t get_version() const { return version_; }
  /// Returns why the gateways refuse this operator, unless one of them may still accept it.
  [[nodiscard]] GrantError get_refusal() const { return refusal_; }

 private:
  /// The latest credential on one connection.
  struct Presentation {
    Epoch epoch = 0;
    TimePoint send_time = kDistantPast;  ///< kNever once it is accepted.
  };

  void use_fallback();
  void discard_fallback();
  void send_renewals(TimePoint now);
  void update_refusal(TimePoint now);

  api::InternalStation& endpoint_;
  const std::deque<Link>& links_;
  Host& host_;
  std::vector<std::byte> credential_;
  /// The previous one, until a gateway accepts `credential_` or this one is refused too.
  std::vector<std::byte> fallback_;
  bool uses_fallback_ = false;  ///< In handshakes.
  std::uint64_t version_ = 0;   ///< 0 until the first renewal.
  std::map<LinkId, Presentation> presentations_;
  GrantError logged_error_ = GrantError::none;  ///< Of the latest credential.
  GrantError refusal_ = GrantError::none;
  TimePoint refusal_time_ = kNever;  ///< When silent gateways no longer delay `refusal_`.
};

}  // namespace mpdgram::takeover
