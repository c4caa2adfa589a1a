#pragma once

// The WebSocket messages between a page and the console. A message is a sequence of records, and a
// record is the sizes of its header and its payload (4 bytes each), a JSON header, and the payload.
// A receiver ignores unknown members, and a page also unknown types. bindings/web is the other end.

#include <optional>
#include <variant>
#include <vector>

#include "base/grant.h"
#include "core/crypto/signature.h"
#include "mpdgram/events.h"
#include "runtime/ipc/messages.h"

namespace mpdgram::console {

using Bytes = std::vector<std::byte>;
/// The console's time since the start of a page's session.
using SessionTime = Duration;
/// Numbers the records that need a receipt.
using ItemId = std::uint64_t;

inline constexpr std::size_t kMaxCommandSize = std::size_t{64} * 1024;
inline constexpr std::size_t kMaxHeaderSize = std::size_t{16} * 1024;
inline constexpr std::size_t kMaxPageMessageSize = kMaxCommandSize + kMaxHeaderSize;

// From a page:

/// The first record, and each renewal. The signature is that of a grant::Delegation.
struct Proof {
  std::uint64_t request_id = 0;
  std::string token;
  std::chrono::sys_seconds expiry_time;
  crypto::Signature signature{};
  Epoch latest_epoch = 0;  ///< Of the page's earlier connections. This one's are greater.
};

/// Answers one message that starts with a ClockNotice, as soon as the page has read it.
struct Acknowledgement {
  double page_time = 0;  ///< Only the page interprets it.
};

struct Receipts {
  std::vector<ItemId> delivered;  ///< The page's application has got them in time.
  std::vector<ItemId> missed;     ///< It never will.
};

struct AccessRequest {
  std::uint64_t request_id = 0;
  std::string robot_name;
  ipc::AccessAction action{};
  SessionTime send_time{};  ///< A lower bound.
};

enum class ChannelMode : std::uint8_t { none, datagrams, video, concealed_video };

struct Subscription {
  std::string robot_name;
  ChannelId channel = 0;
  ChannelMode mode = ChannelMode::none;
};

/// The page's decoder has lost its state.
struct KeyframeRequest {
  std::string robot_name;
  ChannelId channel = 0;
};

/// Both ends number the commands from 0.
struct Command {
  std::string robot_name;
  ChannelId channel = 0;
  Priority priority = Priority::normal;
  Duration lifetime{};
  SessionTime capture_time{};  ///< A lower bound.
  Payload payload;
};

using PageRecord = std::variant<Proof, Acknowledgement, Receipts, AccessRequest, Subscription,
                                KeyframeRequest, Command>;

/// The result refers to `message`.
[[nodiscard]] Result<std::vector<PageRecord>> decode_page_message(Payload message);

// To a page:

/// Asks for a Proof that delegates to `operator_key` until `expiry_time`.
struct Challenge {
  PublicKey operator_key;
  std::chrono::sys_seconds expiry_time;
};

/// Answers a valid Proof.
struct Identity {
  std::uint64_t request_id = 0;
  Grant grant;
  std::vector<std::string_view> robot_names;
};

/// Answers any other request.
struct Reply {
  std::uint64_t request_id = 0;
  std::string error;  ///< Empty if the request is accepted.
};

/// Starts each message of a session. It bounds the console's clock from both sides.
struct ClockNotice {
  SessionTime send_time{};
  /// The latest Acknowledgement::page_time, and when that arrived.
  std::optional<std::pair<double, SessionTime>> echo;
};

struct RobotState {
  std::string robot_name;
  Epoch epoch = 0;  ///< 0 without a connection.
  AccessChange access;
  std::string holder_name;
  bool is_reachable = false;
  std::optional<LinkQuality> link_quality;
};

struct GapNotice {
  std::string_view robot_name;
  Epoch epoch = 0;
  Gap gap;
};

struct ResetNotice {
  std::string_view robot_name;
  Epoch epoch = 0;
  ResetReason reason{};
};

/// `report.first_send_id` is the number of a Command.
struct OutcomeNotice {
  Epoch epoch = 0;
  OutcomeReport report;
};

/// See LossHint. Unlike an outcome, it waits for no log.
struct LossHintNotice {
  std::uint64_t first_command = 0;
  std::uint64_t count = 0;
};

/// What the records that need a receipt have in common. Both times are lower bounds.
struct ItemHeader {
  ItemId id = 0;
  std::string_view robot_name;
  ChannelId channel = 0;
  SessionTime capture_time{};
  SessionTime deadline{};
};

struct DatagramItem {
  ItemHeader header;
  Epoch epoch = 0;
  SequenceNumber sequence = 0;
  Payload payload;
};

struct FrameItem {
  ItemHeader header;
  std::uint64_t frame_number = 0;
  bool is_keyframe = false;
  bool is_concealed = false;
  Duration pipeline_delay{};
  std::optional<Duration> presentation_time;
  std::string_view caps;
  Payload preamble;
  Payload frame;
};

/// Why a video channel has no picture.
struct StallItem {
  ItemHeader header;
  std::string_view cause;
};

enum class CloseCode : std::uint8_t {
  unauthorized,
  expired,
  full,
  protocol_error,
  limit_exceeded,
  silent,
  stopping,
  disconnected,
};

/// The last record of a connection.
struct CloseNotice {
  CloseCode code = CloseCode::disconnected;
  std::string message;
};

using ConsoleRecord =
    std::variant<Challenge, Identity, Reply, ClockNotice, RobotState, GapNotice, ResetNotice,
                 OutcomeNotice, LossHintNotice, DatagramItem, FrameItem, StallItem, CloseNotice>;

[[nodiscard]] Bytes encode_record(const ConsoleRecord& record);

}  // namespace mpdgram::console
