#include "api/c/output.h"

#include <algorithm>
#include <functional>

#include "base/statistics_table.h"

namespace mpdgram::api::c {
namespace {

template <typename Struct>
const Struct* store_struct(Arena& arena, const Struct& value) {
  return std::pmr::polymorphic_allocator<>{&arena}.new_object<Struct>(value);
}

template <typename Range, typename Convert = std::identity>
const auto* store_array(Arena& arena, const Range& values, Convert convert = {}) {
  using Element = std::remove_cvref_t<decltype(convert(values[0]))>;
  auto* elements = std::pmr::polymorphic_allocator<Element>{&arena}.allocate(values.size());
  std::ranges::transform(values, elements, convert);
  return elements;
}

void copy_statistic(const Statistic& /*statistic*/, std::uint64_t& output, std::uint64_t value) {
  output = value;
}

const char* store_string(Arena& arena, const std::string& text) {
  return store_array(arena, std::span{text.c_str(), text.size() + 1});
}

const mpdgram_path_table* convert_path_table(Arena& arena, const PathTable& table) {
  const auto convert_subflow = [](const PathTable::Subflow& subflow) {
    return mpdgram_subflow{subflow.subflow_id, subflow.address_id, subflow.priority};
  };
  const auto convert_address = [&](const PathTable::Address& entry) {
    return mpdgram_advertised_address{entry.address_id,
                                      store_string(arena, to_string(entry.address))};
  };
  const mpdgram_path_table output{
      .subflows = store_array(arena, table.subflows, convert_subflow),
      .subflow_count = table.subflows.size(),
      .gateway_addresses = store_array(arena, table.gateway_addresses, convert_address),
      .gateway_address_count = table.gateway_addresses.size(),
  };
  return store_struct(arena, output);
}

const mpdgram_link_quality* convert_link_quality(Arena& arena, const LinkQuality& quality) {
  const auto convert_path = [&](const LinkQuality::Path& path) {
    return store_struct(arena, mpdgram_path_quality{store_string(arena, path.name),
                                                    static_cast<mpdgram_path_status>(path.status),
                                                    path.rtt.count(), path.loss_ratio});
  };
  const mpdgram_link_quality output{
      .paths = store_array(arena, quality.paths, convert_path),
      .path_count = quality.paths.size(),
      .bits_per_second = quality.bits_per_second,
      .robot_rtt_ns = quality.robot_rtt.count(),
      .operator_rtt_ns = quality.operator_rtt.count(),
  };
  return store_struct(arena, output);
}

/// A visitor of EventDetail that sets the type of `output` and the members of that type.
struct EventDetailWriter {
  Arena& arena;
  mpdgram_event& output;

  void operator()(const Connected& /*connected*/) const { output.type = MPDGRAM_EVENT_CONNECTED; }
  void operator()(const Writable& /*writable*/) const { output.type = MPDGRAM_EVENT_WRITABLE; }
  void operator()(const Reset& reset) const {
    output.type = MPDGRAM_EVENT_RESET;
    output.reset_reason = static_cast<mpdgram_reset_reason>(reset.reason);
    output.is_planned_move = reset.is_planned_move;
  }
  void operator()(const Rejected& rejected) const {
    output.type = MPDGRAM_EVENT_REJECTED;
    output.rejection_reason = static_cast<mpdgram_rejection_reason>(rejected.reason);
  }
  void operator()(const Reachability& reachability) const {
    output.type = MPDGRAM_EVENT_REACHABILITY;
    output.is_reachable = reachability.is_reachable;
  }
  void operator()(const Gap& gap) const {
    output.type = MPDGRAM_EVENT_GAP;
    output.count = gap.count;
    output.first_sequence = gap.first_sequence;
  }
  void operator()(const OutcomeReport& report) const {
    output.type = MPDGRAM_EVENT_OUTCOME;
    output.count = report.count;
    output.first_sequence = report.first_sequence;
    output.first_send_id = report.first_send_id;
    output.first_token = report.first_token;
    output.outcome = static_cast<mpdgram_outcome>(report.outcome);
    output.refusal_reason = static_cast<mpdgram_refusal_reason>(report.refusal_reason);
    output.is_forwarded = report.is_forwarded;
  }
  void operator()(const LossHint& hint) const {
    output.type = MPDGRAM_EVENT_LOSS_HINT;
    output.count = hint.count;
    output.first_sequence = hint.first_sequence;
    output.first_send_id = hint.first_send_id;
    output.first_token = hint.first_token;
  }
  void operator()(const PathTable& table) const {
    output.type = MPDGRAM_EVENT_PATH_TABLE;
    output.path_table = convert_path_table(arena, table);
  }
  void operator()(const ReadChannels& report) const {
    output.type = MPDGRAM_EVENT_READ_CHANNELS;
    output.count = report.channels.size();
    output.channels = store_array(arena, report.channels);
    output.new_channels = store_array(arena, report.new_channels);
    output.new_channel_count = report.new_channels.size();
  }
  void operator()(const AccessChange& change) const {
    output.type = MPDGRAM_EVENT_ACCESS_CHANGE;
    output.lease = static_cast<mpdgram_access_state>(change.lease);
    output.observation = static_cast<mpdgram_access_state>(change.observation);
    output.error = store_string(arena, change.error);
  }
  void operator()(const LinkQuality& quality) const {
    output.type = MPDGRAM_EVENT_LINK_QUALITY;
    output.link_quality = convert_link_quality(arena, quality);
  }
  void operator()(const LeaseChange& change) const {
    output.type = MPDGRAM_EVENT_LEASE_CHANGE;
    output.operator_name = store_string(arena, change.operator_name);
  }
};

const mpdgram_datagram_counters* convert_counters(Arena& arena, const DatagramCounters& counters) {
  mpdgram_datagram_counters output{
      .refused = store_array(arena, counters.refused),
      .refusal_reason_count = counters.refused.size(),
      .dropped = store_array(arena, counters.dropped),
      .drop_reason_count = counters.dropped.size(),
  };
  visit_datagram_statistics(copy_statistic, output, counters);
  return store_struct(arena, output);
}

const mpdgram_path_statistics* convert_path(Arena& arena, const PathStatistics& path) {
  mpdgram_path_statistics output{
      .name = store_string(arena, path.name),
      .remote_address = store_string(arena, to_string(path.remote_address)),
      .status = static_cast<mpdgram_path_status>(path.status),
      .subflow_id = path.subflow_id,
      .priority = path.priority,
      .has_shared_bottleneck = path.has_shared_bottleneck,
      .smoothed_rtt_ns = path.smoothed_rtt.count(),
      .min_rtt_ns = path.min_rtt.count(),
      .queue_delay_ns = path.queue_delay.count(),
      .loss_ratio = path.loss_ratio,
      .max_payload_size = path.max_payload_size,
      .receive_silence_ns = path.receive_silence.count(),
      .socket_error = store_string(arena, path.socket_error),
  };
  visit_path_statistics(copy_statistic, output, path);
  return store_struct(arena, output);
}

const mpdgram_path_statistics* const* convert_paths(Arena& arena,
                                                    const std::vector<PathStatistics>& paths) {
  return store_array(arena, paths, std::bind_front(convert_path, std::ref(arena)));
}

const mpdgram_connection_statistics* convert_connection(Arena& arena,
                                                        const ConnectionStatistics& connection) {
  const mpdgram_connection_statistics output{
      .peer = static_cast<mpdgram_peer_id>(connection.peer),
      .epoch = connection.epoch,
      .profile = static_cast<mpdgram_profile>(connection.profile),
      .weight = connection.weight,
      .is_reachable = connection.is_reachable,
      .max_payload_size = connection.max_payload_size,
      .send_rate = {connection.send_rate.bits_per_second,
                    connection.send_rate.is_application_limited},
      .datagrams = convert_counters(arena, connection.datagrams),
      .paths = convert_paths(arena, connection.paths),
      .path_count = connection.paths.size(),
      .rate = store_struct(arena, convert_send_rate(connection.send_rate)),
      .gateway_list_version = connection.gateway_list_version,
      .uses_previous_key = connection.uses_previous_key,
      .peer_version = store_string(arena, connection.peer_version),
      .has_conflicting_gateway_list = connection.has_conflicting_gateway_list,
      .has_duplicate_peer = connection.has_duplicate_peer,
  };
  return store_struct(arena, output);
}

}  // namespace

mpdgram_datagram convert_datagram(const Datagram& datagram) {
  return {
      .peer = static_cast<mpdgram_peer_id>(datagram.peer),
      .channel = datagram.channel,
      .epoch = datagram.epoch,
      .sequence = datagram.sequence,
      .age_bound_ns = datagram.age_bound.count(),
      .remaining_lifetime_ns = datagram.remaining_lifetime.count(),
      .payload = {datagram.payload.data(), datagram.payload.size()},
      .priority = static_cast<mpdgram_priority>(datagram.priority),
      .starts_batch = datagram.starts_batch,
      .ends_batch = datagram.ends_batch,
  };
}

mpdgram_send_rate convert_send_rate(const SendRate& rate) {
  return {rate.bits_per_second, rate.is_application_limited};
}

mpdgram_event convert_event(Arena& arena, const Event& event) {
  mpdgram_event output{.peer = static_cast<mpdgram_peer_id>(event.peer), .epoch = event.epoch};
  std::visit(EventDetailWriter{arena, output}, event.detail);
  return output;
}

const mpdgram_statistics* convert_statistics(Arena& arena, const Statistics& statistics) {
  mpdgram_statistics output{
      .datagrams = convert_counters(arena, statistics.datagrams),
      .resets = store_array(arena, statistics.resets),
      .reset_reason_count = statistics.resets.size(),
      .log_delay_ns = statistics.log_delay.count(),
      .log_error = store_string(arena, statistics.log_error),
      .connections = store_array(arena, statistics.connections,
                                 std::bind_front(convert_connection, std::ref(arena))),
      .connection_count = statistics.connections.size(),
      .unconnected_paths = convert_paths(arena, statistics.unconnected_paths),
      .unconnected_path_count = statistics.unconnected_paths.size(),
      .state_error = store_string(arena, statistics.state_error),
  };
  visit_endpoint_statistics(copy_statistic, output, statistics);
  return store_struct(arena, output);
}

}  // namespace mpdgram::api::c
