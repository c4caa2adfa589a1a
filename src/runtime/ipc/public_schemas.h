#pragma once

// The fields and the enumerators of the public types in the messages to a local client.

#include "core/wire/base_schemas.h"

namespace mpdgram {

constexpr wire::EnumRange<RejectionReason> get_enum_range(RejectionReason /*value*/) {
  return {.last = RejectionReason::duplicate_key, .fallback = RejectionReason::unsupported_version};
}
constexpr wire::EnumRange<Outcome> get_enum_range(Outcome /*value*/) {
  return {.last = Outcome::unknown, .fallback = Outcome::unknown};
}
constexpr wire::EnumRange<RefusalReason> get_enum_range(RefusalReason /*value*/) {
  return {.last = RefusalReason{kRefusalReasonCount - 1}, .fallback = RefusalReason::expired};
}
constexpr wire::EnumRange<AccessState> get_enum_range(AccessState /*value*/) {
  return {.last = AccessState::active, .fallback = AccessState::pending};
}
constexpr wire::EnumRange<ErrorCode> get_enum_range(ErrorCode /*value*/) {
  return {.last = ErrorCode::system, .fallback = ErrorCode::system};
}
constexpr wire::EnumRange<PeerRole> get_enum_range(PeerRole /*value*/) {
  return {.last = PeerRole::observer, .fallback = PeerRole::robot};
}
constexpr wire::EnumRange<AddressFamily> get_enum_range(AddressFamily /*value*/) {
  return {.last = AddressFamily::ipv6, .fallback = AddressFamily::unspecified};
}

namespace wire {

template <>
struct Schema<PublicKey> {
  using Fields = FieldList<Field<1, &PublicKey::bytes>>;
};
template <>
struct Schema<Peer> {
  using Fields =
      FieldList<Field<1, &Peer::name>, Field<2, &Peer::public_key>, Field<3, &Peer::role>>;
};
template <>
struct Schema<SocketAddress> {
  using Fields = FieldList<Field<1, &SocketAddress::ip>, Field<2, &SocketAddress::port>,
                           Field<3, &SocketAddress::family>>;
};
template <>
struct Schema<Connected> {
  using Fields = FieldList<>;
};
template <>
struct Schema<Rejected> {
  using Fields = FieldList<Field<1, &Rejected::reason>>;
};
template <>
struct Schema<Reachability> {
  using Fields = FieldList<Field<1, &Reachability::is_reachable>>;
};
template <>
struct Schema<Gap> {
  using Fields = FieldList<Field<1, &Gap::first_sequence>, Field<2, &Gap::count>>;
};
template <>
struct Schema<OutcomeReport> {
  using Fields =
      FieldList<Field<1, &OutcomeReport::first_send_id>, Field<2, &OutcomeReport::count>,
                Field<3, &OutcomeReport::outcome>, Field<4, &OutcomeReport::first_sequence>,
                Field<5, &OutcomeReport::refusal_reason>, Field<6, &OutcomeReport::first_token>,
                Field<7, &OutcomeReport::is_forwarded>>;
};
template <>
struct Schema<Writable> {
  using Fields = FieldList<>;
};
template <>
struct Schema<PathTable::Subflow> {
  using Fields =
      FieldList<Field<1, &PathTable::Subflow::subflow_id>,
                Field<2, &PathTable::Subflow::address_id>, Field<3, &PathTable::Subflow::priority>>;
};
template <>
struct Schema<PathTable::Address> {
  using Fields =
      FieldList<Field<1, &PathTable::Address::address_id>, Field<2, &PathTable::Address::address>>;
};
template <>
struct Schema<PathTable> {
  using Fields = FieldList<Field<1, &PathTable::subflows>, Field<2, &PathTable::gateway_addresses>>;
};
template <>
struct Schema<LeaseChange> {
  using Fields = FieldList<Field<1, &LeaseChange::operator_name>>;
};
template <>
struct Schema<LossHint> {
  using Fields = FieldList<Field<1, &LossHint::first_send_id>, Field<2, &LossHint::count>,
                           Field<3, &LossHint::first_sequence>, Field<4, &LossHint::first_token>>;
};
template <>
struct Schema<ReadChannels> {
  using Fields =
      FieldList<Field<1, &ReadChannels::channels>, Field<2, &ReadChannels::new_channels>>;
};
template <>
struct Schema<AccessChange> {
  using Fields = FieldList<Field<1, &AccessChange::lease>, Field<2, &AccessChange::observation>,
                           Field<3, &AccessChange::error>>;
};
template <>
struct Schema<Error> {
  using Fields = FieldList<Field<1, &Error::message>, Field<2, &Error::code>>;
};
template <>
struct Schema<Event> {
  using Fields =
      FieldList<Field<1, &Event::peer>, Field<2, &Event::epoch>, Field<3, &Event::detail>>;
};

}  // namespace wire
}  // namespace mpdgram
