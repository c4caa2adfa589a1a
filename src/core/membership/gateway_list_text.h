#pragma once

// A gateway list as text, which is the same in the gateways file and on the wire:
//
//     version 7
//     PUBLIC_KEY@HOST:PORT
//     revoked PUBLIC_KEY

#include <string_view>
#include <utility>

#include "core/wire/control_options.h"
#include "mpdgram/gateway_list.h"

namespace mpdgram::membership {

/// Compares as serial numbers (RFC 1982), so that a mistaken version always has a successor. The
/// version 0 stands for no list.
[[nodiscard]] constexpr bool is_newer_version(std::uint64_t version, std::uint64_t reference) {
  return version != 0 && (reference == 0 || static_cast<std::int64_t>(version - reference) > 0);
}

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
/// Lists that differ only in the order of their lines have the same identifier.
[[nodiscard]] wire::GatewayListId compute_list_id(GatewayList list);

}  // namespace mpdgram::membership
