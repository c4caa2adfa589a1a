#pragma once

// The optional headers of the UDP datagrams to an application. docs/reference/channel-formats.md
// has the layouts.

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/receipt_format.h"
#include "daemon/ports/delivery.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::daemon {

inline constexpr std::size_t kFixedHeaderSize = 32;

enum class RecordType : std::uint8_t {
  datagram,
  gap,
  connected,
  reset,
  unreachable,
  reachable,
  refused,
  conditional_gap,  ///< See receipts::Header::kIsConditionalGap.
};

struct HeaderRecord {
  RecordType type = RecordType::datagram;
  std::uint64_t count = 0;
  Epoch epoch = 0;
  SequenceNumber sequence = 0;  ///< For `refused`, the sum of all counts with that reason.
  Duration age_bound{};
  Duration remaining_lifetime{};
  Payload payload;
};

/// A record that may be written after the channel's peer has changed.
struct Notice {
  HeaderRecord record;
  std::string peer_name;
};

/// Returns the record of `delivery`, with the age at `now`.
[[nodiscard]] HeaderRecord make_header_record(const Delivery& delivery, TimePoint now);
/// Returns nothing if the type of `event` has no notice.
[[nodiscard]] std::optional<HeaderRecord> make_header_record(const Event& event);

/// Returns the payload of `datagram` if it has the header of a datagram with `channel` and `name`.
[[nodiscard]] std::optional<Payload> strip_header(Payload datagram, ChannelId channel,
                                                  std::string_view name);

class HeaderEncoder {
 public:
  /// Returns the header and the payload. The latest io::kMaxSegmentCount results are valid.
  /// With `prefix`, its flags decide whether the version 1 header follows it.
  [[nodiscard]] Payload encode_record(const HeaderRecord& record, ChannelId channel,
                                      std::string_view peer_name,
                                      const std::optional<receipts::Header>& prefix = std::nullopt);

 private:
  std::array<std::vector<std::byte>, io::kMaxSegmentCount> buffers_;
  std::size_t record_count_ = 0;
};

}  // namespace mpdgram::daemon
