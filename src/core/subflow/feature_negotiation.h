#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include <boost/container/static_vector.hpp>

#include "base/prefetch.h"
#include "core/wire/options.h"
#include "mpdgram/policy.h"

namespace mpdgram::subflow {

/// The version of the private options that this implementation speaks.
inline constexpr std::uint8_t kExtensionVersion = 5;
/// The local Sequence Window. Packets are authenticated, so a wide window admits no forgery, and a
/// sender of 10,000 packets/s stays inside it through a blackhole of more than a minute.
inline constexpr std::uint64_t kSequenceWindow = std::uint64_t{1} << 20U;

/// The feature negotiation of one subflow (RFC 4340 section 6). This end sends Change options only
/// in the handshake, whose retransmissions repeat them:
///
///     Request: the robot's Changes.  Response: Confirms and the gateway's Changes.  Ack: Confirms.
///
/// Every requested value is essential, so a refusal fails the subflow; there is no fallback.
class FeatureNegotiation {
 public:
  /// `congestion` selects the CCID of the packets that this end sends.
  FeatureNegotiation(bool is_robot, CongestionKind congestion);

  /// Processes the feature options among the `options` of one packet of `type`. Returns the cause
  /// of the Reset to send if the negotiation has failed.
  [[nodiscard]] std::optional<wire::ResetCause> handle_options(wire::PacketType type,
                                                               std::span<const std::byte> options);
  /// Writes the Confirms for the peer's latest Changes, and this end's unconfirmed Changes.
  void write_options(wire::ByteWriter& writer) const;

  /// Returns true once the peer has confirmed every Change of this end.
  [[nodiscard]] bool is_complete() const { return unconfirmed_.empty(); }
  /// Returns true if the latest options had a Change to answer.
  [[nodiscard]] bool has_confirms() const { return !confirms_.empty(); }
  [[nodiscard]] std::uint64_t get_peer_sequence_window() const { return peer_sequence_window_; }
  void prefetch_state() const { prefetch_object(peer_sequence_window_); }

 private:
  static constexpr std::size_t kMaxValueSize = 6;
  static constexpr std::size_t kMaxOptionCount = 12;
  static constexpr std::uint64_t kDefaultSequenceWindow = 100;

  struct StoredOption {
    wire::OptionType type{};
    wire::Feature feature{};
    boost::container::static_vector<std::byte, kMaxValueSize> values;
  };
  using OptionList = boost::container::static_vector<StoredOption, kMaxOptionCount>;

  /// Queues the Confirm for `change`. Returns true if it confirms a value that `change` offers.
  bool handle_change(const wire::FeatureOption& change);
  /// Returns false if `confirm` answers a Change with another value than the requested one.
  bool handle_confirm(const wire::FeatureOption& confirm);
  [[nodiscard]] std::optional<wire::ResetCause> check_agreement(wire::PacketType type) const;

  OptionList unconfirmed_;
  OptionList confirms_;
  std::uint64_t peer_sequence_window_ = kDefaultSequenceWindow;
  bool is_robot_;
  std::byte ccid_;
};

/// Returns true if `cause`, from handle_options or from the peer's Reset, says that the two ends
/// have no common version of MP-DCCP or of the extension.
[[nodiscard]] bool is_version_mismatch(const wire::ResetCause& cause);
/// Returns the cause and the remedy of a handshake that fails with `unsupported_version`.
[[nodiscard]] std::string describe_wire_version();

}  // namespace mpdgram::subflow
