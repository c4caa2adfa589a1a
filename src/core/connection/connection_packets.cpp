// The per-packet functions of Connection. For Data and feedback they do not allocate.

#include <algorithm>

#include "base/prefetch.h"
#include "core/connection/connection.h"
#include "core/connection/control_receiver.h"
#include "core/connection/subflow_handshake.h"

namespace mpdgram::connection {

using wire::PacketType;

[[gnu::flatten]] void Connection::prefetch_linked_state(const wire::PacketAddress& packet) const {
  const PathSlot slot = packet.source_port % kMaxSubflows;
  if (const MultipathSubflow* path = state_.paths.get_path(slot)) {
    path->machine.prefetch_state();
    path->receive_key.prefetch_state(packet.type == PacketType::data);
    prefetch_members<&MultipathSubflow::routes, &MultipathSubflow::is_in_service>(*path);
  }
  if (packet.type == PacketType::data) {
    state_.transfer.prefetch_receive_state(slot);
  } else {
    state_.transfer.prefetch_paths();
  }
}

void Connection::prefetch_send_state() const {
  for (const MultipathSubflow* path : state_.paths.list_paths()) {
    // The keys are large, and only one of them is needed.
    path->machine.prefetch_state();
    prefetch_members<&MultipathSubflow::routes, &MultipathSubflow::is_in_service>(*path);
  }
  state_.transfer.prefetch_send_state();
}

[[gnu::flatten]] std::optional<DropReason> Connection::handle_packet(TimePoint now,
                                                                     const ReceivedPacket& packet,
                                                                     const wire::PacketView& view) {
  check_reachability(now);
  const auto drop_reason = authenticate_packet(now, packet, view);
  if (drop_reason && !(drop_reason == DropReason::replayed && accept_copy(packet, view))) {
    ++drop_counts_[static_cast<std::size_t>(*drop_reason)];
  }
  return drop_reason;
}

[[gnu::noinline]] bool Connection::accept_copy(const ReceivedPacket& packet,
                                               const wire::PacketView& view) const {
  MultipathSubflow* const path = state_.paths.find_path(view.header.source_port);
  return !state_.is_robot() && path != nullptr && !wire::has_datagram(view.header.type) &&
         path->routes.accept_port_test_copy(
             packet.route, path->machine.get_sequence().unwrap_numbers(view.header).number);
}

std::optional<DropReason> Connection::authenticate_packet(TimePoint now,
                                                          const ReceivedPacket& received,
                                                          const wire::PacketView& view) {
  const bool is_robot = state_.is_robot();
  MultipathSubflow* path =
      state_.paths.find_path(is_robot ? view.header.destination_port : view.header.source_port);
  if (path == nullptr) [[unlikely]] {
    if (view.header.type != PacketType::request) {
      return DropReason::unknown_connection;
    }
    const auto drop_reason = accept_join(now, state_, received, view);
    if (!drop_reason) {
      last_receive_time_ = std::max(last_receive_time_, received.arrival_time);
      run_control_plane(now);
    }
    return drop_reason;
  }

  const subflow::SequenceState& sequence = path->machine.get_sequence();
  const InboundPacket packet{received.route, view, sequence.unwrap_numbers(view.header)};
  const PacketNumber number = packet.numbers.number;
  const bool is_replayed = sequence.is_replayed(number);
  const bool is_from_other_route = !is_robot && received.route != path->routes.get_route();
  // A duplicate can still reveal a NAT rebinding, if a copy from a third address has overtaken it.
  const bool may_change_route = is_from_other_route && path->routes.is_ahead_of_route(number);
  if (is_replayed && !may_change_route) {
    return DropReason::replayed;
  }
  if (!path->receive_key.open_packet(number, received.bytes, view.header_size)) {
    return DropReason::unauthenticated;
  }
  if (may_change_route) [[unlikely]] {
    handle_route_change(now, state_, *path, packet);
    has_control_output_ = true;
  } else if (view.header.type != PacketType::request) {
    path->routes.record_packet(number);
  }
  if (may_change_route || !path->is_in_service) [[unlikely]] {
    path->routes.add_credit(received.route, received.bytes.size());
  }
  if (is_replayed) {
    return DropReason::replayed;
  }
  if (view.header.type == PacketType::sync && path->machine.get_state() == subflow::State::request)
      [[unlikely]] {
    pad_join_requests(now, *path, received.route.remote);
    has_control_output_ = true;
    return std::nullopt;
  }
  return process_packet(now, *path, received, packet);
}

std::optional<DropReason> Connection::process_packet(TimePoint now, MultipathSubflow& path,
                                                     const ReceivedPacket& received,
                                                     const InboundPacket& packet) {
  const auto [type, number, acknowledgement_number] = packet.numbers;
  if (!path.machine.accept_packet(now, packet.numbers)) [[unlikely]] {
    has_control_output_ = true;
    return DropReason::sequence_invalid;
  }
  // A packet that has waited in the socket shows only that the peer was alive when it arrived.
  last_receive_time_ = std::max(last_receive_time_, received.arrival_time);
  path.record_arrival(now, number);
  path.received.count_packet(received.route, received.bytes.size());

  wire::TransferOptions transfer_options;
  const ScannedOptions scanned = scan_options(packet.view.options, transfer_options);
  const bool has_datagram = wire::has_datagram(type);
  const bool is_for_transfer =
      scanned.has_transfer_options && (has_datagram || type == PacketType::ack);
  if (!is_for_transfer || scanned.has_control_options || !path.is_in_service || !is_established())
      [[unlikely]] {
    if (!process_control_options(now, path, packet, scanned.multipath_sequence)) {
      return DropReason::malformed;
    }
  }
  if (has_datagram && !(scanned.multipath_sequence && is_for_transfer)) {
    return DropReason::malformed;
  }
  if (is_for_transfer && path.is_in_service) {
    last_transfer_receive_time_ = std::max(last_transfer_receive_time_, received.arrival_time);
    const path::IncomingPacket incoming{
        path.identity.get_slot(),
        received.arrival_time,
        number,
        wire::has_acknowledgement(type) ? std::optional{acknowledgement_number} : std::nullopt,
        has_datagram ? scanned.multipath_sequence : std::nullopt,
        received.bytes.first(received.bytes.size() - crypto::kTagSize)
            .subspan(packet.view.header_size)};
    state_.transfer.handle_packet(now, incoming, transfer_options);
  }
  return std::nullopt;
}

[[gnu::noinline]] bool Connection::process_control_options(
    TimePoint now, MultipathSubflow& path, const InboundPacket& packet,
    std::optional<std::uint64_t> multipath_sequence) {
  const PacketType type = packet.numbers.type;
  // An address challenge answers a packet from a new address, where no acknowledgement goes yet.
  const bool is_challenge =
      type == PacketType::sync &&
      decode_control_options(packet.view, path.identity.number).challenge_token;
  const bool is_valid = handle_control_packet(now, state_, path, packet, multipath_sequence);
  if (type == PacketType::response || type == PacketType::sync_ack || is_challenge) {
    last_control_reply_time_ = now;
  }
  // Path management may destroy `path`, so it runs when the outputs are polled.
  control_deadline_ = control_timeout_ = now;
  report_path_table();
  return is_valid;
}

[[gnu::flatten]] std::optional<Transmit> Connection::poll_transmit(TimePoint now,
                                                                   std::span<std::byte> buffer) {
  check_reachability(now);
  if (has_control_output_ || now >= control_deadline_) [[unlikely]] {
    if (auto transmit = poll_control_plane(now, buffer)) {
      return transmit;
    }
  }
  return poll_transfer(now, buffer);
}

std::optional<Transmit> Connection::poll_transfer(TimePoint now, std::span<std::byte> buffer) {
  path::OutgoingPacket packet;
  if (state_.reset_reason || !state_.transfer.poll_packet(now, packet)) {
    return std::nullopt;
  }
  MultipathSubflow& path = *state_.paths.get_path(packet.slot);
  path.send_key.prefetch_state(packet.datagram_sequence.has_value());
  subflow::PacketBuilder builder{
      path, {packet.datagram_sequence ? PacketType::data : PacketType::ack}, buffer};
  if (packet.datagram_sequence) {
    wire::encode_option(wire::MpSeq{*packet.datagram_sequence}, builder.get_writer());
  }
  wire::encode_transfer_options(packet.options, builder.get_writer());
  const Transmit sealed =
      packet.padded_size > 0
          ? builder.finish_padded_packet(path.routes.get_route(), packet.padded_size)
          : builder.finish_packet(path.routes.get_route(), packet.payload);
  state_.transfer.handle_packet_sent(packet, builder.get_number(), sealed.size);
  return Transmit{path.routes.get_route(), sealed.size, packet.may_coalesce,
                  packet.datagram_sequence.has_value()};
}

void Connection::handle_timeout(TimePoint now) {
  if (check_reachability(now)) {
    state_.transfer.handle_timeout(now);
  }
  if (now >= control_deadline_) {
    run_control_plane(now);
  }
}

std::optional<RefusalReason> Connection::send_batch(TimePoint now, SendId first_send_id,
                                                    Batch batch, const SendOptions& options) {
  if (!check_reachability(now)) {
    return RefusalReason::not_connected;
  }
  for (const Payload& payload : batch) {
    const std::size_t size = payload.size() + wire::kDataPacketOverhead;
    if (size > subflow::MtuProber::kUnvalidatedLimit && payload.size() > max_offered_size_) {
      // A new path splits such datagrams until its first probe has passed.
      for (MultipathSubflow* path : state_.paths.list_paths()) {
        has_control_output_ |= path->mtu.record_demand(now, size);
      }
    }
    max_offered_size_ = std::max(max_offered_size_, payload.size());
  }
  const auto refusal = state_.transfer.send_batch(now, first_send_id, batch, options);
  if (refusal == RefusalReason::would_block && path_manager_) {
    path_manager_->count_blocked_datagrams(batch.size());
  }
  return refusal;
}

}  // namespace mpdgram::connection
