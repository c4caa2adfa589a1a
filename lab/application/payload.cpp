#include "lab/application/payload.h"

#include <algorithm>
#include <cstring>

#include <boost/container/small_vector.hpp>

#include "lab/application/keyed_draw.h"

namespace mpdgram::application {
namespace {

/// Like the pattern, in the byte order of the host.
struct PayloadHeader {
  std::uint32_t robot;
  std::uint32_t offer_index;
  std::uint16_t incarnation;
  std::uint16_t sender;  ///< 0 for the robot, or the code of a gateway or an operator.
};

constexpr std::uint32_t kFirstGatewayCode = 1;
constexpr std::uint32_t kFirstOperatorCode = 0x8000;

std::uint32_t encode_sender(history::ProcessId sender) {
  if (sender.role == history::ProcessRole::robot) {
    return 0;
  }
  return sender.index +
         (sender.role == history::ProcessRole::gateway ? kFirstGatewayCode : kFirstOperatorCode);
}

history::ProcessId decode_sender(const PayloadHeader& header) {
  using enum history::ProcessRole;
  if (header.sender == 0) {
    return {robot, header.robot, header.incarnation};
  }
  return header.sender < kFirstOperatorCode
             ? history::ProcessId{gateway, header.sender - kFirstGatewayCode, header.incarnation}
             : history::ProcessId{operator_station, header.sender - kFirstOperatorCode,
                                  header.incarnation};
}

emulation::RandomStream make_payload_stream(const history::DatagramId& id) {
  return make_stream(DrawPurpose::payload, id.sender.role, id.sender.index, id.sender.incarnation,
                     id.robot, id.offer_index);
}

}  // namespace

std::size_t get_payload_size(const history::DatagramId& id, const scenario::Traffic& traffic) {
  std::size_t size = traffic.size_bytes.min;
  if (size != traffic.size_bytes.max) {
    auto stream = make_payload_stream(id);
    size = draw_value(stream, traffic.size_bytes);
  }
  return std::max(size, kMinTestPayloadSize);
}

void write_payload(const history::DatagramId& id, std::uint32_t flow, std::span<std::byte> output) {
  const PayloadHeader header{id.robot, id.offer_index,
                             static_cast<std::uint16_t>(id.sender.incarnation),
                             static_cast<std::uint16_t>(encode_sender(id.sender))};
  std::memcpy(output.data(), &header, sizeof header);

  const std::uint64_t step = make_payload_stream(id).draw_integer() + flow;
  std::uint64_t word = step;
  std::size_t offset = sizeof header;
  for (; offset + sizeof word <= output.size(); offset += sizeof word, word += step) {
    std::memcpy(output.data() + offset, &word, sizeof word);
  }
  std::memcpy(output.data() + offset, &word, output.size() - offset);
}

std::optional<history::DatagramId> verify_payload(Payload payload, ChannelId channel,
                                                  std::span<const scenario::Traffic> flows) {
  if (payload.size() < kMinTestPayloadSize) {
    return std::nullopt;
  }
  PayloadHeader header{};
  std::memcpy(&header, payload.data(), sizeof header);
  const history::DatagramId id{decode_sender(header), header.robot, header.offer_index};
  boost::container::small_vector<std::byte, kMaxPayloadSize> expected(
      payload.size(), boost::container::default_init);
  for (std::uint32_t flow = 0; flow < flows.size(); ++flow) {
    if (scenario::get_channel(flows, flow) == channel &&
        payload.size() == get_payload_size(id, flows[flow])) {
      write_payload(id, flow, {expected.data(), expected.size()});
      if (std::memcmp(payload.data(), expected.data(), payload.size()) == 0) {
        return id;
      }
    }
  }
  return std::nullopt;
}

}  // namespace mpdgram::application
