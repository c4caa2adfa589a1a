// The constants and structures of the C API. Include mpdgram/mpdgram.h instead of this file.
//
// A structure that starts with `struct_size` must be initialized with its MPDGRAM_*_INIT macro.
// Later versions append members to such structures, to those that the library allocates, and to
// mpdgram_gateway_address and mpdgram_send_rate. They also append values to the enumerations. All
// other layouts and values are final, and so are the sizes that a program may allocate by.

#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#define MPDGRAM_KEY_SIZE 32
/// The size of a public key in base64, with the terminating null character.
#define MPDGRAM_KEY_TEXT_SIZE 45
/// The largest payload, sent or received. One that exceeds a packet is split, and delivered whole
/// or not at all.
#define MPDGRAM_MAX_PAYLOAD_SIZE 262208
#define MPDGRAM_MAX_MESSAGE_SIZE MPDGRAM_MAX_PAYLOAD_SIZE
/// No packet carries more. mpdgram_connection_statistics has the current limit.
#define MPDGRAM_MAX_FRAGMENT_SIZE 1400
/// The most datagrams in one batch, and the most bytes in all of their payloads.
#define MPDGRAM_MAX_BATCH_SIZE 1024
#define MPDGRAM_MAX_BATCH_BYTES 2097152
#define MPDGRAM_DEFAULT_LIFETIME_NS INT64_C(150000000)
#define MPDGRAM_DEFAULT_PATH_PRIORITY 3
#define MPDGRAM_DEFAULT_MAX_CONNECTIONS 4096
#define MPDGRAM_DEFAULT_REPLY_TIMEOUT_NS INT64_C(20000000)
/// For a client, the one peer of a robot or operator daemon.
#define MPDGRAM_DEFAULT_PEER UINT32_MAX
/// The expiry time of a timer that is not armed.
#define MPDGRAM_NEVER INT64_MAX
/// The value of an optional time or duration that is absent.
#define MPDGRAM_UNSET INT64_MIN
/// The `first_sequence` of a client's outcome if its daemon ended before it reported one.
#define MPDGRAM_NO_SEQUENCE UINT64_MAX

// Each enumeration has the values and meanings of the C++ enumeration with the same name.

typedef uint32_t mpdgram_error_code;
enum {
  MPDGRAM_CODE_INVALID_ARGUMENT,
  MPDGRAM_CODE_INVALID_KEY,
  MPDGRAM_CODE_NOT_FOUND,
  MPDGRAM_CODE_ALREADY_EXISTS,
  MPDGRAM_CODE_PERMISSION_DENIED,
  MPDGRAM_CODE_ADDRESS_IN_USE,
  MPDGRAM_CODE_ADDRESS_UNAVAILABLE,
  MPDGRAM_CODE_UNRESOLVED_HOST,
  MPDGRAM_CODE_STATE_DIRECTORY_IN_USE,
  MPDGRAM_CODE_NOT_CONNECTED,
  MPDGRAM_CODE_RESOURCE_EXHAUSTED,
  MPDGRAM_CODE_SYSTEM,
};

typedef uint32_t mpdgram_priority;
enum { MPDGRAM_PRIORITY_HIGH, MPDGRAM_PRIORITY_NORMAL, MPDGRAM_PRIORITY_LOW };

typedef uint32_t mpdgram_profile;
enum { MPDGRAM_PROFILE_RESILIENT, MPDGRAM_PROFILE_LOW_LATENCY, MPDGRAM_PROFILE_ECONOMY };

typedef uint32_t mpdgram_scheduler_kind;
enum { MPDGRAM_SCHEDULER_DEADLINE, MPDGRAM_SCHEDULER_LOWEST_RTT, MPDGRAM_SCHEDULER_ROUND_ROBIN };

typedef uint32_t mpdgram_congestion_kind;
enum { MPDGRAM_CONGESTION_DELAY_TARGET, MPDGRAM_CONGESTION_CCID2 };

typedef uint32_t mpdgram_reorder_kind;
enum { MPDGRAM_REORDER_DEADLINE, MPDGRAM_REORDER_FIXED_TIMEOUT, MPDGRAM_REORDER_NONE };

typedef uint32_t mpdgram_outcome;
enum { MPDGRAM_OUTCOME_DELIVERED, MPDGRAM_OUTCOME_REFUSED, MPDGRAM_OUTCOME_UNKNOWN };

typedef uint32_t mpdgram_refusal_reason;
enum {
  MPDGRAM_REFUSAL_WOULD_BLOCK,
  MPDGRAM_REFUSAL_NOT_CONNECTED,
  MPDGRAM_REFUSAL_NO_USABLE_PATH,
  MPDGRAM_REFUSAL_PATHS_TOO_SLOW,
  MPDGRAM_REFUSAL_EXPIRED,
  MPDGRAM_REFUSAL_TOO_LARGE,
  MPDGRAM_REFUSAL_INVALID_ARGUMENT,
  MPDGRAM_REFUSAL_NOT_LEASE_HOLDER,
};

typedef uint32_t mpdgram_reset_reason;
enum {
  MPDGRAM_RESET_CLOSED,
  MPDGRAM_RESET_CLOSED_BY_PEER,
  MPDGRAM_RESET_TIMEOUT,
  MPDGRAM_RESET_GATEWAY_FAILED,
  MPDGRAM_RESET_PEER_RESTARTED,
  MPDGRAM_RESET_SUPERSEDED,
  MPDGRAM_RESET_DRAINED,
  MPDGRAM_RESET_REVOKED,
  MPDGRAM_RESET_PROTOCOL_ERROR,
  MPDGRAM_RESET_DAEMON_LOST,
};

typedef uint32_t mpdgram_rejection_reason;
enum {
  MPDGRAM_REJECTION_UNAUTHORIZED,
  MPDGRAM_REJECTION_FULL,
  MPDGRAM_REJECTION_DRAINING,
  MPDGRAM_REJECTION_UNSUPPORTED_VERSION,
  MPDGRAM_REJECTION_DUPLICATE_KEY,
};

typedef uint32_t mpdgram_path_status;
enum {
  MPDGRAM_PATH_ACTIVE,
  MPDGRAM_PATH_LINK_DOWN,
  MPDGRAM_PATH_NO_ROUTE,
  MPDGRAM_PATH_JOINING,
  MPDGRAM_PATH_DISABLED,
  MPDGRAM_PATH_STANDBY,
  MPDGRAM_PATH_SUSPECT,
  MPDGRAM_PATH_FAILED,
  MPDGRAM_PATH_LOSSY,
  MPDGRAM_PATH_SLOW,
  MPDGRAM_PATH_SOCKET_ERROR,
};

typedef uint32_t mpdgram_drop_reason;
enum {
  MPDGRAM_DROP_MALFORMED,
  MPDGRAM_DROP_UNKNOWN_CONNECTION,
  MPDGRAM_DROP_UNAUTHENTICATED,
  MPDGRAM_DROP_REPLAYED,
  MPDGRAM_DROP_SEQUENCE_INVALID,
  MPDGRAM_DROP_UNAUTHORIZED_KEY,
  MPDGRAM_DROP_UNSUPPORTED_VERSION,
  MPDGRAM_DROP_STALE_EPOCH,
  MPDGRAM_DROP_GATEWAY_FULL,
  MPDGRAM_DROP_RATE_LIMITED,
  MPDGRAM_DROP_EXPIRED,
  MPDGRAM_DROP_AFTER_GAP,
  MPDGRAM_DROP_BUFFER_FULL,
};

typedef uint32_t mpdgram_access_state;
enum {
  MPDGRAM_ACCESS_NONE,
  MPDGRAM_ACCESS_PENDING,  ///< Requested or interrupted.
  MPDGRAM_ACCESS_ACTIVE,
};

typedef uint32_t mpdgram_event_type;
enum {
  MPDGRAM_EVENT_CONNECTED,      ///< A connection is established, and sending is possible.
  MPDGRAM_EVENT_RESET,          ///< The last event of a connection.
  MPDGRAM_EVENT_REJECTED,       ///< A gateway rejected the handshake. The robot keeps trying.
  MPDGRAM_EVENT_REACHABILITY,   ///< The peer became silent on every path, or was heard again.
  MPDGRAM_EVENT_GAP,            ///< Datagrams from the peer were lost or late.
  MPDGRAM_EVENT_OUTCOME,        ///< The one outcome of accepted datagrams.
  MPDGRAM_EVENT_WRITABLE,       ///< There is capacity again after a would-block refusal.
  MPDGRAM_EVENT_PATH_TABLE,     ///< The path state that both ends agree on has changed.
  MPDGRAM_EVENT_LEASE_CHANGE,   ///< For a client: the holder of a robot's lease has changed.
  MPDGRAM_EVENT_LOSS_HINT,      ///< Sent datagrams were probably lost or late. Not an outcome.
  MPDGRAM_EVENT_READ_CHANNELS,  ///< For a robot: the channels that anyone reads at the far end.
  MPDGRAM_EVENT_ACCESS_CHANGE,  ///< For an operator's client: its lease or observation of a robot.
  MPDGRAM_EVENT_LINK_QUALITY,   ///< For an operator's client: the state of a robot's links.
};

/// Initially the index into `gateways` or `robots`. Later peers get the following values.
typedef uint32_t mpdgram_peer_id;

typedef struct mpdgram_public_key {
  uint8_t bytes[MPDGRAM_KEY_SIZE];
} mpdgram_public_key;

typedef struct mpdgram_private_key {
  uint8_t bytes[MPDGRAM_KEY_SIZE];
} mpdgram_private_key;

typedef struct mpdgram_peer {
  const char* name;
  mpdgram_public_key public_key;
} mpdgram_peer;

// Configuration. The library copies it, and treats a null string as an empty one.

typedef struct mpdgram_policy {
  size_t struct_size;
  mpdgram_profile profile;
  uint32_t weight;  ///< The relative share of a congested bottleneck, from 1 to 64.
  mpdgram_scheduler_kind scheduler;
  mpdgram_congestion_kind congestion;
  mpdgram_reorder_kind reorder;
  int64_t stated_clock_error_ns;  ///< Optional: the guaranteed accuracy of the wall clock.
  uint32_t dscp;  ///< The Differentiated Services code point of all packets, up to 63.
} mpdgram_policy;
#define MPDGRAM_POLICY_INIT                                                           \
  {                                                                                   \
    sizeof(mpdgram_policy), MPDGRAM_PROFILE_RESILIENT, 1, MPDGRAM_SCHEDULER_DEADLINE, \
        MPDGRAM_CONGESTION_DELAY_TARGET, MPDGRAM_REORDER_DEADLINE, MPDGRAM_UNSET, 0   \
  }

/// Use an initializer: the default of each future member is zero.
typedef struct mpdgram_gateway_address {
  mpdgram_public_key public_key;
  const char* address;  ///< "HOST:PORT".
} mpdgram_gateway_address;

/// Only for mpdgram_gateway_set_gateway_list, which always fails.
typedef struct mpdgram_gateway_list {
  size_t struct_size;
  uint64_t version;  ///< Not 0, and greater after each change.
  const mpdgram_gateway_address* gateways;
  size_t gateway_count;
  size_t gateway_size;  ///< The size of an element of `gateways`.
  const mpdgram_public_key* revoked_keys;
  size_t revoked_key_count;
} mpdgram_gateway_list;
#define MPDGRAM_GATEWAY_LIST_INIT \
  { sizeof(mpdgram_gateway_list), 0, NULL, 0, sizeof(mpdgram_gateway_address), NULL, 0 }

typedef struct mpdgram_path_config {
  size_t struct_size;
  const char* name;
  const char* device;  ///< An interface name or a pattern such as "wwan*". Null: as routed.
  const char* bind;    ///< A local IP address, with an optional port. Null: any.
  uint32_t priority;   ///< 0 unused, 1 standby, 2 secondary, 3 to 15 primary.
  bool is_metered;
  /// UDP relays ("HOST:PORT") that replace the gateways' addresses: one for all, or one for each.
  const char* const* via;
  size_t via_count;
  bool reads_socket_queue;  ///< Set it if packets wait in a qdisc or driver of this host.
} mpdgram_path_config;
#define MPDGRAM_PATH_CONFIG_INIT                                                                  \
  {                                                                                               \
    sizeof(mpdgram_path_config), NULL, NULL, NULL, MPDGRAM_DEFAULT_PATH_PRIORITY, false, NULL, 0, \
        false                                                                                     \
  }

typedef struct mpdgram_robot_config {
  size_t struct_size;
  const mpdgram_private_key* private_key;
  const char* state_directory;  ///< Holds the logs and the epoch counter. Created if missing.
  const mpdgram_gateway_address* gateways;
  size_t gateway_count;
  const mpdgram_path_config* paths;
  size_t path_count;
  const mpdgram_policy* policy;  ///< Null: the defaults.
  const char* capture_file;      ///< A pcap file for every packet. Null: no capture.
  int64_t log_retention_s;       ///< Optional: the age at which log segments are deleted.
  size_t gateway_size;           ///< The size of an element of `gateways`.
  /// The keys that may sign the fleet's gateway list. A key can revoke those before it.
  const mpdgram_public_key* authorities;
  size_t authority_count;
  const char* fleet_name;  ///< The `fleet` line of that list. Null: it has none.
} mpdgram_robot_config;
#define MPDGRAM_ROBOT_CONFIG_INIT                                                          \
  {                                                                                        \
    sizeof(mpdgram_robot_config), NULL, NULL, NULL, 0, NULL, 0, NULL, NULL, MPDGRAM_UNSET, \
        sizeof(mpdgram_gateway_address), NULL, 0, NULL                                     \
  }

typedef struct mpdgram_gateway_config {
  size_t struct_size;
  const mpdgram_private_key* private_key;
  /// Keys that robots may still know this gateway by, while `private_key` replaces them.
  const mpdgram_private_key* previous_private_keys;
  size_t previous_private_key_count;
  const char* state_directory;              ///< Holds the logs. Created if missing.
  const char* listen;                       ///< "HOST:PORT".
  const char* const* advertised_addresses;  ///< Further IP addresses of this gateway.
  size_t advertised_address_count;
  const mpdgram_peer* robots;
  size_t robot_count;
  size_t max_connections;
  const mpdgram_policy* policy;  ///< Null: the defaults.
  const char* capture_file;      ///< A pcap file for every packet. Null: no capture.
  int64_t log_retention_s;       ///< Optional: the age at which log segments are deleted.
  /// The keys that may sign the fleet's gateway list. A key can revoke those before it.
  const mpdgram_public_key* authorities;
  size_t authority_count;
  const char* fleet_name;  ///< The `fleet` line of that list. Null: it has none.
} mpdgram_gateway_config;
#define MPDGRAM_GATEWAY_CONFIG_INIT                                               \
  {                                                                               \
    sizeof(mpdgram_gateway_config), NULL, NULL, 0, NULL, NULL, NULL, 0, NULL, 0,  \
        MPDGRAM_DEFAULT_MAX_CONNECTIONS, NULL, NULL, MPDGRAM_UNSET, NULL, 0, NULL \
  }

typedef struct mpdgram_client_config {
  size_t struct_size;
  const char* socket_path;  ///< The daemon's client socket, or its directory.
  const uint8_t* channels;  ///< The channels to receive.
  size_t channel_count;
  const char* const* robots;  ///< The only robots to see, of a daemon with many. None: all.
  size_t robot_count;
  int64_t reply_timeout_ns;   ///< How long a send or a rate query waits for the daemon's reply.
  bool allows_absent_daemon;  ///< Opening succeeds without a daemon, and the client attaches later.
} mpdgram_client_config;
#define MPDGRAM_CLIENT_CONFIG_INIT \
  { sizeof(mpdgram_client_config), NULL, NULL, 0, NULL, 0, MPDGRAM_DEFAULT_REPLY_TIMEOUT_NS, false }

// Datagrams and events. Times are in nanoseconds on the clock of mpdgram_get_time.

typedef struct mpdgram_payload {
  const void* data;
  size_t size;
} mpdgram_payload;

typedef struct mpdgram_send_options {
  size_t struct_size;
  uint8_t channel;
  mpdgram_priority priority;
  int64_t lifetime_ns;      ///< From 1 ms to 2 s.
  int64_t capture_time_ns;  ///< Optional: when the age starts. Default: the time of the call.
  /// Returned as mpdgram_event::first_token, or 0 for none. A batch has consecutive tokens.
  uint64_t token;
  /// If it differs, a datagram may overtake an earlier one of the same channel.
  uint16_t subchannel;
} mpdgram_send_options;
#define MPDGRAM_SEND_OPTIONS_INIT                                                          \
  {                                                                                        \
    sizeof(mpdgram_send_options), 0, MPDGRAM_PRIORITY_NORMAL, MPDGRAM_DEFAULT_LIFETIME_NS, \
        MPDGRAM_UNSET, 0, 0                                                                \
  }

typedef struct mpdgram_send_result {
  uint64_t first_send_id;                 ///< The other datagrams of a batch follow consecutively.
  mpdgram_refusal_reason refusal_reason;  ///< If the call returned MPDGRAM_REFUSED.
} mpdgram_send_result;

typedef struct mpdgram_send_rate {
  uint64_t bits_per_second;     ///< The payload rate that an encoder should not exceed.
  bool is_application_limited;  ///< If true, the capacity of the paths may be higher.
} mpdgram_send_rate;

typedef struct mpdgram_datagram {
  size_t struct_size;
  mpdgram_peer_id peer;
  uint8_t channel;
  uint64_t epoch;
  uint64_t sequence;
  int64_t age_bound_ns;           ///< An upper bound on the time since capture.
  int64_t remaining_lifetime_ns;  ///< A lower bound on the time until the deadline.
  mpdgram_payload payload;        ///< Valid until the next mpdgram_receive on the endpoint.
  mpdgram_priority priority;
  bool starts_batch;  ///< The datagram was the first of its batch.
  bool ends_batch;    ///< The datagram was the last of its batch.
} mpdgram_datagram;
#define MPDGRAM_DATAGRAM_INIT \
  { sizeof(mpdgram_datagram), 0, 0, 0, 0, 0, 0, {NULL, 0}, 0, false, false }

typedef struct mpdgram_subflow {
  uint16_t subflow_id;
  uint8_t address_id;
  uint8_t priority;
} mpdgram_subflow;

typedef struct mpdgram_advertised_address {
  uint8_t address_id;
  const char* address;
} mpdgram_advertised_address;

typedef struct mpdgram_path_table {
  const mpdgram_subflow* subflows;
  size_t subflow_count;
  const mpdgram_advertised_address* gateway_addresses;
  size_t gateway_address_count;
} mpdgram_path_table;

typedef struct mpdgram_path_quality {
  const char* name;
  mpdgram_path_status status;
  int64_t rtt_ns;
  double loss_ratio;
} mpdgram_path_quality;

typedef struct mpdgram_link_quality {
  const mpdgram_path_quality* const* paths;  ///< The robot's, as it reports them.
  size_t path_count;
  uint64_t bits_per_second;  ///< The robot's send rate.
  int64_t robot_rtt_ns;      ///< Between the robot and its gateway.
  int64_t operator_rtt_ns;   ///< Between that gateway and the operator's daemon.
} mpdgram_link_quality;

/// A notification about the connection with `epoch` to `peer`. Each comment names the types of
/// event that set the member. Ignore an event of an unknown type.
typedef struct mpdgram_event {
  size_t struct_size;
  mpdgram_event_type type;
  mpdgram_peer_id peer;
  uint64_t epoch;
  uint64_t count;                             ///< GAP, OUTCOME, LOSS_HINT: how many datagrams.
  uint64_t first_sequence;                    ///< GAP, LOSS_HINT, and OUTCOME unless refused.
  uint64_t first_send_id;                     ///< OUTCOME and LOSS_HINT.
  mpdgram_outcome outcome;                    ///< OUTCOME.
  mpdgram_refusal_reason refusal_reason;      ///< OUTCOME if refused.
  mpdgram_reset_reason reset_reason;          ///< RESET.
  mpdgram_rejection_reason rejection_reason;  ///< REJECTED.
  bool is_reachable;                          ///< REACHABILITY.
  /// PATH_TABLE. Valid until the next mpdgram_poll_event on the endpoint.
  const mpdgram_path_table* path_table;
  /// LEASE_CHANGE. Empty if nobody holds the lease. Valid as long as `path_table`.
  const char* operator_name;
  uint64_t first_token;  ///< OUTCOME and LOSS_HINT. See mpdgram_send_options::token.
  /// RESET. The robot had already moved to another gateway, so its traffic was not interrupted.
  bool is_planned_move;
  /// READ_CHANNELS: `count` channels, sorted. Valid as long as `path_table`.
  const uint8_t* channels;
  /// OUTCOME if unknown. A daemon has sent the datagrams in time to a plain UDP socket.
  bool is_forwarded;
  mpdgram_access_state lease;        ///< ACCESS_CHANGE.
  mpdgram_access_state observation;  ///< ACCESS_CHANGE.
  /// ACCESS_CHANGE: why one of the two has ended or cannot start. Valid as long as `path_table`.
  const char* error;
  const mpdgram_link_quality* link_quality;  ///< LINK_QUALITY. Valid as long as `path_table`.
  /// READ_CHANNELS: those of `channels` that may have a new reader. Valid as long as `path_table`.
  const uint8_t* new_channels;
  size_t new_channel_count;
} mpdgram_event;
#define MPDGRAM_EVENT_INIT                                                                         \
  {                                                                                                \
    sizeof(mpdgram_event), 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, false, NULL, NULL, 0, false, NULL, false, \
        0, 0, NULL, NULL, NULL, 0                                                                  \
  }

// Statistics, which the library allocates. mpdgram/statistics.h describes the members.

typedef struct mpdgram_datagram_counters {
  uint64_t sent;
  uint64_t acknowledged;
  uint64_t unknown;
  uint64_t delivered;
  uint64_t missed;
  const uint64_t* refused;  ///< Indexed by mpdgram_refusal_reason.
  size_t refusal_reason_count;
  const uint64_t* dropped;  ///< Indexed by mpdgram_drop_reason.
  size_t drop_reason_count;
  uint64_t forwarded;
} mpdgram_datagram_counters;

typedef struct mpdgram_path_statistics {
  const char* name;
  const char* remote_address;
  mpdgram_path_status status;
  uint16_t subflow_id;
  uint8_t priority;
  bool has_shared_bottleneck;
  int64_t smoothed_rtt_ns;
  int64_t min_rtt_ns;
  int64_t queue_delay_ns;
  double loss_ratio;
  uint64_t congestion_window_bytes;  ///< The rate limit, or else the capacity, times the RTT.
  uint64_t bytes_in_flight;
  size_t max_payload_size;
  uint64_t datagrams_sent;
  uint64_t packets_sent;
  uint64_t packets_received;
  uint64_t packets_lost;
  uint64_t bytes_sent;
  uint64_t bytes_received;
  int64_t receive_silence_ns;
  const char* socket_error;  ///< The cause of MPDGRAM_PATH_SOCKET_ERROR, or empty.
} mpdgram_path_statistics;

typedef struct mpdgram_connection_statistics {
  mpdgram_peer_id peer;
  uint64_t epoch;
  mpdgram_profile profile;
  uint8_t weight;
  bool is_reachable;
  size_t max_payload_size;
  /// The first members of `*rate`.
  struct {
    uint64_t bits_per_second;
    bool is_application_limited;
  } send_rate;
  const mpdgram_datagram_counters* datagrams;
  const mpdgram_path_statistics* const* paths;
  size_t path_count;
  const mpdgram_send_rate* rate;
  uint64_t gateway_list_version;
  bool uses_previous_key;
  const char* peer_version;  ///< The peer's release of mpdgram, such as "0.2.0".
  bool has_conflicting_gateway_list;
  bool has_duplicate_peer;
} mpdgram_connection_statistics;

typedef struct mpdgram_statistics {
  const mpdgram_datagram_counters* datagrams;
  uint64_t connections_established;
  const uint64_t* resets;  ///< Indexed by mpdgram_reset_reason.
  size_t reset_reason_count;
  uint64_t socket_receive_drops;
  uint64_t socket_send_errors;
  int64_t log_delay_ns;
  uint64_t log_failed_commits;
  const char* log_error;
  const mpdgram_connection_statistics* const* connections;
  size_t connection_count;
  const mpdgram_path_statistics* const* unconnected_paths;
  size_t unconnected_path_count;
  uint64_t gateway_list_version;
  uint64_t throttled_connections;
  uint64_t clock_steps;
  const char* state_error;
} mpdgram_statistics;
