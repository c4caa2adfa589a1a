#include "lab/history/record_codec.h"

#include <type_traits>

#include <boost/mp11/algorithm.hpp>

#include "base/reflection.h"
#include "runtime/log/varint.h"

namespace mpdgram::history {
namespace {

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
    visit_members(value, [&](auto& member) { visit_scalars(member, visitor); });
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
