#include "core/connection/termination.h"

namespace mpdgram::connection {
namespace {

using wire::PacketType;
using wire::ResetCode;

void end_connection(TimePoint now, ConnectionState& state, ResetReason reason) {
  if (!state.reset_reason) {
    state.reset_reason = reason;
    state.close_deadline = now + kCloseTimeout;
    state.paths.detach_transfer();
  }
}

void reset_subflows(ConnectionState& state, ResetCode code) {
  for (MultipathSubflow* path : state.paths.list_paths()) {
    if (path->machine.get_state() != subflow::State::closed) {
      path->machine.reset({code});
    }
  }
}

}  // namespace

void close_connection(TimePoint now, ConnectionState& state, ResetReason reason) {
  end_connection(now, state, reason);
  for (MultipathSubflow* path : state.paths.list_paths()) {
    path->machine.close();
  }
}

void abort_connection(TimePoint now, ConnectionState& state, ResetReason reason) {
  end_connection(now, state, reason);
  reset_subflows(state, ResetCode::abrupt_termination);
  state.is_aborted_by_peer = false;
}

void handle_termination_options(TimePoint now, ConnectionState& state,
                                const wire::PacketHeader& header, const ControlOptions& options) {
  const wire::KeyData& key_data = state.config.local_key.key_data;
  const bool has_valid_close = options.close && options.close->key_data == key_data;
  const bool has_valid_fast_close = options.fast_close && options.fast_close->key_data == key_data;
  const ResetReason reason = options.close_reason == ResetReason::closed
                                 ? ResetReason::closed_by_peer
                                 : options.close_reason;
  if (header.type == PacketType::close_request && has_valid_close) {
    close_connection(now, state, reason);
  } else if (header.type == PacketType::close && has_valid_close) {
    end_connection(now, state, reason);
    reset_subflows(state, ResetCode::closed);
  } else if (header.type == PacketType::reset && state.reset_reason) {
    // The peer knows that the connection has ended, so a dead subflow need not finish its close.
    state.close_deadline = now;
  } else if (header.type == PacketType::reset && has_valid_fast_close) {
    abort_connection(now, state, reason);
    state.is_aborted_by_peer = true;
  }
}

void write_termination_options(const ConnectionState& state, const subflow::ControlPacket& packet,
                               wire::ByteWriter& writer) {
  if (!state.reset_reason) {
    return;
  }
  if (packet.type != PacketType::reset) {
    wire::encode_option(wire::MpClose{state.config.peer_key.key_data}, writer);
  } else if (packet.reset.code == ResetCode::abrupt_termination) {
    wire::encode_option(wire::MpFastClose{state.config.peer_key.key_data}, writer);
  }
  wire::encode_option(wire::CloseReason{*state.reset_reason}, writer);
}

}  // namespace mpdgram::connection
