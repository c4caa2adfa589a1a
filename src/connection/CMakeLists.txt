mpdgram_add_module(connection
  SOURCES address_table.cpp connection.cpp connection_packets.cpp connection_state.cpp
          control_inbox.cpp control_message.cpp control_outbox.cpp control_receiver.cpp
          control_sender.cpp multipath_hmac.cpp packet_options.cpp path_manager.cpp path_name.cpp
          path_set.cpp subflow_handshake.cpp termination.cpp
  DEPENDS mpdgram_subflow mpdgram_transfer)
