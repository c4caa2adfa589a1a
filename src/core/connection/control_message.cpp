#include "core/connection/control_message.h"

#include "base/path_slot.h"

namespace mpdgram::connection {
namespace {

struct SubjectVisitor {
  Subject operator()(const wire::MpAddAddress& message) const {
    return {Subject::Kind::address, message.address_id};
  }
  Subject operator()(const wire::MpRemoveAddress& message) const {
    return {Subject::Kind::address, message.address_id};
  }
  Subject operator()(const PriorityUpdate& message) const {
    return {Subject::Kind::priority, static_cast<PathSlot>(message.subflow_number % kMaxSubflows)};
  }
  Subject operator()(const wire::Setting& message) const {
    return {Subject::Kind::setting, static_cast<std::uint8_t>(message.kind)};
  }
  Subject operator()(const wire::MoveRequest& /*message*/) const { return {Subject::Kind::move}; }
  Subject operator()(const wire::MoveIntent& /*message*/) const { return {Subject::Kind::move}; }
  Subject operator()(const wire::ServiceNotice& /*message*/) const {
    return {Subject::Kind::service};
  }
  Subject operator()(const wire::ReaderNotice& /*message*/) const {
    return {Subject::Kind::readers};
  }
  Subject operator()(const wire::OperatorNotice& /*message*/) const {
    return {Subject::Kind::operator_presence};
  }
  Subject operator()(const wire::PathSummaries& /*message*/) const {
    return {Subject::Kind::path_summaries};
  }
  Subject operator()(const wire::HealthReport& /*message*/) const {
    return {Subject::Kind::health};
  }
  Subject operator()(const wire::PhaseNotice& message) const {
    return {Subject::Kind::phase, static_cast<std::uint8_t>(message.is_for_downlink())};
  }
  Subject operator()(const wire::GatewayListId& /*message*/) const {
    return {Subject::Kind::gateway_list};
  }
};

}  // namespace

Subject get_subject(const ControlMessage& message) { return std::visit(SubjectVisitor{}, message); }

}  // namespace mpdgram::connection
