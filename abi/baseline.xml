<abi-corpus version='2.1'>
  <elf-variable-symbols>
    <elf-symbol name='mpdgram_client_acquire_lease_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_client_check_attachment_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_client_find_peer_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_client_is_gateway_client_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_client_observe_robot_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_client_release_lease_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_client_report_path_queue_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_client_request_rate_share_sized_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_client_send_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_client_send_batch_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_client_set_path_available_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_client_set_path_priority_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_client_unobserve_robot_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_close_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_derive_public_key_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_destroy_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_format_public_key_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_gateway_find_robot_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_gateway_get_listen_address_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_gateway_get_send_rate_sized_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_gateway_send_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_gateway_send_batch_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_gateway_set_gateway_list_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_gateway_set_profile_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_gateway_set_robots_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_gateway_set_signed_list_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_gateway_set_weight_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_generate_private_key_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_access_state_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_congestion_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_descriptor_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_drop_reason_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_error_code_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_last_error_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_last_error_code_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_next_timeout_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_outcome_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_path_status_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_peer_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_priority_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_profile_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_refusal_reason_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_rejection_reason_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_reorder_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_reset_reason_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_scheduler_name_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_statistics_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_time_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_get_version_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_is_closed_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_load_private_key_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_open_client_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_open_gateway_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_open_gateway_workers_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_open_robot_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_parse_congestion_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_parse_priority_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_parse_profile_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_parse_public_key_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_parse_reorder_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_parse_scheduler_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_poll_event_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_process_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_receive_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_robot_get_send_rate_sized_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_robot_report_path_queue_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_robot_send_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_robot_send_batch_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_robot_set_path_available_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_robot_set_path_priority_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_robot_set_profile_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_robot_set_weight_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='mpdgram_save_private_key_MPDGRAM_2' size='8' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_ACCESS_ACTIVE' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_ACCESS_NONE' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_ACCESS_PENDING' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CODE_ADDRESS_IN_USE' size='133' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CODE_ADDRESS_UNAVAILABLE' size='134' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CODE_ALREADY_EXISTS' size='131' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CODE_INVALID_ARGUMENT' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CODE_INVALID_KEY' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CODE_NOT_CONNECTED' size='137' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CODE_NOT_FOUND' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CODE_PERMISSION_DENIED' size='132' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CODE_RESOURCE_EXHAUSTED' size='138' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CODE_STATE_DIRECTORY_IN_USE' size='136' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CODE_SYSTEM' size='139' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CODE_UNRESOLVED_HOST' size='135' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CONGESTION_CCID2' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_CONGESTION_DELAY_TARGET' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_AFTER_GAP' size='139' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_BUFFER_FULL' size='140' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_EXPIRED' size='138' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_GATEWAY_FULL' size='136' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_MALFORMED' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_RATE_LIMITED' size='137' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_REPLAYED' size='131' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_SEQUENCE_INVALID' size='132' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_STALE_EPOCH' size='135' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_UNAUTHENTICATED' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_UNAUTHORIZED_KEY' size='133' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_UNKNOWN_CONNECTION' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_DROP_UNSUPPORTED_VERSION' size='134' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EMPTY' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_ERROR_FAILED' size='127' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_ERROR_INVALID_ARGUMENT' size='126' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_ERROR_NOT_FOUND' size='125' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_ERROR_OUT_OF_MEMORY' size='124' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_ACCESS_CHANGE' size='139' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_CONNECTED' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_GAP' size='132' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_LEASE_CHANGE' size='136' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_LINK_QUALITY' size='140' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_LOSS_HINT' size='137' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_OUTCOME' size='133' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_PATH_TABLE' size='135' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_REACHABILITY' size='131' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_READ_CHANNELS' size='138' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_REJECTED' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_RESET' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_EVENT_WRITABLE' size='134' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_KEY_SIZE' size='160' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_KEY_TEXT_SIZE' size='173' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_MAX_BATCH_BYTES' size='2097280' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_MAX_BATCH_SIZE' size='1152' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_MAX_FRAGMENT_SIZE' size='1528' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_MAX_MESSAGE_SIZE' size='262336' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_MAX_PAYLOAD_SIZE' size='262336' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_OK' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_OUTCOME_DELIVERED' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_OUTCOME_REFUSED' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_OUTCOME_UNKNOWN' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PATH_ACTIVE' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PATH_DISABLED' size='132' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PATH_FAILED' size='135' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PATH_JOINING' size='131' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PATH_LINK_DOWN' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PATH_LOSSY' size='136' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PATH_NO_ROUTE' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PATH_SLOW' size='137' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PATH_SOCKET_ERROR' size='138' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PATH_STANDBY' size='133' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PATH_SUSPECT' size='134' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PRIORITY_HIGH' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PRIORITY_LOW' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PRIORITY_NORMAL' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PROFILE_ECONOMY' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PROFILE_LOW_LATENCY' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_PROFILE_RESILIENT' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REFUSAL_EXPIRED' size='132' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REFUSAL_INVALID_ARGUMENT' size='134' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REFUSAL_NOT_CONNECTED' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REFUSAL_NOT_LEASE_HOLDER' size='135' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REFUSAL_NO_USABLE_PATH' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REFUSAL_PATHS_TOO_SLOW' size='131' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REFUSAL_TOO_LARGE' size='133' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REFUSAL_WOULD_BLOCK' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REFUSED' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REJECTION_DRAINING' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REJECTION_DUPLICATE_KEY' size='132' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REJECTION_FULL' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REJECTION_UNAUTHORIZED' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REJECTION_UNSUPPORTED_VERSION' size='131' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REORDER_DEADLINE' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REORDER_FIXED_TIMEOUT' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_REORDER_NONE' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_RESET_CLOSED' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_RESET_CLOSED_BY_PEER' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_RESET_DAEMON_LOST' size='137' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_RESET_DRAINED' size='134' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_RESET_GATEWAY_FAILED' size='131' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_RESET_PEER_RESTARTED' size='132' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_RESET_PROTOCOL_ERROR' size='136' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_RESET_REVOKED' size='135' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_RESET_SUPERSEDED' size='133' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_RESET_TIMEOUT' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_SCHEDULER_DEADLINE' size='128' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_SCHEDULER_LOWEST_RTT' size='129' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
    <elf-symbol name='value_of_MPDGRAM_SCHEDULER_ROUND_ROBIN' size='130' type='object-type' binding='global-binding' visibility='default-visibility' is-defined='yes'/>
  </elf-variable-symbols>
  <abi-instr address-size='64' path='probe.c' language='LANG_C11'>
    <type-decl name='bool' size-in-bits='8' id='c894953d'/>
    <type-decl name='char' size-in-bits='8' id='a84c031d'/>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='9216' id='96364e86'>
      <subrange length='1152' type-id='f0981eeb' id='f3e4eafe'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='992' id='23161a86'>
      <subrange length='124' type-id='f0981eeb' id='5ece4f4e'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1000' id='1f13d5a3'>
      <subrange length='125' type-id='f0981eeb' id='1acba5ab'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1008' id='1f1c2468'>
      <subrange length='126' type-id='f0981eeb' id='1ad3f470'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1016' id='e319875d'>
      <subrange length='127' type-id='f0981eeb' id='5ed08de5'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1024' id='e3204322'>
      <subrange length='128' type-id='f0981eeb' id='1eb1687a'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1032' id='1f1e62ff'>
      <subrange length='129' type-id='f0981eeb' id='5aadf557'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1040' id='7587eef5'>
      <subrange length='130' type-id='f0981eeb' id='b22da65d'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1048' id='718a2740'>
      <subrange length='131' type-id='f0981eeb' id='ee304368'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1056' id='b1823d3b'>
      <subrange length='132' type-id='f0981eeb' id='ee27f4a3'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1064' id='b584821e'>
      <subrange length='133' type-id='f0981eeb' id='f22a3986'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1072' id='b57dc659'>
      <subrange length='134' type-id='f0981eeb' id='b2231901'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1080' id='717f99e4'>
      <subrange length='135' type-id='f0981eeb' id='ae25514c'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1088' id='7178de1f'>
      <subrange length='136' type-id='f0981eeb' id='ee1efa47'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1096' id='b57b87c2'>
      <subrange length='137' type-id='f0981eeb' id='f2213f2a'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1104' id='b57338fd'>
      <subrange length='138' type-id='f0981eeb' id='f24192d5'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1112' id='71769f88'>
      <subrange length='139' type-id='f0981eeb' id='ee43cb20'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1120' id='b83b48c8'>
      <subrange length='140' type-id='f0981eeb' id='353116d0'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='12224' id='9b274189'>
      <subrange length='1528' type-id='f0981eeb' id='d62175b1'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1280' id='96a7173e'>
      <subrange length='160' type-id='f0981eeb' id='d20f9a26'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='1384' id='6a0df392'>
      <subrange length='173' type-id='f0981eeb' id='657611ba'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='16778240' id='623c9675'>
      <subrange length='2097280' type-id='f0981eeb' id='9fd9793d'/>
    </array-type-def>
    <array-type-def dimensions='1' type-id='a84c031d' size-in-bits='2098688' id='8fc14c3f'>
      <subrange length='262336' type-id='f0981eeb' id='faf9d2d7'/>
    </array-type-def>
    <type-decl name='double' size-in-bits='64' id='a0eb0f08'/>
    <type-decl name='int' size-in-bits='32' id='95e97e5e'/>
    <type-decl name='long int' size-in-bits='64' id='95e97e5f'/>
    <class-decl name='mpdgram_advertised_address' size-in-bits='128' is-struct='yes' visibility='default' id='26809df8'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='address_id' type-id='b96825af' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='address' type-id='80f4b756' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_client_config' size-in-bits='512' is-struct='yes' visibility='default' id='b25c0a8e'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='struct_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='socket_path' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='channels' type-id='9f7200cf' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='channel_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='robots' type-id='13956559' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='320'>
        <var-decl name='robot_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='384'>
        <var-decl name='reply_timeout_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='448'>
        <var-decl name='allows_absent_daemon' type-id='c894953d' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_connection_statistics' size-in-bits='896' is-struct='yes' visibility='default' id='5022635a'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='peer' type-id='a464a5df' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='epoch' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='profile' type-id='8bdda3fe' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='160'>
        <var-decl name='weight' type-id='b96825af' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='168'>
        <var-decl name='is_reachable' type-id='c894953d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='max_payload_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='send_rate' type-id='e7f43f72' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='384'>
        <var-decl name='datagrams' type-id='ba247418' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='448'>
        <var-decl name='paths' type-id='f94ade61' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='512'>
        <var-decl name='path_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='576'>
        <var-decl name='rate' type-id='3bb9f7c8' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='640'>
        <var-decl name='gateway_list_version' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='704'>
        <var-decl name='uses_previous_key' type-id='c894953d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='768'>
        <var-decl name='peer_version' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='832'>
        <var-decl name='has_conflicting_gateway_list' type-id='c894953d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='840'>
        <var-decl name='has_duplicate_peer' type-id='c894953d' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_datagram' size-in-bits='576' is-struct='yes' visibility='default' id='61b2c78b'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='struct_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='peer' type-id='a464a5df' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='96'>
        <var-decl name='channel' type-id='b96825af' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='epoch' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='sequence' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='age_bound_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='320'>
        <var-decl name='remaining_lifetime_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='384'>
        <var-decl name='payload' type-id='eae80cf5' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='512'>
        <var-decl name='priority' type-id='dbff3899' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='544'>
        <var-decl name='starts_batch' type-id='c894953d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='552'>
        <var-decl name='ends_batch' type-id='c894953d' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_datagram_counters' size-in-bits='640' is-struct='yes' visibility='default' id='3a1e3ce9'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='sent' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='acknowledged' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='unknown' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='delivered' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='missed' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='320'>
        <var-decl name='refused' type-id='713a56f5' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='384'>
        <var-decl name='refusal_reason_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='448'>
        <var-decl name='dropped' type-id='713a56f5' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='512'>
        <var-decl name='drop_reason_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='576'>
        <var-decl name='forwarded' type-id='9c313c2d' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_event' size-in-bits='1280' is-struct='yes' visibility='default' id='b28eb118'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='struct_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='type' type-id='81363058' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='96'>
        <var-decl name='peer' type-id='a464a5df' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='epoch' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='count' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='first_sequence' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='320'>
        <var-decl name='first_send_id' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='384'>
        <var-decl name='outcome' type-id='76b91b03' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='416'>
        <var-decl name='refusal_reason' type-id='eede418c' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='448'>
        <var-decl name='reset_reason' type-id='efea8291' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='480'>
        <var-decl name='rejection_reason' type-id='c846cfb9' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='512'>
        <var-decl name='is_reachable' type-id='c894953d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='576'>
        <var-decl name='path_table' type-id='a0e916c5' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='640'>
        <var-decl name='operator_name' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='704'>
        <var-decl name='first_token' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='768'>
        <var-decl name='is_planned_move' type-id='c894953d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='832'>
        <var-decl name='channels' type-id='9f7200cf' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='896'>
        <var-decl name='is_forwarded' type-id='c894953d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='928'>
        <var-decl name='lease' type-id='e7e29331' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='960'>
        <var-decl name='observation' type-id='e7e29331' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='1024'>
        <var-decl name='error' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='1088'>
        <var-decl name='link_quality' type-id='7a27b09f' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='1152'>
        <var-decl name='new_channels' type-id='9f7200cf' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='1216'>
        <var-decl name='new_channel_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_gateway_address' size-in-bits='320' is-struct='yes' visibility='default' id='ba0581d1'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='public_key' type-id='b84844f4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='address' type-id='80f4b756' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_gateway_config' size-in-bits='1088' is-struct='yes' visibility='default' id='a92cab21'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='struct_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='private_key' type-id='2ac13cfe' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='previous_private_keys' type-id='2ac13cfe' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='previous_private_key_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='state_directory' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='320'>
        <var-decl name='listen' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='384'>
        <var-decl name='advertised_addresses' type-id='13956559' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='448'>
        <var-decl name='advertised_address_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='512'>
        <var-decl name='robots' type-id='2f499939' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='576'>
        <var-decl name='robot_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='640'>
        <var-decl name='max_connections' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='704'>
        <var-decl name='policy' type-id='f1d577af' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='768'>
        <var-decl name='capture_file' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='832'>
        <var-decl name='log_retention_s' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='896'>
        <var-decl name='authorities' type-id='e8ba334a' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='960'>
        <var-decl name='authority_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='1024'>
        <var-decl name='fleet_name' type-id='80f4b756' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_gateway_list' size-in-bits='448' is-struct='yes' visibility='default' id='ccf5d32b'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='struct_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='version' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='gateways' type-id='43060190' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='gateway_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='gateway_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='320'>
        <var-decl name='revoked_keys' type-id='e8ba334a' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='384'>
        <var-decl name='revoked_key_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_link_quality' size-in-bits='320' is-struct='yes' visibility='default' id='59c5a14e'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='paths' type-id='f1d86ce1' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='path_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='bits_per_second' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='robot_rtt_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='operator_rtt_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_path_config' size-in-bits='512' is-struct='yes' visibility='default' id='f5941b56'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='struct_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='name' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='device' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='bind' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='priority' type-id='8f92235e' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='288'>
        <var-decl name='is_metered' type-id='c894953d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='320'>
        <var-decl name='via' type-id='13956559' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='384'>
        <var-decl name='via_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='448'>
        <var-decl name='reads_socket_queue' type-id='c894953d' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_path_quality' size-in-bits='256' is-struct='yes' visibility='default' id='f969bc49'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='name' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='status' type-id='b06fe6cd' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='rtt_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='loss_ratio' type-id='a0eb0f08' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_path_statistics' size-in-bits='1152' is-struct='yes' visibility='default' id='ca6a8003'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='name' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='remote_address' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='status' type-id='b06fe6cd' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='160'>
        <var-decl name='subflow_id' type-id='149c6638' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='176'>
        <var-decl name='priority' type-id='b96825af' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='184'>
        <var-decl name='has_shared_bottleneck' type-id='c894953d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='smoothed_rtt_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='min_rtt_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='320'>
        <var-decl name='queue_delay_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='384'>
        <var-decl name='loss_ratio' type-id='a0eb0f08' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='448'>
        <var-decl name='congestion_window_bytes' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='512'>
        <var-decl name='bytes_in_flight' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='576'>
        <var-decl name='max_payload_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='640'>
        <var-decl name='datagrams_sent' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='704'>
        <var-decl name='packets_sent' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='768'>
        <var-decl name='packets_received' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='832'>
        <var-decl name='packets_lost' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='896'>
        <var-decl name='bytes_sent' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='960'>
        <var-decl name='bytes_received' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='1024'>
        <var-decl name='receive_silence_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='1088'>
        <var-decl name='socket_error' type-id='80f4b756' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_path_table' size-in-bits='256' is-struct='yes' visibility='default' id='9383845c'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='subflows' type-id='3dddf39d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='subflow_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='gateway_addresses' type-id='fbb82621' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='gateway_address_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_payload' size-in-bits='128' is-struct='yes' visibility='default' id='9f801ebe'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='data' type-id='eaa32e2f' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='size' type-id='b59d7dce' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_peer' size-in-bits='320' is-struct='yes' visibility='default' id='7bda02d4'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='name' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='public_key' type-id='b84844f4' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_policy' size-in-bits='384' is-struct='yes' visibility='default' id='4a8f619a'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='struct_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='profile' type-id='8bdda3fe' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='96'>
        <var-decl name='weight' type-id='8f92235e' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='scheduler' type-id='e53c6a45' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='160'>
        <var-decl name='congestion' type-id='1817eb15' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='reorder' type-id='892f8f23' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='stated_clock_error_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='320'>
        <var-decl name='dscp' type-id='8f92235e' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_private_key' size-in-bits='256' is-struct='yes' visibility='default' id='0cc3059b'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='bytes' type-id='d0f1c0cb' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_public_key' size-in-bits='256' is-struct='yes' visibility='default' id='a240bcf1'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='bytes' type-id='d0f1c0cb' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_robot_config' size-in-bits='896' is-struct='yes' visibility='default' id='e60d8b57'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='struct_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='private_key' type-id='2ac13cfe' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='state_directory' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='gateways' type-id='43060190' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='gateway_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='320'>
        <var-decl name='paths' type-id='10da8289' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='384'>
        <var-decl name='path_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='448'>
        <var-decl name='policy' type-id='f1d577af' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='512'>
        <var-decl name='capture_file' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='576'>
        <var-decl name='log_retention_s' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='640'>
        <var-decl name='gateway_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='704'>
        <var-decl name='authorities' type-id='e8ba334a' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='768'>
        <var-decl name='authority_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='832'>
        <var-decl name='fleet_name' type-id='80f4b756' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_send_options' size-in-bits='384' is-struct='yes' visibility='default' id='5d1f82e7'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='struct_size' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='channel' type-id='b96825af' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='96'>
        <var-decl name='priority' type-id='dbff3899' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='lifetime_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='capture_time_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='token' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='320'>
        <var-decl name='subchannel' type-id='149c6638' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_send_rate' size-in-bits='128' is-struct='yes' visibility='default' id='21bb7799'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='bits_per_second' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='is_application_limited' type-id='c894953d' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_send_result' size-in-bits='128' is-struct='yes' visibility='default' id='666ec7fa'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='first_send_id' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='refusal_reason' type-id='eede418c' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_statistics' size-in-bits='1088' is-struct='yes' visibility='default' id='bd9c7cdb'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='datagrams' type-id='ba247418' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='connections_established' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='128'>
        <var-decl name='resets' type-id='713a56f5' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='192'>
        <var-decl name='reset_reason_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='256'>
        <var-decl name='socket_receive_drops' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='320'>
        <var-decl name='socket_send_errors' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='384'>
        <var-decl name='log_delay_ns' type-id='9da381c4' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='448'>
        <var-decl name='log_failed_commits' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='512'>
        <var-decl name='log_error' type-id='80f4b756' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='576'>
        <var-decl name='connections' type-id='e4a6aa18' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='640'>
        <var-decl name='connection_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='704'>
        <var-decl name='unconnected_paths' type-id='f94ade61' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='768'>
        <var-decl name='unconnected_path_count' type-id='b59d7dce' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='832'>
        <var-decl name='gateway_list_version' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='896'>
        <var-decl name='throttled_connections' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='960'>
        <var-decl name='clock_steps' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='1024'>
        <var-decl name='state_error' type-id='80f4b756' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='mpdgram_subflow' size-in-bits='32' is-struct='yes' visibility='default' id='05a5d20e'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='subflow_id' type-id='149c6638' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='16'>
        <var-decl name='address_id' type-id='b96825af' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='24'>
        <var-decl name='priority' type-id='b96825af' visibility='default'/>
      </data-member>
    </class-decl>
    <class-decl name='__anonymous_struct__' size-in-bits='128' is-struct='yes' is-anonymous='yes' visibility='default' id='e7f43f72'>
      <data-member access='public' layout-offset-in-bits='0'>
        <var-decl name='bits_per_second' type-id='9c313c2d' visibility='default'/>
      </data-member>
      <data-member access='public' layout-offset-in-bits='64'>
        <var-decl name='is_application_limited' type-id='c894953d' visibility='default'/>
      </data-member>
    </class-decl>
    <typedef-decl name='__int32_t' type-id='95e97e5e' id='33f57a65'/>
    <typedef-decl name='__int64_t' type-id='95e97e5f' id='0c9942d2'/>
    <typedef-decl name='__uint16_t' type-id='f0981eec' id='253c2d2a'/>
    <typedef-decl name='__uint32_t' type-id='f0981eed' id='62f1140c'/>
    <typedef-decl name='__uint64_t' type-id='f0981eeb' id='8910171f'/>
    <typedef-decl name='__uint8_t' type-id='002ac4a6' id='c51d6389'/>
    <typedef-decl name='int32_t' type-id='33f57a65' id='3ff5601b'/>
    <typedef-decl name='int64_t' type-id='0c9942d2' id='9da381c4'/>
    <typedef-decl name='mpdgram_access_state' type-id='8f92235e' id='e7e29331'/>
    <typedef-decl name='mpdgram_advertised_address' type-id='26809df8' id='c1f0eee1'/>
    <typedef-decl name='mpdgram_client_config' type-id='b25c0a8e' id='55cb3ae1'/>
    <typedef-decl name='mpdgram_congestion_kind' type-id='8f92235e' id='1817eb15'/>
    <typedef-decl name='mpdgram_connection_statistics' type-id='5022635a' id='3b6e53e5'/>
    <typedef-decl name='mpdgram_datagram' type-id='61b2c78b' id='b4de30ee'/>
    <typedef-decl name='mpdgram_datagram_counters' type-id='3a1e3ce9' id='9b209872'/>
    <typedef-decl name='mpdgram_drop_reason' type-id='8f92235e' id='610a9d85'/>
    <typedef-decl name='mpdgram_endpoint' type-id='4f38bd61' id='ef3db3ac'/>
    <typedef-decl name='mpdgram_error_code' type-id='8f92235e' id='d482d9b7'/>
    <typedef-decl name='mpdgram_event' type-id='b28eb118' id='2e708d2f'/>
    <typedef-decl name='mpdgram_event_type' type-id='8f92235e' id='81363058'/>
    <typedef-decl name='mpdgram_gateway_address' type-id='ba0581d1' id='27cdec2a'/>
    <typedef-decl name='mpdgram_gateway_config' type-id='a92cab21' id='555913ec'/>
    <typedef-decl name='mpdgram_gateway_list' type-id='ccf5d32b' id='3899d63e'/>
    <typedef-decl name='mpdgram_link_quality' type-id='59c5a14e' id='8f99e99f'/>
    <typedef-decl name='mpdgram_outcome' type-id='8f92235e' id='76b91b03'/>
    <typedef-decl name='mpdgram_path_config' type-id='f5941b56' id='6e9fa169'/>
    <typedef-decl name='mpdgram_path_quality' type-id='f969bc49' id='c8591030'/>
    <typedef-decl name='mpdgram_path_statistics' type-id='ca6a8003' id='b54253d0'/>
    <typedef-decl name='mpdgram_path_status' type-id='8f92235e' id='b06fe6cd'/>
    <typedef-decl name='mpdgram_path_table' type-id='9383845c' id='dafd5efd'/>
    <typedef-decl name='mpdgram_payload' type-id='9f801ebe' id='eae80cf5'/>
    <typedef-decl name='mpdgram_peer' type-id='7bda02d4' id='91862b79'/>
    <typedef-decl name='mpdgram_peer_id' type-id='8f92235e' id='a464a5df'/>
    <typedef-decl name='mpdgram_policy' type-id='4a8f619a' id='d0a48c6f'/>
    <typedef-decl name='mpdgram_priority' type-id='8f92235e' id='dbff3899'/>
    <typedef-decl name='mpdgram_private_key' type-id='0cc3059b' id='07212d50'/>
    <typedef-decl name='mpdgram_profile' type-id='8f92235e' id='8bdda3fe'/>
    <typedef-decl name='mpdgram_public_key' type-id='a240bcf1' id='b84844f4'/>
    <typedef-decl name='mpdgram_refusal_reason' type-id='8f92235e' id='eede418c'/>
    <typedef-decl name='mpdgram_rejection_reason' type-id='8f92235e' id='c846cfb9'/>
    <typedef-decl name='mpdgram_reorder_kind' type-id='8f92235e' id='892f8f23'/>
    <typedef-decl name='mpdgram_reset_reason' type-id='8f92235e' id='efea8291'/>
    <typedef-decl name='mpdgram_robot_config' type-id='e60d8b57' id='81b9b0fe'/>
    <typedef-decl name='mpdgram_scheduler_kind' type-id='8f92235e' id='e53c6a45'/>
    <typedef-decl name='mpdgram_send_options' type-id='5d1f82e7' id='4a30413e'/>
    <typedef-decl name='mpdgram_send_rate' type-id='21bb7799' id='08f16222'/>
    <typedef-decl name='mpdgram_send_result' type-id='666ec7fa' id='4c6790f9'/>
    <typedef-decl name='mpdgram_statistics' type-id='bd9c7cdb' id='61067b7a'/>
    <typedef-decl name='mpdgram_status' type-id='3ff5601b' id='1ff8fdff'/>
    <typedef-decl name='mpdgram_subflow' type-id='05a5d20e' id='26e42bf5'/>
    <typedef-decl name='size_t' type-id='f0981eeb' id='b59d7dce'/>
    <typedef-decl name='uint16_t' type-id='253c2d2a' id='149c6638'/>
    <typedef-decl name='uint32_t' type-id='62f1140c' id='8f92235e'/>
    <typedef-decl name='uint64_t' type-id='8910171f' id='9c313c2d'/>
    <typedef-decl name='uint8_t' type-id='c51d6389' id='b96825af'/>
    <array-type-def dimensions='1' type-id='b96825af' size-in-bits='256' id='d0f1c0cb'>
      <subrange length='32' type-id='f0981eeb' id='ae5bde82'/>
    </array-type-def>
    <type-decl name='unsigned char' size-in-bits='8' id='002ac4a6'/>
    <type-decl name='unsigned int' size-in-bits='32' id='f0981eed'/>
    <type-decl name='unsigned long int' size-in-bits='64' id='f0981eeb'/>
    <type-decl name='unsigned short int' size-in-bits='16' id='f0981eec'/>
    <pointer-type-def type-id='fd675485' size-in-bits='64' id='5cc002a9'/>
    <pointer-type-def type-id='c894953d' size-in-bits='64' id='d8e6b335'/>
    <pointer-type-def type-id='a84c031d' size-in-bits='64' id='26a90f95'/>
    <qualified-type-def type-id='a84c031d' const='yes' id='9b45d938'/>
    <pointer-type-def type-id='9b45d938' size-in-bits='64' id='80f4b756'/>
    <pointer-type-def type-id='403dbc71' size-in-bits='64' id='e5f872ed'/>
    <pointer-type-def type-id='47e1f19f' size-in-bits='64' id='8f576f9b'/>
    <qualified-type-def type-id='80f4b756' const='yes' id='b99c00c9'/>
    <pointer-type-def type-id='b99c00c9' size-in-bits='64' id='13956559'/>
    <pointer-type-def type-id='80f4b756' size-in-bits='64' id='7d3cd834'/>
    <qualified-type-def type-id='c1f0eee1' const='yes' id='63bbd9d1'/>
    <pointer-type-def type-id='63bbd9d1' size-in-bits='64' id='fbb82621'/>
    <qualified-type-def type-id='55cb3ae1' const='yes' id='20c60ff1'/>
    <pointer-type-def type-id='20c60ff1' size-in-bits='64' id='72caf5c1'/>
    <qualified-type-def type-id='3b6e53e5' const='yes' id='6cc023b5'/>
    <pointer-type-def type-id='6cc023b5' size-in-bits='64' id='d178134d'/>
    <qualified-type-def type-id='d178134d' const='yes' id='54b75ca2'/>
    <pointer-type-def type-id='54b75ca2' size-in-bits='64' id='e4a6aa18'/>
    <qualified-type-def type-id='9b209872' const='yes' id='1988aaa2'/>
    <pointer-type-def type-id='1988aaa2' size-in-bits='64' id='ba247418'/>
    <qualified-type-def type-id='ef3db3ac' const='yes' id='dde0addc'/>
    <pointer-type-def type-id='dde0addc' size-in-bits='64' id='3eb1da42'/>
    <qualified-type-def type-id='27cdec2a' const='yes' id='f0cd321a'/>
    <pointer-type-def type-id='f0cd321a' size-in-bits='64' id='43060190'/>
    <qualified-type-def type-id='555913ec' const='yes' id='6e0b049c'/>
    <pointer-type-def type-id='6e0b049c' size-in-bits='64' id='f1586a82'/>
    <qualified-type-def type-id='3899d63e' const='yes' id='94b59c2e'/>
    <pointer-type-def type-id='94b59c2e' size-in-bits='64' id='1de49a4c'/>
    <qualified-type-def type-id='8f99e99f' const='yes' id='0cd62c6f'/>
    <pointer-type-def type-id='0cd62c6f' size-in-bits='64' id='7a27b09f'/>
    <qualified-type-def type-id='6e9fa169' const='yes' id='27756cd9'/>
    <pointer-type-def type-id='27756cd9' size-in-bits='64' id='10da8289'/>
    <qualified-type-def type-id='c8591030' const='yes' id='85a08b80'/>
    <pointer-type-def type-id='85a08b80' size-in-bits='64' id='05bbdc9e'/>
    <qualified-type-def type-id='05bbdc9e' const='yes' id='d911b011'/>
    <pointer-type-def type-id='d911b011' size-in-bits='64' id='f1d86ce1'/>
    <qualified-type-def type-id='b54253d0' const='yes' id='894c4d00'/>
    <pointer-type-def type-id='894c4d00' size-in-bits='64' id='4d1d791e'/>
    <qualified-type-def type-id='4d1d791e' const='yes' id='6b826891'/>
    <pointer-type-def type-id='6b826891' size-in-bits='64' id='f94ade61'/>
    <qualified-type-def type-id='dafd5efd' const='yes' id='00391d6d'/>
    <pointer-type-def type-id='00391d6d' size-in-bits='64' id='a0e916c5'/>
    <qualified-type-def type-id='eae80cf5' const='yes' id='3f46fc85'/>
    <pointer-type-def type-id='3f46fc85' size-in-bits='64' id='4bbfc77d'/>
    <qualified-type-def type-id='91862b79' const='yes' id='59fee9a9'/>
    <pointer-type-def type-id='59fee9a9' size-in-bits='64' id='2f499939'/>
    <qualified-type-def type-id='d0a48c6f' const='yes' id='49adf2df'/>
    <pointer-type-def type-id='49adf2df' size-in-bits='64' id='f1d577af'/>
    <qualified-type-def type-id='07212d50' const='yes' id='f7fb65e0'/>
    <pointer-type-def type-id='f7fb65e0' size-in-bits='64' id='2ac13cfe'/>
    <qualified-type-def type-id='b84844f4' const='yes' id='f174b5e4'/>
    <pointer-type-def type-id='f174b5e4' size-in-bits='64' id='e8ba334a'/>
    <qualified-type-def type-id='81b9b0fe' const='yes' id='d661ed8e'/>
    <pointer-type-def type-id='d661ed8e' size-in-bits='64' id='2029192c'/>
    <qualified-type-def type-id='4a30413e' const='yes' id='a124a74e'/>
    <pointer-type-def type-id='a124a74e' size-in-bits='64' id='10b3826c'/>
    <qualified-type-def type-id='08f16222' const='yes' id='f54a2632'/>
    <pointer-type-def type-id='f54a2632' size-in-bits='64' id='3bb9f7c8'/>
    <qualified-type-def type-id='61067b7a' const='yes' id='119c006a'/>
    <pointer-type-def type-id='119c006a' size-in-bits='64' id='f89464c0'/>
    <pointer-type-def type-id='f89464c0' size-in-bits='64' id='3b9adc5e'/>
    <qualified-type-def type-id='26e42bf5' const='yes' id='5ec43425'/>
    <pointer-type-def type-id='5ec43425' size-in-bits='64' id='3dddf39d'/>
    <qualified-type-def type-id='9c313c2d' const='yes' id='c3b7ba7d'/>
    <pointer-type-def type-id='c3b7ba7d' size-in-bits='64' id='713a56f5'/>
    <qualified-type-def type-id='b96825af' const='yes' id='2b61797f'/>
    <pointer-type-def type-id='2b61797f' size-in-bits='64' id='9f7200cf'/>
    <pointer-type-def type-id='1817eb15' size-in-bits='64' id='22729b98'/>
    <pointer-type-def type-id='b4de30ee' size-in-bits='64' id='4c90872b'/>
    <pointer-type-def type-id='ef3db3ac' size-in-bits='64' id='2d0147d9'/>
    <pointer-type-def type-id='2d0147d9' size-in-bits='64' id='cc044389'/>
    <pointer-type-def type-id='2e708d2f' size-in-bits='64' id='a0477b5e'/>
    <pointer-type-def type-id='91862b79' size-in-bits='64' id='95490f82'/>
    <pointer-type-def type-id='a464a5df' size-in-bits='64' id='b5041622'/>
    <pointer-type-def type-id='dbff3899' size-in-bits='64' id='0e82a46e'/>
    <pointer-type-def type-id='07212d50' size-in-bits='64' id='b0e9407b'/>
    <pointer-type-def type-id='8bdda3fe' size-in-bits='64' id='46002795'/>
    <pointer-type-def type-id='b84844f4' size-in-bits='64' id='e3615a39'/>
    <pointer-type-def type-id='892f8f23' size-in-bits='64' id='51a14474'/>
    <pointer-type-def type-id='e53c6a45' size-in-bits='64' id='1093514e'/>
    <pointer-type-def type-id='08f16222' size-in-bits='64' id='aae7b301'/>
    <pointer-type-def type-id='4c6790f9' size-in-bits='64' id='98cd4778'/>
    <pointer-type-def type-id='99294582' size-in-bits='64' id='06d3d5c4'/>
    <pointer-type-def type-id='ae2eaa42' size-in-bits='64' id='0838a534'/>
    <pointer-type-def type-id='472a2793' size-in-bits='64' id='abd72aaf'/>
    <pointer-type-def type-id='2ebf83a1' size-in-bits='64' id='fc986e35'/>
    <pointer-type-def type-id='61d575bb' size-in-bits='64' id='b276dcbf'/>
    <pointer-type-def type-id='7e60c3bc' size-in-bits='64' id='824d10ae'/>
    <pointer-type-def type-id='631ae69e' size-in-bits='64' id='a9cefb90'/>
    <pointer-type-def type-id='71242b92' size-in-bits='64' id='f0a48134'/>
    <pointer-type-def type-id='08a271ed' size-in-bits='64' id='0d7f5f59'/>
    <pointer-type-def type-id='aa1d1f57' size-in-bits='64' id='6132e143'/>
    <pointer-type-def type-id='ecb3d711' size-in-bits='64' id='ad1c5cfd'/>
    <pointer-type-def type-id='99294583' size-in-bits='64' id='06d3d5c5'/>
    <pointer-type-def type-id='162c66e2' size-in-bits='64' id='6bbfc57c'/>
    <pointer-type-def type-id='fa656d99' size-in-bits='64' id='4c1763a5'/>
    <pointer-type-def type-id='e73d05ce' size-in-bits='64' id='a0624f50'/>
    <pointer-type-def type-id='e608fe0c' size-in-bits='64' id='35af0626'/>
    <pointer-type-def type-id='bd87df8a' size-in-bits='64' id='128748dc'/>
    <pointer-type-def type-id='47658576' size-in-bits='64' id='dc9a3678'/>
    <pointer-type-def type-id='67eb6e18' size-in-bits='64' id='91c98bd2'/>
    <pointer-type-def type-id='b20dc528' size-in-bits='64' id='8d11ee0a'/>
    <pointer-type-def type-id='f5894dea' size-in-bits='64' id='14ea738c'/>
    <pointer-type-def type-id='28df45d0' size-in-bits='64' id='da1badca'/>
    <pointer-type-def type-id='d98337ab' size-in-bits='64' id='d2f87eb7'/>
    <pointer-type-def type-id='49fd34bc' size-in-bits='64' id='62ca7fde'/>
    <pointer-type-def type-id='a0fe8b80' size-in-bits='64' id='27443dba'/>
    <pointer-type-def type-id='bbb7ca8d' size-in-bits='64' id='6d715b61'/>
    <pointer-type-def type-id='25da5e65' size-in-bits='64' id='aa45dc69'/>
    <pointer-type-def type-id='8b0e7092' size-in-bits='64' id='dac647dc'/>
    <pointer-type-def type-id='8b0e7093' size-in-bits='64' id='dac647dd'/>
    <pointer-type-def type-id='c8af8ac7' size-in-bits='64' id='0ef472db'/>
    <pointer-type-def type-id='b3eeeb7e' size-in-bits='64' id='84bad4f8'/>
    <pointer-type-def type-id='edc4249f' size-in-bits='64' id='cee7d48b'/>
    <pointer-type-def type-id='d2b9721b' size-in-bits='64' id='5c2d84af'/>
    <pointer-type-def type-id='b5840876' size-in-bits='64' id='a7609e38'/>
    <pointer-type-def type-id='6836397f' size-in-bits='64' id='901b257b'/>
    <pointer-type-def type-id='13d4f402' size-in-bits='64' id='8ccbf7f4'/>
    <pointer-type-def type-id='93b9ed39' size-in-bits='64' id='e9ec249d'/>
    <pointer-type-def type-id='72ce91fe' size-in-bits='64' id='40b79fc0'/>
    <pointer-type-def type-id='af2f45b3' size-in-bits='64' id='2d5b6c0f'/>
    <pointer-type-def type-id='b18f5ae1' size-in-bits='64' id='4364de5d'/>
    <pointer-type-def type-id='d3e2cf35' size-in-bits='64' id='c1394fa9'/>
    <pointer-type-def type-id='f8663751' size-in-bits='64' id='792ccbed'/>
    <pointer-type-def type-id='cd58c06f' size-in-bits='64' id='d2d408c3'/>
    <pointer-type-def type-id='f623458f' size-in-bits='64' id='008e56d3'/>
    <pointer-type-def type-id='e1da6752' size-in-bits='64' id='9351252c'/>
    <pointer-type-def type-id='48b5725f' size-in-bits='64' id='eaa32e2f'/>
    <class-decl name='mpdgram_endpoint' is-struct='yes' visibility='default' is-declaration-only='yes' id='4f38bd61'/>
    <type-decl name='void' id='48b5725f'/>
    <var-decl name='mpdgram_client_acquire_lease_MPDGRAM_2' type-id='aa45dc69' mangled-name='mpdgram_client_acquire_lease_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_acquire_lease_MPDGRAM_2'/>
    <var-decl name='mpdgram_client_check_attachment_MPDGRAM_2' type-id='06d3d5c5' mangled-name='mpdgram_client_check_attachment_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_check_attachment_MPDGRAM_2'/>
    <var-decl name='mpdgram_client_find_peer_MPDGRAM_2' type-id='a0624f50' mangled-name='mpdgram_client_find_peer_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_find_peer_MPDGRAM_2'/>
    <var-decl name='mpdgram_client_is_gateway_client_MPDGRAM_2' type-id='6bbfc57c' mangled-name='mpdgram_client_is_gateway_client_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_is_gateway_client_MPDGRAM_2'/>
    <var-decl name='mpdgram_client_observe_robot_MPDGRAM_2' type-id='aa45dc69' mangled-name='mpdgram_client_observe_robot_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_observe_robot_MPDGRAM_2'/>
    <var-decl name='mpdgram_client_release_lease_MPDGRAM_2' type-id='62ca7fde' mangled-name='mpdgram_client_release_lease_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_release_lease_MPDGRAM_2'/>
    <var-decl name='mpdgram_client_report_path_queue_MPDGRAM_2' type-id='dac647dc' mangled-name='mpdgram_client_report_path_queue_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_report_path_queue_MPDGRAM_2'/>
    <var-decl name='mpdgram_client_request_rate_share_sized_MPDGRAM_2' type-id='4364de5d' mangled-name='mpdgram_client_request_rate_share_sized_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_request_rate_share_sized_MPDGRAM_2'/>
    <var-decl name='mpdgram_client_send_MPDGRAM_2' type-id='c1394fa9' mangled-name='mpdgram_client_send_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_send_MPDGRAM_2'/>
    <var-decl name='mpdgram_client_send_batch_MPDGRAM_2' type-id='e9ec249d' mangled-name='mpdgram_client_send_batch_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_send_batch_MPDGRAM_2'/>
    <var-decl name='mpdgram_client_set_path_available_MPDGRAM_2' type-id='6d715b61' mangled-name='mpdgram_client_set_path_available_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_set_path_available_MPDGRAM_2'/>
    <var-decl name='mpdgram_client_set_path_priority_MPDGRAM_2' type-id='0ef472db' mangled-name='mpdgram_client_set_path_priority_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_set_path_priority_MPDGRAM_2'/>
    <var-decl name='mpdgram_client_unobserve_robot_MPDGRAM_2' type-id='62ca7fde' mangled-name='mpdgram_client_unobserve_robot_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_client_unobserve_robot_MPDGRAM_2'/>
    <var-decl name='mpdgram_close_MPDGRAM_2' type-id='d2f87eb7' mangled-name='mpdgram_close_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_close_MPDGRAM_2'/>
    <var-decl name='mpdgram_derive_public_key_MPDGRAM_2' type-id='8d11ee0a' mangled-name='mpdgram_derive_public_key_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_derive_public_key_MPDGRAM_2'/>
    <var-decl name='mpdgram_destroy_MPDGRAM_2' type-id='9351252c' mangled-name='mpdgram_destroy_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_destroy_MPDGRAM_2'/>
    <var-decl name='mpdgram_format_public_key_MPDGRAM_2' type-id='14ea738c' mangled-name='mpdgram_format_public_key_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_format_public_key_MPDGRAM_2'/>
    <var-decl name='mpdgram_gateway_find_robot_MPDGRAM_2' type-id='a0624f50' mangled-name='mpdgram_gateway_find_robot_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_gateway_find_robot_MPDGRAM_2'/>
    <var-decl name='mpdgram_gateway_get_listen_address_MPDGRAM_2' type-id='4c1763a5' mangled-name='mpdgram_gateway_get_listen_address_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_gateway_get_listen_address_MPDGRAM_2'/>
    <var-decl name='mpdgram_gateway_get_send_rate_sized_MPDGRAM_2' type-id='128748dc' mangled-name='mpdgram_gateway_get_send_rate_sized_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_gateway_get_send_rate_sized_MPDGRAM_2'/>
    <var-decl name='mpdgram_gateway_send_MPDGRAM_2' type-id='c1394fa9' mangled-name='mpdgram_gateway_send_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_gateway_send_MPDGRAM_2'/>
    <var-decl name='mpdgram_gateway_send_batch_MPDGRAM_2' type-id='e9ec249d' mangled-name='mpdgram_gateway_send_batch_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_gateway_send_batch_MPDGRAM_2'/>
    <var-decl name='mpdgram_gateway_set_gateway_list_MPDGRAM_2' type-id='84bad4f8' mangled-name='mpdgram_gateway_set_gateway_list_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_gateway_set_gateway_list_MPDGRAM_2'/>
    <var-decl name='mpdgram_gateway_set_profile_MPDGRAM_2' type-id='2d5b6c0f' mangled-name='mpdgram_gateway_set_profile_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_gateway_set_profile_MPDGRAM_2'/>
    <var-decl name='mpdgram_gateway_set_robots_MPDGRAM_2' type-id='5c2d84af' mangled-name='mpdgram_gateway_set_robots_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_gateway_set_robots_MPDGRAM_2'/>
    <var-decl name='mpdgram_gateway_set_signed_list_MPDGRAM_2' type-id='62ca7fde' mangled-name='mpdgram_gateway_set_signed_list_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_gateway_set_signed_list_MPDGRAM_2'/>
    <var-decl name='mpdgram_gateway_set_weight_MPDGRAM_2' type-id='2d5b6c0f' mangled-name='mpdgram_gateway_set_weight_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_gateway_set_weight_MPDGRAM_2'/>
    <var-decl name='mpdgram_generate_private_key_MPDGRAM_2' type-id='008e56d3' mangled-name='mpdgram_generate_private_key_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_generate_private_key_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_access_state_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_access_state_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_access_state_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_congestion_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_congestion_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_congestion_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_descriptor_MPDGRAM_2' type-id='06d3d5c5' mangled-name='mpdgram_get_descriptor_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_descriptor_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_drop_reason_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_drop_reason_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_drop_reason_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_error_code_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_error_code_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_error_code_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_last_error_MPDGRAM_2' type-id='e5f872ed' mangled-name='mpdgram_get_last_error_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_last_error_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_last_error_code_MPDGRAM_2' type-id='0838a534' mangled-name='mpdgram_get_last_error_code_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_last_error_code_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_next_timeout_MPDGRAM_2' type-id='06d3d5c4' mangled-name='mpdgram_get_next_timeout_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_next_timeout_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_outcome_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_outcome_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_outcome_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_path_status_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_path_status_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_path_status_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_peer_MPDGRAM_2' type-id='40b79fc0' mangled-name='mpdgram_get_peer_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_peer_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_priority_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_priority_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_priority_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_profile_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_profile_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_profile_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_refusal_reason_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_refusal_reason_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_refusal_reason_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_rejection_reason_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_rejection_reason_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_rejection_reason_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_reorder_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_reorder_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_reorder_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_reset_reason_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_reset_reason_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_reset_reason_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_scheduler_name_MPDGRAM_2' type-id='8f576f9b' mangled-name='mpdgram_get_scheduler_name_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_scheduler_name_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_statistics_MPDGRAM_2' type-id='a7609e38' mangled-name='mpdgram_get_statistics_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_statistics_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_time_MPDGRAM_2' type-id='06d3d5c4' mangled-name='mpdgram_get_time_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_time_MPDGRAM_2'/>
    <var-decl name='mpdgram_get_version_MPDGRAM_2' type-id='e5f872ed' mangled-name='mpdgram_get_version_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_get_version_MPDGRAM_2'/>
    <var-decl name='mpdgram_is_closed_MPDGRAM_2' type-id='5cc002a9' mangled-name='mpdgram_is_closed_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_is_closed_MPDGRAM_2'/>
    <var-decl name='mpdgram_load_private_key_MPDGRAM_2' type-id='824d10ae' mangled-name='mpdgram_load_private_key_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_load_private_key_MPDGRAM_2'/>
    <var-decl name='mpdgram_open_client_MPDGRAM_2' type-id='ad1c5cfd' mangled-name='mpdgram_open_client_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_open_client_MPDGRAM_2'/>
    <var-decl name='mpdgram_open_gateway_MPDGRAM_2' type-id='dc9a3678' mangled-name='mpdgram_open_gateway_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_open_gateway_MPDGRAM_2'/>
    <var-decl name='mpdgram_open_gateway_workers_MPDGRAM_2' type-id='91c98bd2' mangled-name='mpdgram_open_gateway_workers_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_open_gateway_workers_MPDGRAM_2'/>
    <var-decl name='mpdgram_open_robot_MPDGRAM_2' type-id='da1badca' mangled-name='mpdgram_open_robot_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_open_robot_MPDGRAM_2'/>
    <var-decl name='mpdgram_parse_congestion_MPDGRAM_2' type-id='fc986e35' mangled-name='mpdgram_parse_congestion_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_parse_congestion_MPDGRAM_2'/>
    <var-decl name='mpdgram_parse_priority_MPDGRAM_2' type-id='b276dcbf' mangled-name='mpdgram_parse_priority_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_parse_priority_MPDGRAM_2'/>
    <var-decl name='mpdgram_parse_profile_MPDGRAM_2' type-id='a9cefb90' mangled-name='mpdgram_parse_profile_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_parse_profile_MPDGRAM_2'/>
    <var-decl name='mpdgram_parse_public_key_MPDGRAM_2' type-id='f0a48134' mangled-name='mpdgram_parse_public_key_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_parse_public_key_MPDGRAM_2'/>
    <var-decl name='mpdgram_parse_reorder_MPDGRAM_2' type-id='0d7f5f59' mangled-name='mpdgram_parse_reorder_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_parse_reorder_MPDGRAM_2'/>
    <var-decl name='mpdgram_parse_scheduler_MPDGRAM_2' type-id='6132e143' mangled-name='mpdgram_parse_scheduler_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_parse_scheduler_MPDGRAM_2'/>
    <var-decl name='mpdgram_poll_event_MPDGRAM_2' type-id='8ccbf7f4' mangled-name='mpdgram_poll_event_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_poll_event_MPDGRAM_2'/>
    <var-decl name='mpdgram_process_MPDGRAM_2' type-id='d2f87eb7' mangled-name='mpdgram_process_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_process_MPDGRAM_2'/>
    <var-decl name='mpdgram_receive_MPDGRAM_2' type-id='901b257b' mangled-name='mpdgram_receive_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_receive_MPDGRAM_2'/>
    <var-decl name='mpdgram_robot_get_send_rate_sized_MPDGRAM_2' type-id='35af0626' mangled-name='mpdgram_robot_get_send_rate_sized_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_robot_get_send_rate_sized_MPDGRAM_2'/>
    <var-decl name='mpdgram_robot_report_path_queue_MPDGRAM_2' type-id='dac647dc' mangled-name='mpdgram_robot_report_path_queue_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_robot_report_path_queue_MPDGRAM_2'/>
    <var-decl name='mpdgram_robot_send_MPDGRAM_2' type-id='d2d408c3' mangled-name='mpdgram_robot_send_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_robot_send_MPDGRAM_2'/>
    <var-decl name='mpdgram_robot_send_batch_MPDGRAM_2' type-id='cee7d48b' mangled-name='mpdgram_robot_send_batch_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_robot_send_batch_MPDGRAM_2'/>
    <var-decl name='mpdgram_robot_set_path_available_MPDGRAM_2' type-id='27443dba' mangled-name='mpdgram_robot_set_path_available_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_robot_set_path_available_MPDGRAM_2'/>
    <var-decl name='mpdgram_robot_set_path_priority_MPDGRAM_2' type-id='dac647dd' mangled-name='mpdgram_robot_set_path_priority_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_robot_set_path_priority_MPDGRAM_2'/>
    <var-decl name='mpdgram_robot_set_profile_MPDGRAM_2' type-id='792ccbed' mangled-name='mpdgram_robot_set_profile_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_robot_set_profile_MPDGRAM_2'/>
    <var-decl name='mpdgram_robot_set_weight_MPDGRAM_2' type-id='792ccbed' mangled-name='mpdgram_robot_set_weight_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_robot_set_weight_MPDGRAM_2'/>
    <var-decl name='mpdgram_save_private_key_MPDGRAM_2' type-id='abd72aaf' mangled-name='mpdgram_save_private_key_MPDGRAM_2' visibility='default' elf-symbol-id='mpdgram_save_private_key_MPDGRAM_2'/>
    <var-decl name='value_of_MPDGRAM_ACCESS_ACTIVE' type-id='7587eef5' mangled-name='value_of_MPDGRAM_ACCESS_ACTIVE' visibility='default' elf-symbol-id='value_of_MPDGRAM_ACCESS_ACTIVE'/>
    <var-decl name='value_of_MPDGRAM_ACCESS_NONE' type-id='e3204322' mangled-name='value_of_MPDGRAM_ACCESS_NONE' visibility='default' elf-symbol-id='value_of_MPDGRAM_ACCESS_NONE'/>
    <var-decl name='value_of_MPDGRAM_ACCESS_PENDING' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_ACCESS_PENDING' visibility='default' elf-symbol-id='value_of_MPDGRAM_ACCESS_PENDING'/>
    <var-decl name='value_of_MPDGRAM_CODE_ADDRESS_IN_USE' type-id='b584821e' mangled-name='value_of_MPDGRAM_CODE_ADDRESS_IN_USE' visibility='default' elf-symbol-id='value_of_MPDGRAM_CODE_ADDRESS_IN_USE'/>
    <var-decl name='value_of_MPDGRAM_CODE_ADDRESS_UNAVAILABLE' type-id='b57dc659' mangled-name='value_of_MPDGRAM_CODE_ADDRESS_UNAVAILABLE' visibility='default' elf-symbol-id='value_of_MPDGRAM_CODE_ADDRESS_UNAVAILABLE'/>
    <var-decl name='value_of_MPDGRAM_CODE_ALREADY_EXISTS' type-id='718a2740' mangled-name='value_of_MPDGRAM_CODE_ALREADY_EXISTS' visibility='default' elf-symbol-id='value_of_MPDGRAM_CODE_ALREADY_EXISTS'/>
    <var-decl name='value_of_MPDGRAM_CODE_INVALID_ARGUMENT' type-id='e3204322' mangled-name='value_of_MPDGRAM_CODE_INVALID_ARGUMENT' visibility='default' elf-symbol-id='value_of_MPDGRAM_CODE_INVALID_ARGUMENT'/>
    <var-decl name='value_of_MPDGRAM_CODE_INVALID_KEY' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_CODE_INVALID_KEY' visibility='default' elf-symbol-id='value_of_MPDGRAM_CODE_INVALID_KEY'/>
    <var-decl name='value_of_MPDGRAM_CODE_NOT_CONNECTED' type-id='b57b87c2' mangled-name='value_of_MPDGRAM_CODE_NOT_CONNECTED' visibility='default' elf-symbol-id='value_of_MPDGRAM_CODE_NOT_CONNECTED'/>
    <var-decl name='value_of_MPDGRAM_CODE_NOT_FOUND' type-id='7587eef5' mangled-name='value_of_MPDGRAM_CODE_NOT_FOUND' visibility='default' elf-symbol-id='value_of_MPDGRAM_CODE_NOT_FOUND'/>
    <var-decl name='value_of_MPDGRAM_CODE_PERMISSION_DENIED' type-id='b1823d3b' mangled-name='value_of_MPDGRAM_CODE_PERMISSION_DENIED' visibility='default' elf-symbol-id='value_of_MPDGRAM_CODE_PERMISSION_DENIED'/>
    <var-decl name='value_of_MPDGRAM_CODE_RESOURCE_EXHAUSTED' type-id='b57338fd' mangled-name='value_of_MPDGRAM_CODE_RESOURCE_EXHAUSTED' visibility='default' elf-symbol-id='value_of_MPDGRAM_CODE_RESOURCE_EXHAUSTED'/>
    <var-decl name='value_of_MPDGRAM_CODE_STATE_DIRECTORY_IN_USE' type-id='7178de1f' mangled-name='value_of_MPDGRAM_CODE_STATE_DIRECTORY_IN_USE' visibility='default' elf-symbol-id='value_of_MPDGRAM_CODE_STATE_DIRECTORY_IN_USE'/>
    <var-decl name='value_of_MPDGRAM_CODE_SYSTEM' type-id='71769f88' mangled-name='value_of_MPDGRAM_CODE_SYSTEM' visibility='default' elf-symbol-id='value_of_MPDGRAM_CODE_SYSTEM'/>
    <var-decl name='value_of_MPDGRAM_CODE_UNRESOLVED_HOST' type-id='717f99e4' mangled-name='value_of_MPDGRAM_CODE_UNRESOLVED_HOST' visibility='default' elf-symbol-id='value_of_MPDGRAM_CODE_UNRESOLVED_HOST'/>
    <var-decl name='value_of_MPDGRAM_CONGESTION_CCID2' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_CONGESTION_CCID2' visibility='default' elf-symbol-id='value_of_MPDGRAM_CONGESTION_CCID2'/>
    <var-decl name='value_of_MPDGRAM_CONGESTION_DELAY_TARGET' type-id='e3204322' mangled-name='value_of_MPDGRAM_CONGESTION_DELAY_TARGET' visibility='default' elf-symbol-id='value_of_MPDGRAM_CONGESTION_DELAY_TARGET'/>
    <var-decl name='value_of_MPDGRAM_DROP_AFTER_GAP' type-id='71769f88' mangled-name='value_of_MPDGRAM_DROP_AFTER_GAP' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_AFTER_GAP'/>
    <var-decl name='value_of_MPDGRAM_DROP_BUFFER_FULL' type-id='b83b48c8' mangled-name='value_of_MPDGRAM_DROP_BUFFER_FULL' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_BUFFER_FULL'/>
    <var-decl name='value_of_MPDGRAM_DROP_EXPIRED' type-id='b57338fd' mangled-name='value_of_MPDGRAM_DROP_EXPIRED' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_EXPIRED'/>
    <var-decl name='value_of_MPDGRAM_DROP_GATEWAY_FULL' type-id='7178de1f' mangled-name='value_of_MPDGRAM_DROP_GATEWAY_FULL' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_GATEWAY_FULL'/>
    <var-decl name='value_of_MPDGRAM_DROP_MALFORMED' type-id='e3204322' mangled-name='value_of_MPDGRAM_DROP_MALFORMED' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_MALFORMED'/>
    <var-decl name='value_of_MPDGRAM_DROP_RATE_LIMITED' type-id='b57b87c2' mangled-name='value_of_MPDGRAM_DROP_RATE_LIMITED' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_RATE_LIMITED'/>
    <var-decl name='value_of_MPDGRAM_DROP_REPLAYED' type-id='718a2740' mangled-name='value_of_MPDGRAM_DROP_REPLAYED' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_REPLAYED'/>
    <var-decl name='value_of_MPDGRAM_DROP_SEQUENCE_INVALID' type-id='b1823d3b' mangled-name='value_of_MPDGRAM_DROP_SEQUENCE_INVALID' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_SEQUENCE_INVALID'/>
    <var-decl name='value_of_MPDGRAM_DROP_STALE_EPOCH' type-id='717f99e4' mangled-name='value_of_MPDGRAM_DROP_STALE_EPOCH' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_STALE_EPOCH'/>
    <var-decl name='value_of_MPDGRAM_DROP_UNAUTHENTICATED' type-id='7587eef5' mangled-name='value_of_MPDGRAM_DROP_UNAUTHENTICATED' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_UNAUTHENTICATED'/>
    <var-decl name='value_of_MPDGRAM_DROP_UNAUTHORIZED_KEY' type-id='b584821e' mangled-name='value_of_MPDGRAM_DROP_UNAUTHORIZED_KEY' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_UNAUTHORIZED_KEY'/>
    <var-decl name='value_of_MPDGRAM_DROP_UNKNOWN_CONNECTION' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_DROP_UNKNOWN_CONNECTION' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_UNKNOWN_CONNECTION'/>
    <var-decl name='value_of_MPDGRAM_DROP_UNSUPPORTED_VERSION' type-id='b57dc659' mangled-name='value_of_MPDGRAM_DROP_UNSUPPORTED_VERSION' visibility='default' elf-symbol-id='value_of_MPDGRAM_DROP_UNSUPPORTED_VERSION'/>
    <var-decl name='value_of_MPDGRAM_EMPTY' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_EMPTY' visibility='default' elf-symbol-id='value_of_MPDGRAM_EMPTY'/>
    <var-decl name='value_of_MPDGRAM_ERROR_FAILED' type-id='e319875d' mangled-name='value_of_MPDGRAM_ERROR_FAILED' visibility='default' elf-symbol-id='value_of_MPDGRAM_ERROR_FAILED'/>
    <var-decl name='value_of_MPDGRAM_ERROR_INVALID_ARGUMENT' type-id='1f1c2468' mangled-name='value_of_MPDGRAM_ERROR_INVALID_ARGUMENT' visibility='default' elf-symbol-id='value_of_MPDGRAM_ERROR_INVALID_ARGUMENT'/>
    <var-decl name='value_of_MPDGRAM_ERROR_NOT_FOUND' type-id='1f13d5a3' mangled-name='value_of_MPDGRAM_ERROR_NOT_FOUND' visibility='default' elf-symbol-id='value_of_MPDGRAM_ERROR_NOT_FOUND'/>
    <var-decl name='value_of_MPDGRAM_ERROR_OUT_OF_MEMORY' type-id='23161a86' mangled-name='value_of_MPDGRAM_ERROR_OUT_OF_MEMORY' visibility='default' elf-symbol-id='value_of_MPDGRAM_ERROR_OUT_OF_MEMORY'/>
    <var-decl name='value_of_MPDGRAM_EVENT_ACCESS_CHANGE' type-id='71769f88' mangled-name='value_of_MPDGRAM_EVENT_ACCESS_CHANGE' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_ACCESS_CHANGE'/>
    <var-decl name='value_of_MPDGRAM_EVENT_CONNECTED' type-id='e3204322' mangled-name='value_of_MPDGRAM_EVENT_CONNECTED' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_CONNECTED'/>
    <var-decl name='value_of_MPDGRAM_EVENT_GAP' type-id='b1823d3b' mangled-name='value_of_MPDGRAM_EVENT_GAP' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_GAP'/>
    <var-decl name='value_of_MPDGRAM_EVENT_LEASE_CHANGE' type-id='7178de1f' mangled-name='value_of_MPDGRAM_EVENT_LEASE_CHANGE' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_LEASE_CHANGE'/>
    <var-decl name='value_of_MPDGRAM_EVENT_LINK_QUALITY' type-id='b83b48c8' mangled-name='value_of_MPDGRAM_EVENT_LINK_QUALITY' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_LINK_QUALITY'/>
    <var-decl name='value_of_MPDGRAM_EVENT_LOSS_HINT' type-id='b57b87c2' mangled-name='value_of_MPDGRAM_EVENT_LOSS_HINT' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_LOSS_HINT'/>
    <var-decl name='value_of_MPDGRAM_EVENT_OUTCOME' type-id='b584821e' mangled-name='value_of_MPDGRAM_EVENT_OUTCOME' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_OUTCOME'/>
    <var-decl name='value_of_MPDGRAM_EVENT_PATH_TABLE' type-id='717f99e4' mangled-name='value_of_MPDGRAM_EVENT_PATH_TABLE' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_PATH_TABLE'/>
    <var-decl name='value_of_MPDGRAM_EVENT_REACHABILITY' type-id='718a2740' mangled-name='value_of_MPDGRAM_EVENT_REACHABILITY' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_REACHABILITY'/>
    <var-decl name='value_of_MPDGRAM_EVENT_READ_CHANNELS' type-id='b57338fd' mangled-name='value_of_MPDGRAM_EVENT_READ_CHANNELS' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_READ_CHANNELS'/>
    <var-decl name='value_of_MPDGRAM_EVENT_REJECTED' type-id='7587eef5' mangled-name='value_of_MPDGRAM_EVENT_REJECTED' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_REJECTED'/>
    <var-decl name='value_of_MPDGRAM_EVENT_RESET' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_EVENT_RESET' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_RESET'/>
    <var-decl name='value_of_MPDGRAM_EVENT_WRITABLE' type-id='b57dc659' mangled-name='value_of_MPDGRAM_EVENT_WRITABLE' visibility='default' elf-symbol-id='value_of_MPDGRAM_EVENT_WRITABLE'/>
    <var-decl name='value_of_MPDGRAM_KEY_SIZE' type-id='96a7173e' mangled-name='value_of_MPDGRAM_KEY_SIZE' visibility='default' elf-symbol-id='value_of_MPDGRAM_KEY_SIZE'/>
    <var-decl name='value_of_MPDGRAM_KEY_TEXT_SIZE' type-id='6a0df392' mangled-name='value_of_MPDGRAM_KEY_TEXT_SIZE' visibility='default' elf-symbol-id='value_of_MPDGRAM_KEY_TEXT_SIZE'/>
    <var-decl name='value_of_MPDGRAM_MAX_BATCH_BYTES' type-id='623c9675' mangled-name='value_of_MPDGRAM_MAX_BATCH_BYTES' visibility='default' elf-symbol-id='value_of_MPDGRAM_MAX_BATCH_BYTES'/>
    <var-decl name='value_of_MPDGRAM_MAX_BATCH_SIZE' type-id='96364e86' mangled-name='value_of_MPDGRAM_MAX_BATCH_SIZE' visibility='default' elf-symbol-id='value_of_MPDGRAM_MAX_BATCH_SIZE'/>
    <var-decl name='value_of_MPDGRAM_MAX_FRAGMENT_SIZE' type-id='9b274189' mangled-name='value_of_MPDGRAM_MAX_FRAGMENT_SIZE' visibility='default' elf-symbol-id='value_of_MPDGRAM_MAX_FRAGMENT_SIZE'/>
    <var-decl name='value_of_MPDGRAM_MAX_MESSAGE_SIZE' type-id='8fc14c3f' mangled-name='value_of_MPDGRAM_MAX_MESSAGE_SIZE' visibility='default' elf-symbol-id='value_of_MPDGRAM_MAX_MESSAGE_SIZE'/>
    <var-decl name='value_of_MPDGRAM_MAX_PAYLOAD_SIZE' type-id='8fc14c3f' mangled-name='value_of_MPDGRAM_MAX_PAYLOAD_SIZE' visibility='default' elf-symbol-id='value_of_MPDGRAM_MAX_PAYLOAD_SIZE'/>
    <var-decl name='value_of_MPDGRAM_OK' type-id='e3204322' mangled-name='value_of_MPDGRAM_OK' visibility='default' elf-symbol-id='value_of_MPDGRAM_OK'/>
    <var-decl name='value_of_MPDGRAM_OUTCOME_DELIVERED' type-id='e3204322' mangled-name='value_of_MPDGRAM_OUTCOME_DELIVERED' visibility='default' elf-symbol-id='value_of_MPDGRAM_OUTCOME_DELIVERED'/>
    <var-decl name='value_of_MPDGRAM_OUTCOME_REFUSED' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_OUTCOME_REFUSED' visibility='default' elf-symbol-id='value_of_MPDGRAM_OUTCOME_REFUSED'/>
    <var-decl name='value_of_MPDGRAM_OUTCOME_UNKNOWN' type-id='7587eef5' mangled-name='value_of_MPDGRAM_OUTCOME_UNKNOWN' visibility='default' elf-symbol-id='value_of_MPDGRAM_OUTCOME_UNKNOWN'/>
    <var-decl name='value_of_MPDGRAM_PATH_ACTIVE' type-id='e3204322' mangled-name='value_of_MPDGRAM_PATH_ACTIVE' visibility='default' elf-symbol-id='value_of_MPDGRAM_PATH_ACTIVE'/>
    <var-decl name='value_of_MPDGRAM_PATH_DISABLED' type-id='b1823d3b' mangled-name='value_of_MPDGRAM_PATH_DISABLED' visibility='default' elf-symbol-id='value_of_MPDGRAM_PATH_DISABLED'/>
    <var-decl name='value_of_MPDGRAM_PATH_FAILED' type-id='717f99e4' mangled-name='value_of_MPDGRAM_PATH_FAILED' visibility='default' elf-symbol-id='value_of_MPDGRAM_PATH_FAILED'/>
    <var-decl name='value_of_MPDGRAM_PATH_JOINING' type-id='718a2740' mangled-name='value_of_MPDGRAM_PATH_JOINING' visibility='default' elf-symbol-id='value_of_MPDGRAM_PATH_JOINING'/>
    <var-decl name='value_of_MPDGRAM_PATH_LINK_DOWN' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_PATH_LINK_DOWN' visibility='default' elf-symbol-id='value_of_MPDGRAM_PATH_LINK_DOWN'/>
    <var-decl name='value_of_MPDGRAM_PATH_LOSSY' type-id='7178de1f' mangled-name='value_of_MPDGRAM_PATH_LOSSY' visibility='default' elf-symbol-id='value_of_MPDGRAM_PATH_LOSSY'/>
    <var-decl name='value_of_MPDGRAM_PATH_NO_ROUTE' type-id='7587eef5' mangled-name='value_of_MPDGRAM_PATH_NO_ROUTE' visibility='default' elf-symbol-id='value_of_MPDGRAM_PATH_NO_ROUTE'/>
    <var-decl name='value_of_MPDGRAM_PATH_SLOW' type-id='b57b87c2' mangled-name='value_of_MPDGRAM_PATH_SLOW' visibility='default' elf-symbol-id='value_of_MPDGRAM_PATH_SLOW'/>
    <var-decl name='value_of_MPDGRAM_PATH_SOCKET_ERROR' type-id='b57338fd' mangled-name='value_of_MPDGRAM_PATH_SOCKET_ERROR' visibility='default' elf-symbol-id='value_of_MPDGRAM_PATH_SOCKET_ERROR'/>
    <var-decl name='value_of_MPDGRAM_PATH_STANDBY' type-id='b584821e' mangled-name='value_of_MPDGRAM_PATH_STANDBY' visibility='default' elf-symbol-id='value_of_MPDGRAM_PATH_STANDBY'/>
    <var-decl name='value_of_MPDGRAM_PATH_SUSPECT' type-id='b57dc659' mangled-name='value_of_MPDGRAM_PATH_SUSPECT' visibility='default' elf-symbol-id='value_of_MPDGRAM_PATH_SUSPECT'/>
    <var-decl name='value_of_MPDGRAM_PRIORITY_HIGH' type-id='e3204322' mangled-name='value_of_MPDGRAM_PRIORITY_HIGH' visibility='default' elf-symbol-id='value_of_MPDGRAM_PRIORITY_HIGH'/>
    <var-decl name='value_of_MPDGRAM_PRIORITY_LOW' type-id='7587eef5' mangled-name='value_of_MPDGRAM_PRIORITY_LOW' visibility='default' elf-symbol-id='value_of_MPDGRAM_PRIORITY_LOW'/>
    <var-decl name='value_of_MPDGRAM_PRIORITY_NORMAL' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_PRIORITY_NORMAL' visibility='default' elf-symbol-id='value_of_MPDGRAM_PRIORITY_NORMAL'/>
    <var-decl name='value_of_MPDGRAM_PROFILE_ECONOMY' type-id='7587eef5' mangled-name='value_of_MPDGRAM_PROFILE_ECONOMY' visibility='default' elf-symbol-id='value_of_MPDGRAM_PROFILE_ECONOMY'/>
    <var-decl name='value_of_MPDGRAM_PROFILE_LOW_LATENCY' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_PROFILE_LOW_LATENCY' visibility='default' elf-symbol-id='value_of_MPDGRAM_PROFILE_LOW_LATENCY'/>
    <var-decl name='value_of_MPDGRAM_PROFILE_RESILIENT' type-id='e3204322' mangled-name='value_of_MPDGRAM_PROFILE_RESILIENT' visibility='default' elf-symbol-id='value_of_MPDGRAM_PROFILE_RESILIENT'/>
    <var-decl name='value_of_MPDGRAM_REFUSAL_EXPIRED' type-id='b1823d3b' mangled-name='value_of_MPDGRAM_REFUSAL_EXPIRED' visibility='default' elf-symbol-id='value_of_MPDGRAM_REFUSAL_EXPIRED'/>
    <var-decl name='value_of_MPDGRAM_REFUSAL_INVALID_ARGUMENT' type-id='b57dc659' mangled-name='value_of_MPDGRAM_REFUSAL_INVALID_ARGUMENT' visibility='default' elf-symbol-id='value_of_MPDGRAM_REFUSAL_INVALID_ARGUMENT'/>
    <var-decl name='value_of_MPDGRAM_REFUSAL_NOT_CONNECTED' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_REFUSAL_NOT_CONNECTED' visibility='default' elf-symbol-id='value_of_MPDGRAM_REFUSAL_NOT_CONNECTED'/>
    <var-decl name='value_of_MPDGRAM_REFUSAL_NOT_LEASE_HOLDER' type-id='717f99e4' mangled-name='value_of_MPDGRAM_REFUSAL_NOT_LEASE_HOLDER' visibility='default' elf-symbol-id='value_of_MPDGRAM_REFUSAL_NOT_LEASE_HOLDER'/>
    <var-decl name='value_of_MPDGRAM_REFUSAL_NO_USABLE_PATH' type-id='7587eef5' mangled-name='value_of_MPDGRAM_REFUSAL_NO_USABLE_PATH' visibility='default' elf-symbol-id='value_of_MPDGRAM_REFUSAL_NO_USABLE_PATH'/>
    <var-decl name='value_of_MPDGRAM_REFUSAL_PATHS_TOO_SLOW' type-id='718a2740' mangled-name='value_of_MPDGRAM_REFUSAL_PATHS_TOO_SLOW' visibility='default' elf-symbol-id='value_of_MPDGRAM_REFUSAL_PATHS_TOO_SLOW'/>
    <var-decl name='value_of_MPDGRAM_REFUSAL_TOO_LARGE' type-id='b584821e' mangled-name='value_of_MPDGRAM_REFUSAL_TOO_LARGE' visibility='default' elf-symbol-id='value_of_MPDGRAM_REFUSAL_TOO_LARGE'/>
    <var-decl name='value_of_MPDGRAM_REFUSAL_WOULD_BLOCK' type-id='e3204322' mangled-name='value_of_MPDGRAM_REFUSAL_WOULD_BLOCK' visibility='default' elf-symbol-id='value_of_MPDGRAM_REFUSAL_WOULD_BLOCK'/>
    <var-decl name='value_of_MPDGRAM_REFUSED' type-id='7587eef5' mangled-name='value_of_MPDGRAM_REFUSED' visibility='default' elf-symbol-id='value_of_MPDGRAM_REFUSED'/>
    <var-decl name='value_of_MPDGRAM_REJECTION_DRAINING' type-id='7587eef5' mangled-name='value_of_MPDGRAM_REJECTION_DRAINING' visibility='default' elf-symbol-id='value_of_MPDGRAM_REJECTION_DRAINING'/>
    <var-decl name='value_of_MPDGRAM_REJECTION_DUPLICATE_KEY' type-id='b1823d3b' mangled-name='value_of_MPDGRAM_REJECTION_DUPLICATE_KEY' visibility='default' elf-symbol-id='value_of_MPDGRAM_REJECTION_DUPLICATE_KEY'/>
    <var-decl name='value_of_MPDGRAM_REJECTION_FULL' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_REJECTION_FULL' visibility='default' elf-symbol-id='value_of_MPDGRAM_REJECTION_FULL'/>
    <var-decl name='value_of_MPDGRAM_REJECTION_UNAUTHORIZED' type-id='e3204322' mangled-name='value_of_MPDGRAM_REJECTION_UNAUTHORIZED' visibility='default' elf-symbol-id='value_of_MPDGRAM_REJECTION_UNAUTHORIZED'/>
    <var-decl name='value_of_MPDGRAM_REJECTION_UNSUPPORTED_VERSION' type-id='718a2740' mangled-name='value_of_MPDGRAM_REJECTION_UNSUPPORTED_VERSION' visibility='default' elf-symbol-id='value_of_MPDGRAM_REJECTION_UNSUPPORTED_VERSION'/>
    <var-decl name='value_of_MPDGRAM_REORDER_DEADLINE' type-id='e3204322' mangled-name='value_of_MPDGRAM_REORDER_DEADLINE' visibility='default' elf-symbol-id='value_of_MPDGRAM_REORDER_DEADLINE'/>
    <var-decl name='value_of_MPDGRAM_REORDER_FIXED_TIMEOUT' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_REORDER_FIXED_TIMEOUT' visibility='default' elf-symbol-id='value_of_MPDGRAM_REORDER_FIXED_TIMEOUT'/>
    <var-decl name='value_of_MPDGRAM_REORDER_NONE' type-id='7587eef5' mangled-name='value_of_MPDGRAM_REORDER_NONE' visibility='default' elf-symbol-id='value_of_MPDGRAM_REORDER_NONE'/>
    <var-decl name='value_of_MPDGRAM_RESET_CLOSED' type-id='e3204322' mangled-name='value_of_MPDGRAM_RESET_CLOSED' visibility='default' elf-symbol-id='value_of_MPDGRAM_RESET_CLOSED'/>
    <var-decl name='value_of_MPDGRAM_RESET_CLOSED_BY_PEER' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_RESET_CLOSED_BY_PEER' visibility='default' elf-symbol-id='value_of_MPDGRAM_RESET_CLOSED_BY_PEER'/>
    <var-decl name='value_of_MPDGRAM_RESET_DAEMON_LOST' type-id='b57b87c2' mangled-name='value_of_MPDGRAM_RESET_DAEMON_LOST' visibility='default' elf-symbol-id='value_of_MPDGRAM_RESET_DAEMON_LOST'/>
    <var-decl name='value_of_MPDGRAM_RESET_DRAINED' type-id='b57dc659' mangled-name='value_of_MPDGRAM_RESET_DRAINED' visibility='default' elf-symbol-id='value_of_MPDGRAM_RESET_DRAINED'/>
    <var-decl name='value_of_MPDGRAM_RESET_GATEWAY_FAILED' type-id='718a2740' mangled-name='value_of_MPDGRAM_RESET_GATEWAY_FAILED' visibility='default' elf-symbol-id='value_of_MPDGRAM_RESET_GATEWAY_FAILED'/>
    <var-decl name='value_of_MPDGRAM_RESET_PEER_RESTARTED' type-id='b1823d3b' mangled-name='value_of_MPDGRAM_RESET_PEER_RESTARTED' visibility='default' elf-symbol-id='value_of_MPDGRAM_RESET_PEER_RESTARTED'/>
    <var-decl name='value_of_MPDGRAM_RESET_PROTOCOL_ERROR' type-id='7178de1f' mangled-name='value_of_MPDGRAM_RESET_PROTOCOL_ERROR' visibility='default' elf-symbol-id='value_of_MPDGRAM_RESET_PROTOCOL_ERROR'/>
    <var-decl name='value_of_MPDGRAM_RESET_REVOKED' type-id='717f99e4' mangled-name='value_of_MPDGRAM_RESET_REVOKED' visibility='default' elf-symbol-id='value_of_MPDGRAM_RESET_REVOKED'/>
    <var-decl name='value_of_MPDGRAM_RESET_SUPERSEDED' type-id='b584821e' mangled-name='value_of_MPDGRAM_RESET_SUPERSEDED' visibility='default' elf-symbol-id='value_of_MPDGRAM_RESET_SUPERSEDED'/>
    <var-decl name='value_of_MPDGRAM_RESET_TIMEOUT' type-id='7587eef5' mangled-name='value_of_MPDGRAM_RESET_TIMEOUT' visibility='default' elf-symbol-id='value_of_MPDGRAM_RESET_TIMEOUT'/>
    <var-decl name='value_of_MPDGRAM_SCHEDULER_DEADLINE' type-id='e3204322' mangled-name='value_of_MPDGRAM_SCHEDULER_DEADLINE' visibility='default' elf-symbol-id='value_of_MPDGRAM_SCHEDULER_DEADLINE'/>
    <var-decl name='value_of_MPDGRAM_SCHEDULER_LOWEST_RTT' type-id='1f1e62ff' mangled-name='value_of_MPDGRAM_SCHEDULER_LOWEST_RTT' visibility='default' elf-symbol-id='value_of_MPDGRAM_SCHEDULER_LOWEST_RTT'/>
    <var-decl name='value_of_MPDGRAM_SCHEDULER_ROUND_ROBIN' type-id='7587eef5' mangled-name='value_of_MPDGRAM_SCHEDULER_ROUND_ROBIN' visibility='default' elf-symbol-id='value_of_MPDGRAM_SCHEDULER_ROUND_ROBIN'/>
    <function-type size-in-bits='64' id='fd675485'>
      <parameter type-id='3eb1da42'/>
      <return type-id='c894953d'/>
    </function-type>
    <function-type size-in-bits='64' id='403dbc71'>
      <return type-id='80f4b756'/>
    </function-type>
    <function-type size-in-bits='64' id='47e1f19f'>
      <parameter type-id='e7e29331'/>
      <return type-id='80f4b756'/>
    </function-type>
    <function-type size-in-bits='64' id='472a2793'>
      <parameter type-id='80f4b756'/>
      <parameter type-id='2ac13cfe'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='2ebf83a1'>
      <parameter type-id='80f4b756'/>
      <parameter type-id='22729b98'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='61d575bb'>
      <parameter type-id='80f4b756'/>
      <parameter type-id='0e82a46e'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='7e60c3bc'>
      <parameter type-id='80f4b756'/>
      <parameter type-id='b0e9407b'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='631ae69e'>
      <parameter type-id='80f4b756'/>
      <parameter type-id='46002795'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='71242b92'>
      <parameter type-id='80f4b756'/>
      <parameter type-id='e3615a39'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='08a271ed'>
      <parameter type-id='80f4b756'/>
      <parameter type-id='51a14474'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='aa1d1f57'>
      <parameter type-id='80f4b756'/>
      <parameter type-id='1093514e'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='ecb3d711'>
      <parameter type-id='72caf5c1'/>
      <parameter type-id='cc044389'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='99294582'>
      <parameter type-id='3eb1da42'/>
      <return type-id='9da381c4'/>
    </function-type>
    <function-type size-in-bits='64' id='99294583'>
      <parameter type-id='3eb1da42'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='162c66e2'>
      <parameter type-id='3eb1da42'/>
      <parameter type-id='d8e6b335'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='fa656d99'>
      <parameter type-id='3eb1da42'/>
      <parameter type-id='7d3cd834'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='e73d05ce'>
      <parameter type-id='3eb1da42'/>
      <parameter type-id='80f4b756'/>
      <parameter type-id='b5041622'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='e608fe0c'>
      <parameter type-id='3eb1da42'/>
      <parameter type-id='aae7b301'/>
      <parameter type-id='b59d7dce'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='bd87df8a'>
      <parameter type-id='3eb1da42'/>
      <parameter type-id='a464a5df'/>
      <parameter type-id='aae7b301'/>
      <parameter type-id='b59d7dce'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='47658576'>
      <parameter type-id='f1586a82'/>
      <parameter type-id='cc044389'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='67eb6e18'>
      <parameter type-id='f1586a82'/>
      <parameter type-id='b59d7dce'/>
      <parameter type-id='cc044389'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='b20dc528'>
      <parameter type-id='2ac13cfe'/>
      <parameter type-id='e3615a39'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='f5894dea'>
      <parameter type-id='e8ba334a'/>
      <parameter type-id='26a90f95'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='28df45d0'>
      <parameter type-id='2029192c'/>
      <parameter type-id='cc044389'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='d98337ab'>
      <parameter type-id='2d0147d9'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='49fd34bc'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='80f4b756'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='a0fe8b80'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='80f4b756'/>
      <parameter type-id='c894953d'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='bbb7ca8d'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='80f4b756'/>
      <parameter type-id='c894953d'/>
      <parameter type-id='9da381c4'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='25da5e65'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='80f4b756'/>
      <parameter type-id='b5041622'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='8b0e7092'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='80f4b756'/>
      <parameter type-id='b59d7dce'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='8b0e7093'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='80f4b756'/>
      <parameter type-id='8f92235e'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='c8af8ac7'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='80f4b756'/>
      <parameter type-id='8f92235e'/>
      <parameter type-id='9da381c4'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='b3eeeb7e'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='1de49a4c'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='edc4249f'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='4bbfc77d'/>
      <parameter type-id='b59d7dce'/>
      <parameter type-id='10b3826c'/>
      <parameter type-id='98cd4778'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='d2b9721b'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='2f499939'/>
      <parameter type-id='b59d7dce'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='b5840876'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='3b9adc5e'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='6836397f'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='4c90872b'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='13d4f402'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='a0477b5e'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='f8663751'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='8bdda3fe'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='93b9ed39'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='a464a5df'/>
      <parameter type-id='4bbfc77d'/>
      <parameter type-id='b59d7dce'/>
      <parameter type-id='10b3826c'/>
      <parameter type-id='98cd4778'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='72ce91fe'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='a464a5df'/>
      <parameter type-id='95490f82'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='af2f45b3'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='a464a5df'/>
      <parameter type-id='8bdda3fe'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='b18f5ae1'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='a464a5df'/>
      <parameter type-id='9c313c2d'/>
      <parameter type-id='aae7b301'/>
      <parameter type-id='b59d7dce'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='d3e2cf35'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='a464a5df'/>
      <parameter type-id='eaa32e2f'/>
      <parameter type-id='b59d7dce'/>
      <parameter type-id='10b3826c'/>
      <parameter type-id='98cd4778'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='cd58c06f'>
      <parameter type-id='2d0147d9'/>
      <parameter type-id='eaa32e2f'/>
      <parameter type-id='b59d7dce'/>
      <parameter type-id='10b3826c'/>
      <parameter type-id='98cd4778'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='f623458f'>
      <parameter type-id='b0e9407b'/>
      <return type-id='1ff8fdff'/>
    </function-type>
    <function-type size-in-bits='64' id='ae2eaa42'>
      <return type-id='d482d9b7'/>
    </function-type>
    <function-type size-in-bits='64' id='e1da6752'>
      <parameter type-id='2d0147d9'/>
      <return type-id='48b5725f'/>
    </function-type>
  </abi-instr>
</abi-corpus>
