// The send calls. They allocate nothing for a batch of up to kInlineBatchSize datagrams.

#include <absl/container/inlined_vector.h>

#include "api/c/handle.h"

namespace mpdgram::api::c {
namespace {

static_assert(MPDGRAM_MAX_FRAGMENT_SIZE == kMaxPayloadSize);
static_assert(MPDGRAM_MAX_PAYLOAD_SIZE == kMaxMessageSize);
static_assert(MPDGRAM_MAX_BATCH_BYTES == kMaxBatchBytes);
static_assert(PeerId{MPDGRAM_DEFAULT_PEER} == kDefaultPeer);
static_assert(MPDGRAM_NO_SEQUENCE == kNoSequence);
static_assert(MPDGRAM_MAX_BATCH_SIZE == kMaxBatchSize);
static_assert(MPDGRAM_DEFAULT_LIFETIME_NS == kDefaultLifetime.count());

constexpr std::size_t kInlineBatchSize = 128;

auto read_batch(const mpdgram_payload* payloads, std::size_t payload_count) {
  absl::InlinedVector<Payload, kInlineBatchSize> batch;
  for (const auto& [data, size] : require_array(payloads, payload_count, "payloads")) {
    batch.push_back(require_array(static_cast<const std::byte*>(data), size, "data"));
  }
  return batch;
}

SendOptions read_send_options(const mpdgram_send_options* caller_options) {
  if (caller_options == nullptr) {
    return {};
  }
  const auto input = read_versioned(caller_options, MPDGRAM_SEND_OPTIONS_INIT, "options");
  return {
      .channel = input.channel,
      .priority = require_enumerator<Priority>(input.priority, "priority"),
      .lifetime = Duration{input.lifetime_ns},
      .capture_time =
          std::optional<TimePoint>{read_optional_duration<Duration>(input.capture_time_ns)},
      .token = input.token,
      .subchannel = input.subchannel,
  };
}

mpdgram_status write_send_result(const SendResult& result, mpdgram_send_result* output) {
  if (output != nullptr) {
    *output = result
                  ? mpdgram_send_result{.first_send_id = *result}
                  : mpdgram_send_result{result.error().first_send_id,
                                        static_cast<mpdgram_refusal_reason>(result.error().reason)};
  }
  return result ? MPDGRAM_OK : MPDGRAM_REFUSED;
}

void write_send_rate(const SendRate& rate, mpdgram_send_rate* output, std::size_t output_size) {
  const mpdgram_send_rate value = convert_send_rate(rate);
  std::memcpy(require_pointer(output, "rate"), &value,
              require_size<mpdgram_send_rate>(output_size, "rate"));
}

}  // namespace

extern "C" {

mpdgram_status mpdgram_robot_send(mpdgram_endpoint* robot, const void* data, size_t size,
                                  const mpdgram_send_options* options,
                                  mpdgram_send_result* result) {
  const mpdgram_payload payload{data, size};
  return mpdgram_robot_send_batch(robot, &payload, 1, options, result);
}

mpdgram_status mpdgram_robot_send_batch(mpdgram_endpoint* robot, const mpdgram_payload* payloads,
                                        size_t payload_count, const mpdgram_send_options* options,
                                        mpdgram_send_result* result) {
  return guard_call([&] {
    const auto batch = read_batch(payloads, payload_count);
    return write_send_result(require_robot(robot).send_batch(batch, read_send_options(options)),
                             result);
  });
}

mpdgram_status mpdgram_robot_get_send_rate_sized(const mpdgram_endpoint* robot,
                                                 mpdgram_send_rate* rate, size_t rate_size) {
  return guard_call(
      [&] { write_send_rate(require_robot(robot).get_send_rate(), rate, rate_size); });
}

mpdgram_status mpdgram_gateway_send(mpdgram_endpoint* gateway, mpdgram_peer_id robot,
                                    const void* data, size_t size,
                                    const mpdgram_send_options* options,
                                    mpdgram_send_result* result) {
  const mpdgram_payload payload{data, size};
  return mpdgram_gateway_send_batch(gateway, robot, &payload, 1, options, result);
}

mpdgram_status mpdgram_gateway_send_batch(mpdgram_endpoint* gateway, mpdgram_peer_id robot,
                                          const mpdgram_payload* payloads, size_t payload_count,
                                          const mpdgram_send_options* options,
                                          mpdgram_send_result* result) {
  return guard_call([&] {
    const auto batch = read_batch(payloads, payload_count);
    return write_send_result(
        require_gateway(gateway).send_batch(PeerId{robot}, batch, read_send_options(options)),
        result);
  });
}

mpdgram_status mpdgram_gateway_get_send_rate_sized(const mpdgram_endpoint* gateway,
                                                   mpdgram_peer_id robot, mpdgram_send_rate* rate,
                                                   size_t rate_size) {
  return guard_call([&] {
    require_peer(require_gateway(gateway), robot);
    write_send_rate(require_gateway(gateway).get_send_rate(PeerId{robot}), rate, rate_size);
  });
}

mpdgram_status mpdgram_client_send(mpdgram_endpoint* client, mpdgram_peer_id peer, const void* data,
                                   size_t size, const mpdgram_send_options* options,
                                   mpdgram_send_result* result) {
  const mpdgram_payload payload{data, size};
  return mpdgram_client_send_batch(client, peer, &payload, 1, options, result);
}

mpdgram_status mpdgram_client_send_batch(mpdgram_endpoint* client, mpdgram_peer_id peer,
                                         const mpdgram_payload* payloads, size_t payload_count,
                                         const mpdgram_send_options* options,
                                         mpdgram_send_result* result) {
  return guard_call([&] {
    const auto batch = read_batch(payloads, payload_count);
    return write_send_result(
        require_client(client).send_batch(PeerId{peer}, batch, read_send_options(options)), result);
  });
}

mpdgram_status mpdgram_client_request_rate_share_sized(mpdgram_endpoint* client,
                                                       mpdgram_peer_id peer,
                                                       uint64_t max_bits_per_second,
                                                       mpdgram_send_rate* rate, size_t rate_size) {
  return guard_call([&] {
    if (peer != MPDGRAM_DEFAULT_PEER) {
      require_peer(require_client(client), peer);
    }
    write_send_rate(require_client(client).request_rate_share(PeerId{peer}, max_bits_per_second),
                    rate, rate_size);
  });
}

}  // extern "C"
}  // namespace mpdgram::api::c
