#include "takeover/operator/grant_renewer.h"

namespace mpdgram::takeover {
namespace {

/// Within the rate at which a gateway verifies one operator's renewals.
constexpr Duration kRenewalInterval = std::chrono::milliseconds{500};
/// A refused grant may become valid, or its issuer trusted.
constexpr Duration kRefusedRenewalInterval = std::chrono::seconds{3};
/// One gateway's clock or issuers file may be wrong, so the others have this long to accept.
constexpr Duration kRefusalDelay = std::chrono::seconds{2};
constexpr SendOptions kRenewalSendOptions = make_control_options(kMaxLifetime);

}  // namespace

void GrantRenewer::set_credential(TimePoint now, Payload credential) {
  credential_.assign(credential.begin(), credential.end());
  if (auto previous = endpoint_.exchange_credential(credential); fallback_.empty()) {
    fallback_ = std::move(previous);
  }
  uses_fallback_ = false;
  ++version_;
  presentations_.clear();
  logged_error_ = GrantError::none;
  handle_tick(now);
}

bool GrantRenewer::handle_answer(TimePoint now, const Link& link, const GrantAnswer& answer) {
  Presentation& presentation = presentations_[link.id];
  if (answer.version != version_ || presentation.send_time == kNever) {
    return false;
  }
  if (answer.error == GrantError::none) {
    presentation.send_time = kNever;
    discard_fallback();
    return true;
  }
  use_fallback();
  presentation.send_time = now + kRefusedRenewalInterval;
  if (std::exchange(logged_error_, answer.error) != answer.error) {
    host_.log_message(LogLevel::warning, "gateway {} keeps the previous grant: {}", link.get_name(),
                      describe_grant_error(answer.error));
  }
  return false;
}

void GrantRenewer::handle_tick(TimePoint now) {
  if (version_ > 0) {
    send_renewals(now);
  }
  update_refusal(now);
}

void GrantRenewer::use_fallback() {
  if (!fallback_.empty() && !std::exchange(uses_fallback_, true)) {
    endpoint_.exchange_credential(fallback_);
  }
}

void GrantRenewer::discard_fallback() {
  fallback_.clear();
  if (std::exchange(uses_fallback_, false)) {
    endpoint_.exchange_credential(credential_);
  }
}

void GrantRenewer::send_renewals(TimePoint now) {
  for (const Link& link : links_) {
    Presentation& presentation = presentations_[link.id];
    if (presentation.epoch != link.epoch) {
      presentation = {link.epoch};
    }
    if (link.is_connected && now >= presentation.send_time && link.get_status().has_grant) {
      presentation.send_time = now + kRenewalInterval;
      link.send_message(GrantRenewal{version_, credential_}, kRenewalSendOptions);
    }
  }
}

void GrantRenewer::update_refusal(TimePoint now) {
  GrantError error = GrantError::none;
  bool has_silent_link = false;
  if (!links_.empty() && std::ranges::none_of(links_, &Link::is_reachable)) {
    // An earlier rejection does not explain the silence, which the operator's own links may cause.
    const TimePoint silence_time =
        std::ranges::max_element(links_, {}, &Link::reachability_time)->reachability_time;
    for (const Link& link : links_) {
      const GrantError link_error = link.get_status().grant_error;
      error = link_error != GrantError::none && link.rejection_time >= silence_time ? link_error
                                                                                    : error;
      has_silent_link |= link_error == GrantError::none;
    }
  }
  if (error != GrantError::none && !fallback_.empty()) {
    error = GrantError::none;  // The other credential has its turn first.
    if (uses_fallback_) {
      discard_fallback();
    } else {
      use_fallback();
    }
  }
  refusal_time_ = error == GrantError::none ? kNever : std::min(refusal_time_, now + kRefusalDelay);
  refusal_ = !has_silent_link || now >= refusal_time_ ? error : GrantError::none;
}

}  // namespace mpdgram::takeover
