#pragma once

// The suboptions of the Multipath option (RFC 9897 section 3.2).

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <variant>

#include <boost/container/static_vector.hpp>

#include "core/wire/options.h"
#include "mpdgram/address.h"

namespace mpdgram::wire {

enum class KeyType : std::uint8_t { plain_text = 0, experimental = 255 };
inline constexpr std::size_t kPlainTextKeySize = 8;
inline constexpr std::size_t kExperimentalKeySize = 64;
/// Public, because the close options repeat it in clear text.
using KeyData = boost::container::static_vector<std::byte, kExperimentalKeySize>;
using SuboptionBytes = boost::container::static_vector<std::byte, kMaxOptionBodySize - 1>;

struct MpConfirm {
  /// Groups of one complete MP_SEQ option and the complete options that it confirms.
  SuboptionBytes options;
  friend bool operator==(const MpConfirm&, const MpConfirm&) = default;
};

struct MpJoin {
  std::uint8_t address_id = 0;
  std::uint32_t connection_identifier = 0;  ///< From the receiver's MP_KEY.
  std::uint32_t nonce = 0;
  friend bool operator==(const MpJoin&, const MpJoin&) = default;
};

struct MpFastClose {
  KeyData key_data;  ///< From the receiver's MP_KEY.
  friend bool operator==(const MpFastClose&, const MpFastClose&) = default;
};

/// Of several offered keys, the decoder keeps the experimental one.
struct MpKey {
  std::uint32_t connection_identifier = 0;
  KeyType key_type = KeyType::experimental;
  KeyData key_data;  ///< Exactly the size that `key_type` defines.
  friend bool operator==(const MpKey&, const MpKey&) = default;
};

struct MpSeq {
  std::uint64_t sequence_number = 0;  ///< Only the low 48 bits are encoded.
  friend bool operator==(const MpSeq&, const MpSeq&) = default;
};

struct MpHmac {
  std::array<std::byte, 20> digest{};
  friend bool operator==(const MpHmac&, const MpHmac&) = default;
};

enum class RttType : std::uint8_t { raw, minimum, maximum, smoothed };

struct MpRtt {
  RttType type = RttType::smoothed;
  std::uint32_t rtt_ms = 0;
  std::uint32_t age_ms = 0;
  friend bool operator==(const MpRtt&, const MpRtt&) = default;
};

struct MpAddAddress {
  std::uint8_t address_id = 0;
  std::uint32_t nonce = 0;
  SocketAddress address;  ///< Port 0: the port field is absent.
  friend bool operator==(const MpAddAddress&, const MpAddAddress&) = default;
};

/// Returns the 4 or 16 bytes of the IP address in `address`.
[[nodiscard]] std::span<const std::byte> get_ip_bytes(const SocketAddress& address);

struct MpRemoveAddress {
  std::uint8_t address_id = 0;
  std::uint32_t nonce = 0;
  friend bool operator==(const MpRemoveAddress&, const MpRemoveAddress&) = default;
};

struct MpPriority {
  std::uint8_t priority = 0;
  friend bool operator==(const MpPriority&, const MpPriority&) = default;
};

struct MpClose {
  KeyData key_data;  ///< From the receiver's MP_KEY.
  friend bool operator==(const MpClose&, const MpClose&) = default;
};

struct MpExperimental {
  SuboptionBytes data;
  friend bool operator==(const MpExperimental&, const MpExperimental&) = default;
};

/// The index of each alternative is its MP_OPT value.
using MultipathOption =
    std::variant<MpConfirm, MpJoin, MpFastClose, MpKey, MpSeq, MpHmac, MpRtt, MpAddAddress,
                 MpRemoveAddress, MpPriority, MpClose, MpExperimental>;

void encode_option(const MultipathOption& option, ByteWriter& writer);
/// Returns nothing if `option` has another type, an unknown MP_OPT or an invalid length.
[[nodiscard]] std::optional<MultipathOption> decode_multipath_option(const Option& option);

/// Returns the first valid `Suboption` in `options`.
template <typename Suboption>
[[nodiscard]] std::optional<Suboption> find_multipath_option(std::span<const std::byte> options) {
  OptionReader reader{options};
  while (const auto option = reader.read_option()) {
    const auto decoded = decode_multipath_option(*option);
    if (decoded && std::holds_alternative<Suboption>(*decoded)) {
      return std::get<Suboption>(*decoded);
    }
  }
  return std::nullopt;
}

// MP_SEQ is on every Data packet, so it has a codec that bypasses the variant.

inline constexpr std::uint8_t kMpSeqSubtype = 4;
inline constexpr std::size_t kMpSeqBodySize = 7;

inline void encode_option(MpSeq option, ByteWriter& writer) {
  begin_option(OptionType::multipath, kMpSeqBodySize, writer);
  writer.write_integer<1>(kMpSeqSubtype);
  writer.write_integer<6>(option.sequence_number);
}

/// Returns the sequence number in `option` if it is a valid MP_SEQ.
[[nodiscard]] inline std::optional<std::uint64_t> decode_mp_seq(const Option& option) {
  if (option.type != OptionType::multipath || option.body.size() != kMpSeqBodySize ||
      option.body[0] != std::byte{kMpSeqSubtype}) {
    return std::nullopt;
  }
  return ByteReader{option.body.subspan(1)}.read_integer<std::uint64_t, 6>();
}

/// Returns the MP_SEQ of `packet` if it carries a datagram.
[[nodiscard]] std::optional<std::uint64_t> find_datagram_sequence(const PacketView& packet);

}  // namespace mpdgram::wire
