#pragma once

#include <algorithm>

#include "core/endpoint/session.h"
#include "core/membership/gateway_list_text.h"

namespace mpdgram::gateway {

/// The gateway list that a gateway offers to its robots.
class GatewayListPublisher {
 public:
  explicit GatewayListPublisher(const PublicKey& current_key) : current_key_(current_key) {}

  void set_list(const GatewayList& list) {
    list_ =
        std::make_shared<const connection::PublishedGatewayList>(connection::PublishedGatewayList{
            membership::compute_list_id(list), membership::format_gateway_list(list)});
    has_current_key_ =
        std::ranges::count(list.gateways, current_key_, &GatewayAddress::public_key) > 0;
  }

  void offer_list(endpoint::Session& session) const {
    session.get_connection().offer_gateway_list(list_);
  }

  [[nodiscard]] wire::GatewayListId get_list_id() const {
    return list_ ? list_->id : wire::GatewayListId{};
  }

  [[nodiscard]] std::string_view get_list_text() const {
    return list_ ? list_->text : std::string_view{};
  }

  /// Clears `uses_previous_key` if the robot has confirmed a list with the current key.
  void complete_statistics(ConnectionStatistics& connection) const {
    if (has_current_key_ && connection.gateway_list_version == get_list_id().version &&
        !connection.has_conflicting_gateway_list) {
      connection.uses_previous_key = false;
    }
  }

 private:
  PublicKey current_key_;
  std::shared_ptr<const connection::PublishedGatewayList> list_;
  bool has_current_key_ = false;
};

}  // namespace mpdgram::gateway
