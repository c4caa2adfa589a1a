#include <nlohmann/json.hpp>

#include "base/duration_math.h"
#include "console/session/messages.h"
#include "grant/token.h"
#include "mpdgram/statistics.h"

namespace mpdgram::console {
namespace {

using Json = nlohmann::json;

/// A frame number starts anywhere, and JavaScript's numbers have 53 bits.
constexpr std::uint64_t kFrameNumberModulus = std::uint64_t{1} << 52U;
constexpr auto kCloseCodeNames =
    std::to_array<std::string_view>({"unauthorized", "expired", "full", "protocol_error",
                                     "limit_exceeded", "silent", "stopping", "disconnected"});

Bytes join_record(const Json& header, Payload first_part = {}, Payload second_part = {}) {
  // Path names and caps come from a robot, and may be invalid UTF-8.
  const std::string text = header.dump(-1, ' ', false, Json::error_handler_t::replace);
  const std::size_t payload_size = first_part.size() + second_part.size();
  Bytes bytes;
  bytes.reserve(2 * sizeof(std::uint32_t) + text.size() + payload_size);
  for (const std::size_t size : {text.size(), payload_size}) {
    for (const unsigned shift : {24, 16, 8, 0}) {
      bytes.push_back(static_cast<std::byte>(size >> shift));
    }
  }
  for (const Payload part : {std::as_bytes(std::span{text}), first_part, second_part}) {
    bytes.insert(bytes.end(), part.begin(), part.end());
  }
  return bytes;
}

Json convert_item_header(std::string_view type, const ItemHeader& header) {
  return {{"type", type},
          {"id", header.id},
          {"robot", header.robot_name},
          {"channel", header.channel},
          {"captureTime", to_milliseconds(header.capture_time)},
          {"deadline", to_milliseconds(header.deadline)}};
}

Json convert_link_quality(const LinkQuality& quality) {
  Json paths = Json::array();
  for (const auto& [name, status, rtt, loss_ratio] : quality.paths) {
    paths.push_back({{"name", name},
                     {"status", to_string(status)},
                     {"rttMs", to_milliseconds(rtt)},
                     {"lossRatio", loss_ratio}});
  }
  return {{"bitsPerSecond", quality.bits_per_second},
          {"robotRttMs", to_milliseconds(quality.robot_rtt)},
          {"operatorRttMs", to_milliseconds(quality.operator_rtt)},
          {"paths", std::move(paths)}};
}

struct RecordEncoder {
  Bytes operator()(const Challenge& challenge) const {
    return join_record({{"type", "challenge"},
                        {"operatorKey", to_string(challenge.operator_key)},
                        {"expiryTime", challenge.expiry_time.time_since_epoch().count()}});
  }

  Bytes operator()(const Identity& identity) const {
    const Grant& grant = identity.grant;
    return join_record({{"type", "identity"},
                        {"request", identity.request_id},
                        {"identity",
                         {{"name", grant.name},
                          {"role", grant::get_role_name(grant.role)},
                          {"robots", grant.robot_patterns},
                          {"expiryTime", grant.expiry_time.time_since_epoch().count()}}},
                        {"robotNames", identity.robot_names}});
  }

  Bytes operator()(const Reply& reply) const {
    return join_record({{"type", "reply"}, {"request", reply.request_id}, {"error", reply.error}});
  }

  Bytes operator()(const ClockNotice& notice) const {
    Json header{{"type", "clock"}, {"sendTime", to_milliseconds(notice.send_time)}};
    if (notice.echo) {
      header["echo"] = {{"pageTime", notice.echo->first},
                        {"arrivalTime", to_milliseconds(notice.echo->second)}};
    }
    return join_record(header);
  }

  Bytes operator()(const RobotState& state) const {
    return join_record(
        {{"type", "state"},
         {"robot", state.robot_name},
         {"epoch", std::uint64_t{state.epoch}},
         {"state",
          {{"lease", to_string(state.access.lease)},
           {"observation", to_string(state.access.observation)},
           {"error", state.access.error},
           {"holder", state.holder_name},
           {"isReachable", state.is_reachable},
           {"linkQuality",
            state.link_quality ? convert_link_quality(*state.link_quality) : Json{}}}}});
  }

  Bytes operator()(const GapNotice& notice) const {
    return join_record({{"type", "gap"},
                        {"robot", notice.robot_name},
                        {"epoch", std::uint64_t{notice.epoch}},
                        {"firstSequence", std::uint64_t{notice.gap.first_sequence}},
                        {"count", notice.gap.count}});
  }

  Bytes operator()(const ResetNotice& notice) const {
    return join_record({{"type", "reset"},
                        {"robot", notice.robot_name},
                        {"epoch", std::uint64_t{notice.epoch}},
                        {"reason", to_string(notice.reason)}});
  }

  Bytes operator()(const OutcomeNotice& notice) const {
    const OutcomeReport& report = notice.report;
    Json header{{"type", "outcome"},
                {"firstCommand", std::uint64_t{report.first_send_id}},
                {"count", report.count},
                {"outcome", to_string(report.outcome)}};
    if (report.outcome == Outcome::refused) {
      header["reason"] = to_string(report.refusal_reason);
    } else {
      header["isForwarded"] = report.is_forwarded;
      header["epoch"] = std::uint64_t{notice.epoch};
      header["firstSequence"] = std::uint64_t{report.first_sequence};
    }
    return join_record(header);
  }

  Bytes operator()(const LossHintNotice& notice) const {
    return join_record(
        {{"type", "lossHint"}, {"firstCommand", notice.first_command}, {"count", notice.count}});
  }

  Bytes operator()(const DatagramItem& item) const {
    Json header = convert_item_header("datagram", item.header);
    header["epoch"] = std::uint64_t{item.epoch};
    header["sequence"] = std::uint64_t{item.sequence};
    return join_record(header, item.payload);
  }

  Bytes operator()(const FrameItem& item) const {
    Json header = convert_item_header("frame", item.header);
    header["frameNumber"] = item.frame_number % kFrameNumberModulus;
    header["isConcealed"] = item.is_concealed;
    header["pipelineDelay"] = to_milliseconds(item.pipeline_delay);
    if (item.presentation_time) {
      header["presentationTime"] = to_milliseconds(*item.presentation_time);
    }
    if (item.is_keyframe) {
      header["caps"] = item.caps;
    }
    return join_record(header, item.preamble, item.frame);
  }

  Bytes operator()(const StallItem& item) const {
    Json header = convert_item_header("stall", item.header);
    header["cause"] = item.cause;
    return join_record(header);
  }

  Bytes operator()(const CloseNotice& notice) const {
    return join_record({{"type", "close"},
                        {"code", kCloseCodeNames[static_cast<std::size_t>(notice.code)]},
                        {"message", notice.message}});
  }
};

}  // namespace

Bytes encode_record(const ConsoleRecord& record) { return std::visit(RecordEncoder{}, record); }

}  // namespace mpdgram::console
