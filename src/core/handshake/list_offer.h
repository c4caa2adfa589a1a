#pragma once

#include <boost/container/static_vector.hpp>

#include "core/wire/control_options.h"
#include "core/wire/fields.h"

namespace mpdgram::handshake {

/// Lets the sender of one query request the parts of a list. Only its gateway can read it.
using ListTicket = boost::container::static_vector<std::byte, 96>;

/// The answer to a query for the gateway list.
struct ListOffer {
  wire::GatewayListId id;
  std::uint32_t size = 0;  ///< Of the signed list, in bytes.
  ListTicket ticket;

  using Fields = wire::FieldList<wire::Field<1, &ListOffer::id>, wire::Field<2, &ListOffer::size>,
                                 wire::Field<3, &ListOffer::ticket>>;
};

}  // namespace mpdgram::handshake
