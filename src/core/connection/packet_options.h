#pragma once

// Decodes the options of an authenticated packet in two passes. scan_options runs on every packet;
// decode_control_options runs only on the few that concern path management.

#include <optional>

#include <boost/container/static_vector.hpp>

#include "core/connection/control_message.h"
#include "core/wire/transfer_options.h"

namespace mpdgram::connection {

struct ScannedOptions {
  std::optional<std::uint64_t> multipath_sequence;
  bool has_transfer_options = false;
  /// Whether the packet has an option for decode_control_options. An unknown one is none, unless
  /// it is mandatory.
  bool has_control_options = false;
};

/// Finds the MP_SEQ among `options`, and decodes the transfer options into `transfer_options`.
[[nodiscard]] ScannedOptions scan_options(std::span<const std::byte> options,
                                          wire::TransferOptions& transfer_options);

struct ReceivedMessage {
  ControlMessage message;
  wire::Option option;               ///< The encoding that MP_CONFIRM repeats.
  std::optional<wire::MpHmac> hmac;  ///< The MP_HMAC that directly follows `option`.
};

struct ControlOptions {
  /// Further messages in one packet are ignored, and therefore not confirmed.
  static constexpr std::size_t kMaxMessageCount = 4;

  /// Set if a Mandatory option requires a Reset.
  std::optional<wire::ResetCause> error;
  bool has_feature_options = false;
  /// Whether a Multipath option is unknown or malformed, which voids the packet's datagram.
  bool has_invalid_multipath_option = false;
  std::optional<wire::MpJoin> join;
  /// An MP_HMAC that follows no control message.
  std::optional<wire::MpHmac> join_hmac;
  std::optional<wire::MpKey> key;
  std::optional<wire::MpConfirm> confirm;
  std::optional<wire::MpClose> close;
  std::optional<wire::MpFastClose> fast_close;
  std::optional<std::uint64_t> subflow_number;
  std::optional<wire::PathInfo> path_info;
  std::optional<std::uint64_t> challenge_token;
  ResetReason close_reason = ResetReason::closed;
  boost::container::static_vector<ReceivedMessage, kMaxMessageCount> messages;
  /// The answer to a control option that cannot be decoded.
  std::optional<wire::UnsupportedMessage> unsupported_message;
};

/// Decodes the options of `packet`, which arrived on the subflow with `subflow_number`. On a Data
/// packet, only `has_invalid_multipath_option` is set (RFC 4340 section 5.8).
[[nodiscard]] ControlOptions decode_control_options(const wire::PacketView& packet,
                                                    std::uint64_t subflow_number);

}  // namespace mpdgram::connection
