#include "transfer/transfer_pair.h"

#include <cstring>

#include <gmock/gmock.h>

#include "wire/transfer_options_support.h"

namespace mpdgram::connection {
namespace {

constexpr Duration kWallClockOrigin = 500'000h;
constexpr std::size_t kFeedbackHeaderSize = 50;
constexpr std::uint64_t kDatagramSequenceMask = (std::uint64_t{1} << 48U) - 1;

/// The start of every payload.
struct PayloadHeader {
  SendId send_id;
  TrueTime capture_time;
  Duration lifetime;
  std::size_t size;
};

/// Returns a payload in which each byte depends on `header` and on its offset.
std::vector<std::byte> make_payload(const PayloadHeader& header) {
  constexpr std::size_t kPatternCount = 251;
  static const auto random_bytes = [] {
    std::vector<std::byte> bytes(kMaxMessageSize + kPatternCount);
    std::ranges::generate(
        bytes, [random = std::mt19937{1}]() mutable { return static_cast<std::byte>(random()); });
    return bytes;
  }();
  const auto pattern = std::span{random_bytes}.subspan(header.send_id % kPatternCount, header.size);
  std::vector<std::byte> payload(pattern.begin(), pattern.end());
  std::memcpy(payload.data(), &header, sizeof header);
  return payload;
}

/// Returns when a packet of `size` bytes leaves the queue of `link`, unless the queue is full.
std::optional<TrueTime> enqueue_packet(Link& link, TrueTime now, std::size_t size) {
  if (link.busy_until - now > link.max_queue_delay) {
    return std::nullopt;
  }
  link.busy_until = std::max(link.busy_until, now) +
                    scale_duration(8us, static_cast<double>(size) / link.rate_mbps);
  return (link.busy_until + link.release_interval - 1ns) / link.release_interval *
         link.release_interval;
}

/// Expects one delivery or gap at `receiver` for each of `sent_count` sequence numbers.
void expect_sequences_covered(const Host& receiver, std::size_t sent_count) {
  std::vector<int> report_counts(sent_count);
  for (const Delivery& delivery : receiver.deliveries) {
    ++report_counts.at(delivery.sequence);
  }
  for (const Gap& gap : receiver.get_events<Gap>()) {
    for (std::uint64_t index = 0; index < gap.count; ++index) {
      ++report_counts.at(gap.first_sequence + index);
    }
  }
  EXPECT_THAT(report_counts, testing::Each(1));
}

}  // namespace

std::uint64_t Host::count_outcomes(Outcome outcome) const {
  std::uint64_t count = 0;
  for (const OutcomeReport& report : get_events<OutcomeReport>()) {
    count += report.outcome == outcome ? report.count : 0;
  }
  return count;
}

TransferPair::TransferPair(PairConfig config) : config_(std::move(config)) {
  robot.clock = config_.robot_clock;
  gateway.clock = config_.gateway_clock;
  for (Host* host : {&robot, &gateway}) {
    const TransportPolicy policy =
        host == &robot ? config_.policy : config_.gateway_policy.value_or(config_.policy);
    host->transfer.emplace(
        read_clock(*host),
        path::TransferConfig{
            .is_robot = host == &robot, .policy = policy, .random_seed = random_()},
        host->context);
  }
  for (std::size_t slot = 0; slot < config_.path_delays.size(); ++slot) {
    set_delay(slot, config_.path_delays[slot]);
    open_path(slot);
  }
}

TimePoint TransferPair::read_clock(const Host& host) const {
  return host.clock.origin + now + scale_duration(now, host.clock.drift_ppm * 1e-6);
}

void TransferPair::open_path(PathSlot slot) {
  const Duration rtt = robot.links[slot].delay + gateway.links[slot].delay;
  for (Host* host : {&robot, &gateway}) {
    host->greatest_sent[slot] = config_.initial_number;
    host->transfer->open_path(
        read_clock(*host), slot, host->histories[slot].emplace(config_.initial_number),
        config_.handshake_rtt.value_or(rtt), {.validated_packet_size = kMaxPacketSize});
  }
}

void TransferPair::close_path(PathSlot slot) {
  for (Host* host : {&robot, &gateway}) {
    host->transfer->close_path(read_clock(*host), slot);
    host->histories[slot].reset();
  }
}

void TransferPair::update_path(PathSlot slot, path::PathProperties properties) {
  properties.validated_packet_size = properties.max_packet_size;
  for (Host* host : {&robot, &gateway}) {
    host->transfer->update_path(read_clock(*host), slot, properties);
  }
}

void TransferPair::set_delay(PathSlot slot, Duration delay) {
  robot.links[slot].delay = gateway.links[slot].delay = delay;
}

void TransferPair::set_loss_ratio(PathSlot slot, double ratio) {
  robot.links[slot].loss_ratio = gateway.links[slot].loss_ratio = ratio;
}

void TransferPair::advance_time(Duration duration) {
  const TrueTime end = now + duration;
  do {
    TrueTime next =
        scheduled_inputs_.empty() ? end : std::min(end, scheduled_inputs_.begin()->first);
    for (const Host* host : {&robot, &gateway}) {
      if (!host->is_suspended) {
        const Duration wait =
            std::clamp<Duration>(host->transfer->get_next_timeout() - read_clock(*host), 0s, 1h);
        next = std::min(next,
                        now + scale_duration(wait, 1 / (1 + host->clock.drift_ppm * 1e-6)) + 2ns);
      }
    }
    now = next;
    while (!scheduled_inputs_.empty() && scheduled_inputs_.begin()->first <= now) {
      auto node = scheduled_inputs_.extract(scheduled_inputs_.begin());
      node.mapped().first->pending_inputs.push_back(std::move(node.mapped().second));
    }
    run_host(robot);
    run_host(gateway);
  } while (now < end);
}

std::optional<RefusalReason> TransferPair::send_batch(Host& sender, const Load& load) {
  const SendId first_send_id = sender.next_send_id;
  std::vector<std::vector<std::byte>> buffers(load.batch_size);
  for (auto& buffer : buffers) {
    buffer = make_payload(
        {sender.next_send_id++, now - load.capture_age, load.lifetime, load.payload_size});
  }
  const std::vector<Payload> batch(buffers.begin(), buffers.end());
  const TimePoint time = read_clock(sender);
  const SendOptions options{
      .channel = load.channel.value_or(static_cast<ChannelId>(load.priority)),
      .priority = load.priority,
      .lifetime = load.lifetime,
      .capture_time = time - scale_duration(load.capture_age, 1 + sender.clock.drift_ppm * 1e-6)};
  auto refusal = send::validate_batch(time, batch, options);
  if (!refusal) {
    refusal = sender.transfer->send_batch(time, first_send_id, batch, options);
  }
  for (SendId id = first_send_id; !refusal && id < sender.next_send_id; ++id) {
    sender.accepted_ids.push_back(id);
  }
  run_host(sender);
  return refusal;
}

void TransferPair::offer_load(Host& sender, Duration duration, const Load& load) {
  for (const TrueTime end = now + duration; now < end; advance_time(load.interval)) {
    send_batch(sender, load);
  }
}

double TransferPair::measure_delivery_ratio(Host& sender, Duration duration, const Load& load) {
  const SendId first_send_id = sender.next_send_id;
  offer_load(sender, duration, load);
  advance_time(load.lifetime);
  const auto delivered_count = std::ranges::count_if(
      get_peer(sender).deliveries,
      [&](const Delivery& delivery) { return delivery.send_id >= first_send_id; });
  return static_cast<double>(delivered_count) /
         static_cast<double>(sender.next_send_id - first_send_id);
}

double TransferPair::measure_path_share(Host& sender, PathSlot slot, Duration duration,
                                        const Load& load) {
  const std::uint64_t previous_path_count = sender.links[slot].datagram_count;
  const std::uint64_t previous_total_count = get_statistics(sender).datagrams.sent;
  offer_load(sender, duration, load);
  return static_cast<double>(sender.links[slot].datagram_count - previous_path_count) /
         static_cast<double>(get_statistics(sender).datagrams.sent - previous_total_count);
}

void TransferPair::expect_complete_accounting(Host& sender) {
  advance_time(send::OutcomeTracker::kReportTimeout + 1s);
  const Host& receiver = get_peer(sender);
  expect_sequences_covered(receiver, get_statistics(sender).datagrams.sent);
  std::vector<std::optional<SequenceNumber>> delivered_sequences(sender.next_send_id);
  for (const Delivery& delivery : receiver.deliveries) {
    delivered_sequences.at(delivery.send_id) = delivery.sequence;
  }
  std::vector<SendId> resolved_ids;
  for (const OutcomeReport& report : sender.get_events<OutcomeReport>()) {
    for (std::uint64_t index = 0; index < report.count; ++index) {
      const SendId id = resolved_ids.emplace_back(report.first_send_id + index);
      if (report.outcome == Outcome::delivered) {
        ASSERT_EQ(delivered_sequences.at(id), report.first_sequence + index);
      } else if (report.outcome == Outcome::refused) {
        ASSERT_EQ(delivered_sequences.at(id), std::nullopt);
      }
    }
  }
  std::ranges::sort(resolved_ids);
  EXPECT_EQ(resolved_ids, sender.accepted_ids);
}

ConnectionStatistics TransferPair::get_statistics(const Host& host) const {
  ConnectionStatistics statistics;
  host.transfer->fill_statistics(read_clock(host), statistics);
  return statistics;
}

PathStatistics TransferPair::get_path_statistics(const Host& host, PathSlot slot) const {
  PathStatistics statistics;
  host.transfer->fill_path_statistics(read_clock(host), slot, statistics);
  return statistics;
}

void TransferPair::schedule_input(TrueTime time, Host& host, std::function<void()> input) {
  scheduled_inputs_.emplace(time, std::pair{&host, std::move(input)});
}

void TransferPair::run_host(Host& host) {
  if (host.is_suspended) {
    return;
  }
  const TimePoint time = read_clock(host);
  host.context.wall_clock_offset =
      kWallClockOrigin + now + host.clock.wall_clock_error - time.time_since_epoch();
  for (; !host.pending_inputs.empty(); host.pending_inputs.pop_front()) {
    host.pending_inputs.front()();
  }
  if (host.transfer->get_next_timeout() <= time) {
    host.transfer->handle_timeout(time);
  }
  read_datagrams(host);
  for (path::OutgoingPacket packet; host.transfer->poll_packet(time, packet); packet = {}) {
    transmit_packet(host, packet);
  }
  start_commit(host);
  while (!host.context.events.empty()) {
    host.events.push_back(host.context.events.pop_front().detail);
    host.event_times.push_back(now);
  }
}

void TransferPair::read_datagrams(Host& host) const {
  while (host.is_reading && host.transfer->is_readable()) {
    const auto datagram = host.transfer->receive(read_clock(host));
    if (!datagram) {
      continue;
    }
    PayloadHeader header{};
    std::memcpy(&header, datagram->payload.data(), sizeof header);
    const Duration true_age = now - header.capture_time;
    // Only the first violation is reported.
    if (should_check_age && !testing::Test::HasFailure()) {
      ASSERT_EQ(datagram->payload.size(), header.size);
      EXPECT_EQ(std::memcmp(datagram->payload.data(), make_payload(header).data(), header.size), 0);
      EXPECT_LE(true_age.count(), header.lifetime.count());
      // The bound is in units of the receiver's clock.
      EXPECT_LE((true_age - scale_duration(header.lifetime, path::PeerClock::kMaxDrift)).count(),
                datagram->age_bound.count());
    }
    EXPECT_TRUE(datagram->remaining_lifetime >= 0s && datagram->remaining_lifetime <= kMaxLifetime);
    EXPECT_TRUE(host.deliveries.empty() || host.deliveries.back().sequence < datagram->sequence);
    host.deliveries.push_back({datagram->sequence, header.send_id, true_age, datagram->age_bound,
                               datagram->priority, datagram->starts_batch, datagram->ends_batch});
  }
}

void TransferPair::start_commit(Host& host) {
  if (host.is_committing) {
    return;
  }
  LogBatch batch{.batch_id = host.batch_count + 1};
  host.transfer->collect_log_records(batch);
  if (!batch.ranges.empty()) {
    host.is_committing = true;
    schedule_input(now + host.commit_delay, host, [this, &host] {
      host.is_committing = false;
      host.transfer->handle_log_commit(++host.batch_count, host.is_disk_working);
    });
  }
}

void TransferPair::transmit_packet(Host& sender, path::OutgoingPacket& packet) {
  Link& link = sender.links[packet.slot];
  const bool is_data = packet.datagram_sequence.has_value();
  const bool is_fragment = packet.options.datagram && packet.options.datagram->fragment;
  const bool is_dropped = filter && !filter(sender, packet);
  std::vector<std::byte> options = wire::encode_to_bytes(packet.options);
  const std::size_t size = is_data ? packet.payload.size() + wire::kDataPacketOverhead +
                                         (is_fragment ? wire::kFragmentOverhead : 0)
                                   : options.size() + kFeedbackHeaderSize;
  path::IncomingPacket incoming{.slot = packet.slot, .number = ++sender.greatest_sent[packet.slot]};
  sender.transfer->handle_packet_sent(packet, incoming.number, size);
  ++link.packet_count;
  if (is_data) {
    ++link.datagram_count;
    incoming.datagram_sequence = *packet.datagram_sequence & kDatagramSequenceMask;
  } else {
    incoming.acknowledgement_number = sender.histories[packet.slot]->get_greatest();
  }
  if (is_dropped || std::bernoulli_distribution{link.loss_ratio}(random_)) {
    return;
  }
  if (link.jitter > 0s && now > link.busy_until) {
    link.extra_delay =
        std::max(scale_duration(link.jitter, std::uniform_real_distribution{}(random_)),
                 link.extra_delay - (now - link.busy_until));
  }
  if (const auto departure_time = enqueue_packet(link, now, size + get_ip_udp_header_size({}))) {
    Host& receiver = get_peer(sender);
    schedule_input(*departure_time + link.delay + link.extra_delay, receiver,
                   [this, &receiver, incoming, options = std::move(options),
                    payload = std::vector(packet.payload.begin(), packet.payload.end())]() mutable {
                     incoming.payload = payload;
                     deliver_packet(receiver, incoming, options);
                   });
  }
}

void TransferPair::deliver_packet(Host& receiver, path::IncomingPacket packet,
                                  std::span<const std::byte> options) const {
  auto& history = receiver.histories[packet.slot];
  if (history && history->is_new(packet.number)) {
    history->insert(packet.number);
    packet.arrival_time = read_clock(receiver);
    receiver.transfer->handle_packet(packet.arrival_time, packet,
                                     wire::decode_from_bytes(options).value());
  }
}

}  // namespace mpdgram::connection
