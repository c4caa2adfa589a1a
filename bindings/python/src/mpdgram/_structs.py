"""The constants and structures of mpdgram/mpdgram_types.h. Written by generate_structs.py."""

import ctypes

KEY_SIZE = 32
KEY_TEXT_SIZE = 45
MAX_PAYLOAD_SIZE = 262208
MAX_MESSAGE_SIZE = MAX_PAYLOAD_SIZE
MAX_FRAGMENT_SIZE = 1400
MAX_BATCH_SIZE = 1024
MAX_BATCH_BYTES = 2097152
DEFAULT_LIFETIME_NS = 150000000
DEFAULT_PATH_PRIORITY = 3
DEFAULT_MAX_CONNECTIONS = 4096
DEFAULT_REPLY_TIMEOUT_NS = 20000000
DEFAULT_PEER = 2**32 - 1
NEVER = 2**63 - 1
UNSET = -(2**63)
NO_SEQUENCE = 2**64 - 1


class mpdgram_public_key(ctypes.Structure):
    _fields_ = [
        ("bytes", ctypes.c_uint8 * KEY_SIZE),
    ]


class mpdgram_private_key(ctypes.Structure):
    _fields_ = [
        ("bytes", ctypes.c_uint8 * KEY_SIZE),
    ]


class mpdgram_peer(ctypes.Structure):
    _fields_ = [
        ("name", ctypes.c_char_p),
        ("public_key", mpdgram_public_key),
    ]


class mpdgram_policy(ctypes.Structure):
    _fields_ = [
        ("struct_size", ctypes.c_size_t),
        ("profile", ctypes.c_uint32),
        ("weight", ctypes.c_uint32),
        ("scheduler", ctypes.c_uint32),
        ("congestion", ctypes.c_uint32),
        ("reorder", ctypes.c_uint32),
        ("stated_clock_error_ns", ctypes.c_int64),
        ("dscp", ctypes.c_uint32),
    ]


class mpdgram_gateway_address(ctypes.Structure):
    _fields_ = [
        ("public_key", mpdgram_public_key),
        ("address", ctypes.c_char_p),
    ]


class mpdgram_gateway_list(ctypes.Structure):
    _fields_ = [
        ("struct_size", ctypes.c_size_t),
        ("version", ctypes.c_uint64),
        ("gateways", ctypes.POINTER(mpdgram_gateway_address)),
        ("gateway_count", ctypes.c_size_t),
        ("gateway_size", ctypes.c_size_t),
        ("revoked_keys", ctypes.POINTER(mpdgram_public_key)),
        ("revoked_key_count", ctypes.c_size_t),
    ]


class mpdgram_path_config(ctypes.Structure):
    _fields_ = [
        ("struct_size", ctypes.c_size_t),
        ("name", ctypes.c_char_p),
        ("device", ctypes.c_char_p),
        ("bind", ctypes.c_char_p),
        ("priority", ctypes.c_uint32),
        ("is_metered", ctypes.c_bool),
        ("via", ctypes.POINTER(ctypes.c_char_p)),
        ("via_count", ctypes.c_size_t),
        ("reads_socket_queue", ctypes.c_bool),
    ]


class mpdgram_robot_config(ctypes.Structure):
    _fields_ = [
        ("struct_size", ctypes.c_size_t),
        ("private_key", ctypes.POINTER(mpdgram_private_key)),
        ("state_directory", ctypes.c_char_p),
        ("gateways", ctypes.POINTER(mpdgram_gateway_address)),
        ("gateway_count", ctypes.c_size_t),
        ("paths", ctypes.POINTER(mpdgram_path_config)),
        ("path_count", ctypes.c_size_t),
        ("policy", ctypes.POINTER(mpdgram_policy)),
        ("capture_file", ctypes.c_char_p),
        ("log_retention_s", ctypes.c_int64),
        ("gateway_size", ctypes.c_size_t),
        ("authorities", ctypes.POINTER(mpdgram_public_key)),
        ("authority_count", ctypes.c_size_t),
        ("fleet_name", ctypes.c_char_p),
    ]


class mpdgram_gateway_config(ctypes.Structure):
    _fields_ = [
        ("struct_size", ctypes.c_size_t),
        ("private_key", ctypes.POINTER(mpdgram_private_key)),
        ("previous_private_keys", ctypes.POINTER(mpdgram_private_key)),
        ("previous_private_key_count", ctypes.c_size_t),
        ("state_directory", ctypes.c_char_p),
        ("listen", ctypes.c_char_p),
        ("advertised_addresses", ctypes.POINTER(ctypes.c_char_p)),
        ("advertised_address_count", ctypes.c_size_t),
        ("robots", ctypes.POINTER(mpdgram_peer)),
        ("robot_count", ctypes.c_size_t),
        ("max_connections", ctypes.c_size_t),
        ("policy", ctypes.POINTER(mpdgram_policy)),
        ("capture_file", ctypes.c_char_p),
        ("log_retention_s", ctypes.c_int64),
        ("authorities", ctypes.POINTER(mpdgram_public_key)),
        ("authority_count", ctypes.c_size_t),
        ("fleet_name", ctypes.c_char_p),
    ]


class mpdgram_client_config(ctypes.Structure):
    _fields_ = [
        ("struct_size", ctypes.c_size_t),
        ("socket_path", ctypes.c_char_p),
        ("channels", ctypes.POINTER(ctypes.c_uint8)),
        ("channel_count", ctypes.c_size_t),
        ("robots", ctypes.POINTER(ctypes.c_char_p)),
        ("robot_count", ctypes.c_size_t),
        ("reply_timeout_ns", ctypes.c_int64),
        ("allows_absent_daemon", ctypes.c_bool),
    ]


class mpdgram_payload(ctypes.Structure):
    _fields_ = [
        ("data", ctypes.POINTER(ctypes.c_char)),
        ("size", ctypes.c_size_t),
    ]


class mpdgram_send_options(ctypes.Structure):
    _fields_ = [
        ("struct_size", ctypes.c_size_t),
        ("channel", ctypes.c_uint8),
        ("priority", ctypes.c_uint32),
        ("lifetime_ns", ctypes.c_int64),
        ("capture_time_ns", ctypes.c_int64),
        ("token", ctypes.c_uint64),
        ("subchannel", ctypes.c_uint16),
    ]


class mpdgram_send_result(ctypes.Structure):
    _fields_ = [
        ("first_send_id", ctypes.c_uint64),
        ("refusal_reason", ctypes.c_uint32),
    ]


class mpdgram_send_rate(ctypes.Structure):
    _fields_ = [
        ("bits_per_second", ctypes.c_uint64),
        ("is_application_limited", ctypes.c_bool),
    ]


class mpdgram_datagram(ctypes.Structure):
    _fields_ = [
        ("struct_size", ctypes.c_size_t),
        ("peer", ctypes.c_uint32),
        ("channel", ctypes.c_uint8),
        ("epoch", ctypes.c_uint64),
        ("sequence", ctypes.c_uint64),
        ("age_bound_ns", ctypes.c_int64),
        ("remaining_lifetime_ns", ctypes.c_int64),
        ("payload", mpdgram_payload),
        ("priority", ctypes.c_uint32),
        ("starts_batch", ctypes.c_bool),
        ("ends_batch", ctypes.c_bool),
    ]


class mpdgram_subflow(ctypes.Structure):
    _fields_ = [
        ("subflow_id", ctypes.c_uint16),
        ("address_id", ctypes.c_uint8),
        ("priority", ctypes.c_uint8),
    ]


class mpdgram_advertised_address(ctypes.Structure):
    _fields_ = [
        ("address_id", ctypes.c_uint8),
        ("address", ctypes.c_char_p),
    ]


class mpdgram_path_table(ctypes.Structure):
    _fields_ = [
        ("subflows", ctypes.POINTER(mpdgram_subflow)),
        ("subflow_count", ctypes.c_size_t),
        ("gateway_addresses", ctypes.POINTER(mpdgram_advertised_address)),
        ("gateway_address_count", ctypes.c_size_t),
    ]


class mpdgram_path_quality(ctypes.Structure):
    _fields_ = [
        ("name", ctypes.c_char_p),
        ("status", ctypes.c_uint32),
        ("rtt_ns", ctypes.c_int64),
        ("loss_ratio", ctypes.c_double),
    ]


class mpdgram_link_quality(ctypes.Structure):
    _fields_ = [
        ("paths", ctypes.POINTER(ctypes.POINTER(mpdgram_path_quality))),
        ("path_count", ctypes.c_size_t),
        ("bits_per_second", ctypes.c_uint64),
        ("robot_rtt_ns", ctypes.c_int64),
        ("operator_rtt_ns", ctypes.c_int64),
    ]


class mpdgram_event(ctypes.Structure):
    _fields_ = [
        ("struct_size", ctypes.c_size_t),
        ("type", ctypes.c_uint32),
        ("peer", ctypes.c_uint32),
        ("epoch", ctypes.c_uint64),
        ("count", ctypes.c_uint64),
        ("first_sequence", ctypes.c_uint64),
        ("first_send_id", ctypes.c_uint64),
        ("outcome", ctypes.c_uint32),
        ("refusal_reason", ctypes.c_uint32),
        ("reset_reason", ctypes.c_uint32),
        ("rejection_reason", ctypes.c_uint32),
        ("is_reachable", ctypes.c_bool),
        ("path_table", ctypes.POINTER(mpdgram_path_table)),
        ("operator_name", ctypes.c_char_p),
        ("first_token", ctypes.c_uint64),
        ("is_planned_move", ctypes.c_bool),
        ("channels", ctypes.POINTER(ctypes.c_uint8)),
        ("is_forwarded", ctypes.c_bool),
        ("lease", ctypes.c_uint32),
        ("observation", ctypes.c_uint32),
        ("error", ctypes.c_char_p),
        ("link_quality", ctypes.POINTER(mpdgram_link_quality)),
        ("new_channels", ctypes.POINTER(ctypes.c_uint8)),
        ("new_channel_count", ctypes.c_size_t),
    ]


class mpdgram_datagram_counters(ctypes.Structure):
    _fields_ = [
        ("sent", ctypes.c_uint64),
        ("acknowledged", ctypes.c_uint64),
        ("unknown", ctypes.c_uint64),
        ("delivered", ctypes.c_uint64),
        ("missed", ctypes.c_uint64),
        ("refused", ctypes.POINTER(ctypes.c_uint64)),
        ("refusal_reason_count", ctypes.c_size_t),
        ("dropped", ctypes.POINTER(ctypes.c_uint64)),
        ("drop_reason_count", ctypes.c_size_t),
        ("forwarded", ctypes.c_uint64),
    ]


class mpdgram_path_statistics(ctypes.Structure):
    _fields_ = [
        ("name", ctypes.c_char_p),
        ("remote_address", ctypes.c_char_p),
        ("status", ctypes.c_uint32),
        ("subflow_id", ctypes.c_uint16),
        ("priority", ctypes.c_uint8),
        ("has_shared_bottleneck", ctypes.c_bool),
        ("smoothed_rtt_ns", ctypes.c_int64),
        ("min_rtt_ns", ctypes.c_int64),
        ("queue_delay_ns", ctypes.c_int64),
        ("loss_ratio", ctypes.c_double),
        ("congestion_window_bytes", ctypes.c_uint64),
        ("bytes_in_flight", ctypes.c_uint64),
        ("max_payload_size", ctypes.c_size_t),
        ("datagrams_sent", ctypes.c_uint64),
        ("packets_sent", ctypes.c_uint64),
        ("packets_received", ctypes.c_uint64),
        ("packets_lost", ctypes.c_uint64),
        ("bytes_sent", ctypes.c_uint64),
        ("bytes_received", ctypes.c_uint64),
        ("receive_silence_ns", ctypes.c_int64),
        ("socket_error", ctypes.c_char_p),
    ]


class _mpdgram_connection_statistics_send_rate(ctypes.Structure):
    _fields_ = [
        ("bits_per_second", ctypes.c_uint64),
        ("is_application_limited", ctypes.c_bool),
    ]


class mpdgram_connection_statistics(ctypes.Structure):
    _fields_ = [
        ("peer", ctypes.c_uint32),
        ("epoch", ctypes.c_uint64),
        ("profile", ctypes.c_uint32),
        ("weight", ctypes.c_uint8),
        ("is_reachable", ctypes.c_bool),
        ("max_payload_size", ctypes.c_size_t),
        ("send_rate", _mpdgram_connection_statistics_send_rate),
        ("datagrams", ctypes.POINTER(mpdgram_datagram_counters)),
        ("paths", ctypes.POINTER(ctypes.POINTER(mpdgram_path_statistics))),
        ("path_count", ctypes.c_size_t),
        ("rate", ctypes.POINTER(mpdgram_send_rate)),
        ("gateway_list_version", ctypes.c_uint64),
        ("uses_previous_key", ctypes.c_bool),
        ("peer_version", ctypes.c_char_p),
        ("has_conflicting_gateway_list", ctypes.c_bool),
        ("has_duplicate_peer", ctypes.c_bool),
    ]


class mpdgram_statistics(ctypes.Structure):
    _fields_ = [
        ("datagrams", ctypes.POINTER(mpdgram_datagram_counters)),
        ("connections_established", ctypes.c_uint64),
        ("resets", ctypes.POINTER(ctypes.c_uint64)),
        ("reset_reason_count", ctypes.c_size_t),
        ("socket_receive_drops", ctypes.c_uint64),
        ("socket_send_errors", ctypes.c_uint64),
        ("log_delay_ns", ctypes.c_int64),
        ("log_failed_commits", ctypes.c_uint64),
        ("log_error", ctypes.c_char_p),
        ("connections", ctypes.POINTER(ctypes.POINTER(mpdgram_connection_statistics))),
        ("connection_count", ctypes.c_size_t),
        ("unconnected_paths", ctypes.POINTER(ctypes.POINTER(mpdgram_path_statistics))),
        ("unconnected_path_count", ctypes.c_size_t),
        ("gateway_list_version", ctypes.c_uint64),
        ("throttled_connections", ctypes.c_uint64),
        ("clock_steps", ctypes.c_uint64),
        ("state_error", ctypes.c_char_p),
    ]
