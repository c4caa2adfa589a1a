#pragma once

// A gateway list as text, which is the same in the gateways file and on the wire:
//
//     version 7
//     PUBLIC_KEY@HOST:PORT
//     revoked PUBLIC_KEY

#include <string_view>
#include <utility>

#include "mpdgram/gateway_list.h"

namespace mpdgram::membership {

/// Parses "PUBLIC_KEY@HOST:PORT".
[[nodiscard]] Result<GatewayAddress> parse_gateway_entry(std::string_view text);
[[nodiscard]] std::string format_gateway_entry(const GatewayAddress& gateway);

/// Returns the first word of `line`, and the text after it.
[[nodiscard]] std::pair<std::string_view, std::string_view> split_keyword(std::string_view line);
/// Adds what `line` states to `list`.
[[nodiscard]] Result<void> parse_gateway_list_line(std::string_view line, GatewayList& list);

[[nodiscard]] Result<void> validate_gateway_list(const GatewayList& list);
/// Fails unless `list` is valid, and equal to `previous_list` or newer.
[[nodiscard]] Result<void> validate_successor(const GatewayList& list,
                                              const GatewayList& previous_list);

/// Returns a valid list. Error messages start with `source_name`.
[[nodiscard]] Result<GatewayList> parse_gateway_list(std::string_view text,
                                                     std::string_view source_name);
[[nodiscard]] std::string format_gateway_list(const GatewayList& list);

}  // namespace mpdgram::membership
