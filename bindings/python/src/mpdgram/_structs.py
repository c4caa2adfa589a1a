"""The structures of mpdgram/mpdgram_types.h, with their C names."""

from ctypes import (
    POINTER,
    Structure,
    c_bool,
    c_char,
    c_char_p,
    c_double,
    c_int64,
    c_size_t,
    c_uint8,
    c_uint16,
    c_uint32,
    c_uint64,
)

KEY_SIZE = 32
KEY_TEXT_SIZE = 45
MAX_FRAGMENT_SIZE = 1400
MAX_MESSAGE_SIZE = 256 * 1024 + 64
MAX_BATCH_SIZE = 1024
MAX_BATCH_BYTES = 2 << 20
DEFAULT_LIFETIME_NS = 150_000_000
DEFAULT_PATH_PRIORITY = 3
DEFAULT_MAX_CONNECTIONS = 4096
DEFAULT_REPLY_TIMEOUT_NS = 20_000_000
DEFAULT_PEER = 2**32 - 1
NEVER = 2**63 - 1
UNSET = -(2**63)


class mpdgram_public_key(Structure):
    _fields_ = [
        ("bytes", c_uint8 * KEY_SIZE),
    ]


class mpdgram_private_key(Structure):
    _fields_ = [
        ("bytes", c_uint8 * KEY_SIZE),
    ]


class mpdgram_peer(Structure):
    _fields_ = [
        ("name", c_char_p),
        ("public_key", mpdgram_public_key),
    ]


class mpdgram_policy(Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("profile", c_uint32),
        ("weight", c_uint32),
        ("scheduler", c_uint32),
        ("congestion", c_uint32),
        ("reorder", c_uint32),
        ("stated_clock_error_ns", c_int64),
        ("dscp", c_uint32),
    ]


class mpdgram_gateway_address(Structure):
    _fields_ = [
        ("public_key", mpdgram_public_key),
        ("address", c_char_p),
    ]


class mpdgram_gateway_list(Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("version", c_uint64),
        ("gateways", POINTER(mpdgram_gateway_address)),
        ("gateway_count", c_size_t),
        ("gateway_size", c_size_t),
        ("revoked_keys", POINTER(mpdgram_public_key)),
        ("revoked_key_count", c_size_t),
    ]


class mpdgram_path_config(Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("name", c_char_p),
        ("device", c_char_p),
        ("bind", c_char_p),
        ("priority", c_uint32),
        ("is_metered", c_bool),
        ("via", POINTER(c_char_p)),
        ("via_count", c_size_t),
    ]


class mpdgram_robot_config(Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("private_key", POINTER(mpdgram_private_key)),
        ("state_directory", c_char_p),
        ("gateways", POINTER(mpdgram_gateway_address)),
        ("gateway_count", c_size_t),
        ("paths", POINTER(mpdgram_path_config)),
        ("path_count", c_size_t),
        ("policy", POINTER(mpdgram_policy)),
        ("capture_file", c_char_p),
        ("log_retention_s", c_int64),
        ("gateway_size", c_size_t),
    ]


class mpdgram_gateway_config(Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("private_key", POINTER(mpdgram_private_key)),
        ("previous_private_keys", POINTER(mpdgram_private_key)),
        ("previous_private_key_count", c_size_t),
        ("state_directory", c_char_p),
        ("listen", c_char_p),
        ("advertised_addresses", POINTER(c_char_p)),
        ("advertised_address_count", c_size_t),
        ("robots", POINTER(mpdgram_peer)),
        ("robot_count", c_size_t),
        ("max_connections", c_size_t),
        ("policy", POINTER(mpdgram_policy)),
        ("capture_file", c_char_p),
        ("log_retention_s", c_int64),
    ]


class mpdgram_client_config(Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("socket_path", c_char_p),
        ("channels", c_char_p),
        ("channel_count", c_size_t),
        ("robots", POINTER(c_char_p)),
        ("robot_count", c_size_t),
        ("reply_timeout_ns", c_int64),
        ("allows_absent_daemon", c_bool),
    ]


class mpdgram_payload(Structure):
    _fields_ = [
        ("data", POINTER(c_char)),
        ("size", c_size_t),
    ]


class mpdgram_send_options(Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("channel", c_uint8),
        ("priority", c_uint32),
        ("lifetime_ns", c_int64),
        ("capture_time_ns", c_int64),
        ("token", c_uint64),
        ("subchannel", c_uint16),
    ]


class mpdgram_send_result(Structure):
    _fields_ = [
        ("first_send_id", c_uint64),
        ("refusal_reason", c_uint32),
    ]


class mpdgram_send_rate(Structure):
    _fields_ = [
        ("bits_per_second", c_uint64),
        ("is_application_limited", c_bool),
    ]


class mpdgram_datagram(Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("peer", c_uint32),
        ("channel", c_uint8),
        ("epoch", c_uint64),
        ("sequence", c_uint64),
        ("age_bound_ns", c_int64),
        ("remaining_lifetime_ns", c_int64),
        ("payload", mpdgram_payload),
        ("priority", c_uint32),
        ("starts_batch", c_bool),
        ("ends_batch", c_bool),
    ]


class mpdgram_subflow(Structure):
    _fields_ = [
        ("subflow_id", c_uint16),
        ("address_id", c_uint8),
        ("priority", c_uint8),
    ]


class mpdgram_advertised_address(Structure):
    _fields_ = [
        ("address_id", c_uint8),
        ("address", c_char_p),
    ]


class mpdgram_path_table(Structure):
    _fields_ = [
        ("subflows", POINTER(mpdgram_subflow)),
        ("subflow_count", c_size_t),
        ("gateway_addresses", POINTER(mpdgram_advertised_address)),
        ("gateway_address_count", c_size_t),
    ]


class mpdgram_event(Structure):
    _fields_ = [
        ("struct_size", c_size_t),
        ("type", c_uint32),
        ("peer", c_uint32),
        ("epoch", c_uint64),
        ("count", c_uint64),
        ("first_sequence", c_uint64),
        ("first_send_id", c_uint64),
        ("outcome", c_uint32),
        ("refusal_reason", c_uint32),
        ("reset_reason", c_uint32),
        ("rejection_reason", c_uint32),
        ("is_reachable", c_bool),
        ("path_table", POINTER(mpdgram_path_table)),
        ("operator_name", c_char_p),
        ("first_token", c_uint64),
        ("is_planned_move", c_bool),
        ("channels", POINTER(c_uint8)),
    ]


class mpdgram_datagram_counters(Structure):
    _fields_ = [
        ("sent", c_uint64),
        ("acknowledged", c_uint64),
        ("unknown", c_uint64),
        ("delivered", c_uint64),
        ("missed", c_uint64),
        ("refused", POINTER(c_uint64)),
        ("refusal_reason_count", c_size_t),
        ("dropped", POINTER(c_uint64)),
        ("drop_reason_count", c_size_t),
    ]


class mpdgram_path_statistics(Structure):
    _fields_ = [
        ("name", c_char_p),
        ("remote_address", c_char_p),
        ("status", c_uint32),
        ("subflow_id", c_uint16),
        ("priority", c_uint8),
        ("has_shared_bottleneck", c_bool),
        ("smoothed_rtt_ns", c_int64),
        ("min_rtt_ns", c_int64),
        ("queue_delay_ns", c_int64),
        ("loss_ratio", c_double),
        ("congestion_window_bytes", c_uint64),
        ("bytes_in_flight", c_uint64),
        ("max_payload_size", c_size_t),
        ("datagrams_sent", c_uint64),
        ("packets_sent", c_uint64),
        ("packets_received", c_uint64),
        ("packets_lost", c_uint64),
        ("bytes_sent", c_uint64),
        ("bytes_received", c_uint64),
        ("receive_silence_ns", c_int64),
        ("socket_error", c_char_p),
    ]


class mpdgram_connection_statistics(Structure):
    _fields_ = [
        ("peer", c_uint32),
        ("epoch", c_uint64),
        ("profile", c_uint32),
        ("weight", c_uint8),
        ("is_reachable", c_bool),
        ("max_payload_size", c_size_t),
        ("send_rate", mpdgram_send_rate),
        ("datagrams", POINTER(mpdgram_datagram_counters)),
        ("paths", POINTER(POINTER(mpdgram_path_statistics))),
        ("path_count", c_size_t),
        ("rate", POINTER(mpdgram_send_rate)),
        ("gateway_list_version", c_uint64),
        ("uses_previous_key", c_bool),
        ("peer_version", c_char_p),
        ("has_conflicting_gateway_list", c_bool),
    ]


class mpdgram_statistics(Structure):
    _fields_ = [
        ("datagrams", POINTER(mpdgram_datagram_counters)),
        ("connections_established", c_uint64),
        ("resets", POINTER(c_uint64)),
        ("reset_reason_count", c_size_t),
        ("socket_receive_drops", c_uint64),
        ("socket_send_errors", c_uint64),
        ("log_delay_ns", c_int64),
        ("log_failed_commits", c_uint64),
        ("log_error", c_char_p),
        ("connections", POINTER(POINTER(mpdgram_connection_statistics))),
        ("connection_count", c_size_t),
        ("unconnected_paths", POINTER(POINTER(mpdgram_path_statistics))),
        ("unconnected_path_count", c_size_t),
        ("gateway_list_version", c_uint64),
        ("throttled_connections", c_uint64),
    ]
