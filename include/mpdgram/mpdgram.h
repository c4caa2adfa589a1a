// The C API of mpdgram. A program built against this header runs with every later libmpdgram.so.2.
//
// One thread at a time may use an endpoint. Only opening and destroying one can block, and a
// client's wait for its daemon, which its timeouts limit. The application's event loop drives
// it:
//
//     wait until mpdgram_get_descriptor is readable
//     mpdgram_process
//     mpdgram_receive and then mpdgram_poll_event, each while it returns MPDGRAM_OK

#pragma once

#include "mpdgram/mpdgram_types.h"

#ifdef __cplusplus
extern "C" {
#endif

/// Negative values are errors, which mpdgram_get_last_error describes. A function that returns a
/// status reports a null pointer as an error. The other functions require valid pointers.
typedef int32_t mpdgram_status;
enum {
  MPDGRAM_OK = 0,
  MPDGRAM_EMPTY = 1,          ///< No datagram or event is waiting.
  MPDGRAM_REFUSED = 2,        ///< No byte was transmitted, and no outcome event follows.
  MPDGRAM_ERROR_FAILED = -1,  ///< The operation failed. mpdgram_get_last_error_code says why.
  /// A null pointer, an invalid `struct_size` or enumeration value, or the wrong kind of endpoint.
  MPDGRAM_ERROR_INVALID_ARGUMENT = -2,
  MPDGRAM_ERROR_NOT_FOUND = -3,  ///< No peer has the given name or identifier.
  MPDGRAM_ERROR_OUT_OF_MEMORY = -4,
};

/// A robot, a gateway or a client. A function with one of those in its prefix takes that kind only.
typedef struct mpdgram_endpoint mpdgram_endpoint;

/// Returns the version of the loaded library, such as "0.3.0".
const char* mpdgram_get_version(void);
/// Returns the message of the calling thread's latest error. Valid until its next error.
const char* mpdgram_get_last_error(void);
/// Returns the cause of the calling thread's latest error.
mpdgram_error_code mpdgram_get_last_error_code(void);

// Keys.

mpdgram_status mpdgram_generate_private_key(mpdgram_private_key* key);
mpdgram_status mpdgram_load_private_key(const char* path, mpdgram_private_key* key);
/// Creates `path` with mode 0600. Fails if the file exists.
mpdgram_status mpdgram_save_private_key(const char* path, const mpdgram_private_key* key);
mpdgram_status mpdgram_derive_public_key(const mpdgram_private_key* private_key,
                                         mpdgram_public_key* public_key);
mpdgram_status mpdgram_parse_public_key(const char* text, mpdgram_public_key* key);
mpdgram_status mpdgram_format_public_key(const mpdgram_public_key* key,
                                         char text[MPDGRAM_KEY_TEXT_SIZE]);

// Opening and closing.

/// Opens a robot, which keeps a connection to one of its gateways and reconnects after a reset.
mpdgram_status mpdgram_open_robot(const mpdgram_robot_config* config, mpdgram_endpoint** robot);
mpdgram_status mpdgram_open_gateway(const mpdgram_gateway_config* config,
                                    mpdgram_endpoint** gateway);
/// Fills the array `workers` with `worker_count` gateways on one UDP port, for one thread each.
mpdgram_status mpdgram_open_gateway_workers(const mpdgram_gateway_config* config,
                                            size_t worker_count, mpdgram_endpoint** workers);
/// Attaches to a running daemon. mpdgram/client.h describes the behaviour of a client.
mpdgram_status mpdgram_open_client(const mpdgram_client_config* config, mpdgram_endpoint** client);
/// Starts an orderly shutdown. Keep driving `endpoint` until mpdgram_is_closed.
mpdgram_status mpdgram_close(mpdgram_endpoint* endpoint);
bool mpdgram_is_closed(const mpdgram_endpoint* endpoint);
/// Resets the remaining connections, commits the log and frees `endpoint`, which may be null.
void mpdgram_destroy(mpdgram_endpoint* endpoint);

// Every kind of endpoint.

/// Returns a descriptor that is readable while the endpoint has work. Do not read or close it.
int mpdgram_get_descriptor(const mpdgram_endpoint* endpoint);
/// Returns the endpoint's monotonic time in nanoseconds.
int64_t mpdgram_get_time(const mpdgram_endpoint* endpoint);
/// Returns when mpdgram_process is next due, or MPDGRAM_NEVER. The descriptor is readable then.
int64_t mpdgram_get_next_timeout(const mpdgram_endpoint* endpoint);
/// Reads the sockets, runs the expired timers and transmits.
mpdgram_status mpdgram_process(mpdgram_endpoint* endpoint);
/// Takes the next datagram that is provably on time, or returns MPDGRAM_EMPTY. Its payload has up
/// to MPDGRAM_MAX_PAYLOAD_SIZE bytes.
mpdgram_status mpdgram_receive(mpdgram_endpoint* endpoint, mpdgram_datagram* datagram);
/// Takes the next event, or returns MPDGRAM_EMPTY.
mpdgram_status mpdgram_poll_event(mpdgram_endpoint* endpoint, mpdgram_event* event);
/// The name in `identity` is valid until the next call of this function on `endpoint`.
mpdgram_status mpdgram_get_peer(mpdgram_endpoint* endpoint, mpdgram_peer_id peer,
                                mpdgram_peer* identity);
/// `*statistics` is valid until the next call of this function on `endpoint`.
mpdgram_status mpdgram_get_statistics(mpdgram_endpoint* endpoint,
                                      const mpdgram_statistics** statistics);

// Robots. A send returns MPDGRAM_OK or MPDGRAM_REFUSED; its `options` and `result` may be null.

mpdgram_status mpdgram_robot_send(mpdgram_endpoint* robot, const void* data, size_t size,
                                  const mpdgram_send_options* options, mpdgram_send_result* result);
/// Admits all `payload_count` datagrams or none of them.
mpdgram_status mpdgram_robot_send_batch(mpdgram_endpoint* robot, const mpdgram_payload* payloads,
                                        size_t payload_count, const mpdgram_send_options* options,
                                        mpdgram_send_result* result);
/// These settings apply to the current connection and to later ones.
mpdgram_status mpdgram_robot_set_profile(mpdgram_endpoint* robot, mpdgram_profile profile);
mpdgram_status mpdgram_robot_set_weight(mpdgram_endpoint* robot, uint32_t weight);
mpdgram_status mpdgram_robot_set_path_priority(mpdgram_endpoint* robot, const char* path_name,
                                               uint32_t priority);
/// Reports a link state that the kernel does not know, such as a modem's loss of registration.
mpdgram_status mpdgram_robot_set_path_available(mpdgram_endpoint* robot, const char* path_name,
                                                bool is_available);
/// Reports the IP bytes that wait in the modem of a path. A report is used for 100 ms.
mpdgram_status mpdgram_robot_report_path_queue(mpdgram_endpoint* robot, const char* path_name,
                                               size_t queued_bytes);

// Gateways. Sends behave as on a robot.

mpdgram_status mpdgram_gateway_send(mpdgram_endpoint* gateway, mpdgram_peer_id robot,
                                    const void* data, size_t size,
                                    const mpdgram_send_options* options,
                                    mpdgram_send_result* result);
mpdgram_status mpdgram_gateway_send_batch(mpdgram_endpoint* gateway, mpdgram_peer_id robot,
                                          const mpdgram_payload* payloads, size_t payload_count,
                                          const mpdgram_send_options* options,
                                          mpdgram_send_result* result);
mpdgram_status mpdgram_gateway_find_robot(const mpdgram_endpoint* gateway, const char* name,
                                          mpdgram_peer_id* robot);
/// Sets `*address` to "IP_ADDRESS:PORT", which is valid until `gateway` is destroyed.
mpdgram_status mpdgram_gateway_get_listen_address(const mpdgram_endpoint* gateway,
                                                  const char** address);
/// These settings last until the robot's current connection ends. They fail without one.
mpdgram_status mpdgram_gateway_set_profile(mpdgram_endpoint* gateway, mpdgram_peer_id robot,
                                           mpdgram_profile profile);
mpdgram_status mpdgram_gateway_set_weight(mpdgram_endpoint* gateway, mpdgram_peer_id robot,
                                          uint32_t weight);
/// Replaces the authorized robots, and resets the connections of those that are not listed.
mpdgram_status mpdgram_gateway_set_robots(mpdgram_endpoint* gateway, const mpdgram_peer* robots,
                                          size_t robot_count);
/// Publishes a gateway list to the robots. `signed_text` is the content of a file that `mpdgram
/// sign` has signed with a key of the configuration's `authorities`. Each worker needs the call.
mpdgram_status mpdgram_gateway_set_signed_list(mpdgram_endpoint* gateway, const char* signed_text);
/// Always fails, because robots accept only signed lists. Use mpdgram_gateway_set_signed_list.
mpdgram_status mpdgram_gateway_set_gateway_list(mpdgram_endpoint* gateway,
                                                const mpdgram_gateway_list* list);

// Clients. Sends behave as on a robot. `peer` may be MPDGRAM_DEFAULT_PEER unless the daemon is a
// gateway.

mpdgram_status mpdgram_client_send(mpdgram_endpoint* client, mpdgram_peer_id peer, const void* data,
                                   size_t size, const mpdgram_send_options* options,
                                   mpdgram_send_result* result);
mpdgram_status mpdgram_client_send_batch(mpdgram_endpoint* client, mpdgram_peer_id peer,
                                         const mpdgram_payload* payloads, size_t payload_count,
                                         const mpdgram_send_options* options,
                                         mpdgram_send_result* result);
/// Gets this client's share of the rate, or the whole rate if `max_bits_per_second` is 0. Call it
/// through mpdgram_client_request_rate_share or mpdgram_client_get_send_rate.
mpdgram_status mpdgram_client_request_rate_share_sized(mpdgram_endpoint* client,
                                                       mpdgram_peer_id peer,
                                                       uint64_t max_bits_per_second,
                                                       mpdgram_send_rate* rate, size_t rate_size);
mpdgram_status mpdgram_client_find_peer(const mpdgram_endpoint* client, const char* name,
                                        mpdgram_peer_id* peer);
/// Fails while `client` is not attached to its daemon, with the cause of the latest failure.
mpdgram_status mpdgram_client_check_attachment(const mpdgram_endpoint* client);
mpdgram_status mpdgram_client_is_gateway_client(const mpdgram_endpoint* client, bool* result);

// For the client of an operator daemon that was started without a robot. Each call waits up to 5 s
// for the daemon, and MPDGRAM_EVENT_ACCESS_CHANGE reports the result. `robot` may be null.

/// Also releases the lease of any other robot.
mpdgram_status mpdgram_client_acquire_lease(mpdgram_endpoint* client, const char* robot_name,
                                            mpdgram_peer_id* robot);
/// Releases no other robot than `robot_name`, unless that is null.
mpdgram_status mpdgram_client_release_lease(mpdgram_endpoint* client, const char* robot_name);
mpdgram_status mpdgram_client_observe_robot(mpdgram_endpoint* client, const char* robot_name,
                                            mpdgram_peer_id* robot);
mpdgram_status mpdgram_client_unobserve_robot(mpdgram_endpoint* client, const char* robot_name);

// For the client of a robot daemon, as on a robot. The first two wait up to 5 s for the daemon, and
// last for `lifetime_ns`: at most 10 minutes, or 10 s with MPDGRAM_UNSET.

mpdgram_status mpdgram_client_set_path_priority(mpdgram_endpoint* client, const char* path_name,
                                                uint32_t priority, int64_t lifetime_ns);
mpdgram_status mpdgram_client_set_path_available(mpdgram_endpoint* client, const char* path_name,
                                                 bool is_available, int64_t lifetime_ns);
mpdgram_status mpdgram_client_report_path_queue(mpdgram_endpoint* client, const char* path_name,
                                                size_t queued_bytes);

// mpdgram_send_rate can grow, so call these through the macros, which pass the caller's size of it.

mpdgram_status mpdgram_robot_get_send_rate_sized(const mpdgram_endpoint* robot,
                                                 mpdgram_send_rate* rate, size_t rate_size);
mpdgram_status mpdgram_gateway_get_send_rate_sized(const mpdgram_endpoint* gateway,
                                                   mpdgram_peer_id robot, mpdgram_send_rate* rate,
                                                   size_t rate_size);
// NOLINTBEGIN(readability-identifier-naming)
#define mpdgram_robot_get_send_rate(robot, rate) \
  mpdgram_robot_get_send_rate_sized(robot, rate, sizeof(mpdgram_send_rate))
#define mpdgram_gateway_get_send_rate(gateway, robot, rate) \
  mpdgram_gateway_get_send_rate_sized(gateway, robot, rate, sizeof(mpdgram_send_rate))
#define mpdgram_client_request_rate_share(client, peer, max_bits_per_second, rate) \
  mpdgram_client_request_rate_share_sized(client, peer, max_bits_per_second, rate, \
                                          sizeof(mpdgram_send_rate))
#define mpdgram_client_get_send_rate(client, peer, rate) \
  mpdgram_client_request_rate_share(client, peer, 0, rate)
// NOLINTEND(readability-identifier-naming)

// The names of enumeration values, as static strings. An unknown value has the name "invalid".

const char* mpdgram_get_error_code_name(mpdgram_error_code value);
const char* mpdgram_get_priority_name(mpdgram_priority value);
const char* mpdgram_get_profile_name(mpdgram_profile value);
const char* mpdgram_get_scheduler_name(mpdgram_scheduler_kind value);
const char* mpdgram_get_congestion_name(mpdgram_congestion_kind value);
const char* mpdgram_get_reorder_name(mpdgram_reorder_kind value);
const char* mpdgram_get_outcome_name(mpdgram_outcome value);
const char* mpdgram_get_refusal_reason_name(mpdgram_refusal_reason value);
const char* mpdgram_get_reset_reason_name(mpdgram_reset_reason value);
const char* mpdgram_get_rejection_reason_name(mpdgram_rejection_reason value);
const char* mpdgram_get_path_status_name(mpdgram_path_status value);
const char* mpdgram_get_drop_reason_name(mpdgram_drop_reason value);
const char* mpdgram_get_access_state_name(mpdgram_access_state value);

mpdgram_status mpdgram_parse_priority(const char* name, mpdgram_priority* value);
mpdgram_status mpdgram_parse_profile(const char* name, mpdgram_profile* value);
mpdgram_status mpdgram_parse_scheduler(const char* name, mpdgram_scheduler_kind* value);
mpdgram_status mpdgram_parse_congestion(const char* name, mpdgram_congestion_kind* value);
mpdgram_status mpdgram_parse_reorder(const char* name, mpdgram_reorder_kind* value);

#ifdef __cplusplus
}
#endif
