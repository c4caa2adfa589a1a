#include "lab/history/record_codec.h"

#include <tuple>
#include <type_traits>

#include <boost/mp11/algorithm.hpp>

#include "runtime/log/varint.h"

namespace mpdgram::history {
namespace {

auto tie_members(ProcessId& id) { return std::tie(id.role, id.index, id.incarnation); }
auto tie_members(ConnectionKey& key) { return std::tie(key.epoch, key.gateway); }
auto tie_members(DatagramId& id) { return std::tie(id.sender, id.robot, id.offer_index); }
auto tie_members(Gap& gap) { return std::tie(gap.first_sequence, gap.count); }
auto tie_members(OutcomeReport& report) {
  return std::tie(report.first_send_id, report.count, report.outcome, report.first_sequence,
                  report.refusal_reason);
}
auto tie_members(OfferRecord& record) {
  return std::tie(record.flow, record.count, record.first_offer_index);
}
auto tie_members(SendResultRecord& record) {
  return std::tie(record.first_send_id, record.is_refused, record.refusal_reason);
}
auto tie_members(DeliveryRecord& record) {
  return std::tie(record.connection, record.sequence, record.call_duration, record.is_intact,
                  record.datagram);
}
auto tie_members(ConnectedRecord& record) { return std::tie(record.connection); }
auto tie_members(ResetRecord& record) { return std::tie(record.connection, record.reason); }
auto tie_members(GapRecord& record) { return std::tie(record.connection, record.gap); }
auto tie_members(OutcomeRecord& record) { return std::tie(record.connection, record.report); }
auto tie_members(PathTableRecord& record) { return std::tie(record.connection, record.digest); }
auto tie_members(StatisticsRecord& record) {
  return std::tie(record.path_count, record.shared_bottleneck_path_count, record.expired_count);
}
auto tie_members(LogRangeRecord& record) {
  return std::tie(record.connection, record.kind, record.first_sequence, record.count);
}
auto tie_members(TransmissionRecord& record) {
  return std::tie(record.sender_role, record.connection_id, record.first_sequence, record.count);
}
auto tie_members(LifecycleRecord& record) { return std::tie(record.process, record.transition); }
auto tie_members(TrafficStartRecord& /*record*/) { return std::tie(); }
auto tie_members(SkippedOfferRecord& record) { return std::tie(record.count); }
auto tie_members(DelayedPacketRecord& record) {
  return std::tie(record.receiver_role, record.gateway, record.transit_time);
}

/// Calls `visitor` for each integer, boolean and enumeration in `value`. It may assign to them.
template <typename Value, typename Visitor>
void visit_scalars(Value& value, Visitor& visitor) {
  if constexpr (std::is_scalar_v<Value> || std::is_convertible_v<Value, std::uint64_t>) {
    visitor(value);
  } else if constexpr (std::is_same_v<Value, Duration>) {
    auto count = value.count();
    visitor(count);
    value = Duration{count};
  } else {
    std::apply([&](auto&... members) { (visit_scalars(members, visitor), ...); },
               tie_members(value));
  }
}

std::uint64_t to_unsigned(TrueTime time) { return static_cast<std::uint64_t>(time.count()); }

}  // namespace

void encode_record(const Record& record, CodecState& state, std::vector<std::byte>& output) {
  const auto write_scalar = [&](auto scalar) {
    log::append_varint(output, static_cast<std::uint64_t>(scalar));
  };
  write_scalar(record.detail.index());
  write_scalar(to_unsigned(record.time) - to_unsigned(state.time));
  write_scalar(record.robot ^ state.robot);
  std::visit([&](auto detail) { visit_scalars(detail, write_scalar); }, record.detail);
  state = {record.time, record.robot};
}

bool decode_record(wire::ByteReader& input, CodecState& state, Record& record) {
  constexpr std::size_t kTypeCount = std::variant_size_v<RecordDetail>;
  const auto read_scalar = [&]<typename Scalar>(Scalar& scalar) {
    scalar = static_cast<Scalar>(log::read_varint(input));
  };
  const std::uint64_t type_code = log::read_varint(input);
  if (type_code >= kTypeCount) {
    return false;
  }
  record.time = TrueTime{to_unsigned(state.time) + log::read_varint(input)};
  record.robot = state.robot ^ log::read_varint(input);
  boost::mp11::mp_with_index<kTypeCount>(type_code, [&](auto index) {
    visit_scalars(record.detail.template emplace<decltype(index)::value>(), read_scalar);
  });
  state = {record.time, record.robot};
  return !input.has_failed();
}

}  // namespace mpdgram::history
