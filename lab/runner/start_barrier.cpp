#include "lab/runner/start_barrier.h"

#include <algorithm>
#include <random>

#include <fmt/format.h>

#include "base/error.h"
#include "core/wire/byte_io.h"
#include "lab/runner/run_settings.h"
#include "lab/runner/shared_status.h"
#include "runtime/io/udp_socket.h"

namespace mpdgram::runner {
namespace {

constexpr std::uint32_t kMagic = 0x4D50'5231;  // "MPR1"
constexpr std::size_t kMessageSize = 43;
constexpr Duration kRequestInterval = std::chrono::milliseconds{200};
/// How long before the traffic its start is announced, to child processes and to other hosts.
constexpr Duration kLocalStartNotice = 4 * kStatusPollInterval;
constexpr Duration kRemoteStartNotice = 8 * kRequestInterval;

/// A reply repeats `host_index` and `request_time`, and has the size of its request.
struct Message {
  std::uint32_t settings_checksum = 0;
  std::uint16_t host_index = 0;
  /// In a request, the first phase that the host has not completed.
  Phase phase{};
  history::TrueTime request_time{};
  // Only in a reply. The times are on the clock of host 0.
  std::uint64_t run_id = 0;
  history::TrueTime reference_time{};
  history::TrueTime traffic_start{};
};

Phase get_next_phase(Phase phase) { return static_cast<Phase>(static_cast<int>(phase) + 1); }

class MessageSocket {
 public:
  MessageSocket(const RunPlan& plan, io::Poller& poller)
      : socket_(get_or_throw(io::UdpSocket::open(
            {.local_address =
                 plan.get_listen_address(plan.barrier_addresses[plan.options.host_index])}))) {
    get_or_throw(poller.add_descriptor(socket_.get_descriptor(), 0));
  }

  void send_message(const SocketAddress& remote, const Message& message) {
    std::array<std::byte, kMessageSize> bytes{};
    wire::ByteWriter writer{bytes};
    writer.write_integer<4>(kMagic);
    writer.write_integer<4>(message.settings_checksum);
    writer.write_integer<2>(message.host_index);
    writer.write_integer<1>(static_cast<std::uint8_t>(message.phase));
    writer.write_integer<8>(message.request_time.count());
    writer.write_integer<8>(message.run_id);
    writer.write_integer<8>(message.reference_time.count());
    writer.write_integer<8>(message.traffic_start.count());
    socket_.send_to(remote, bytes);
  }

  void receive_messages(const std::function<void(const SocketAddress&, const Message&)>& handler) {
    for (const ReceivedPacket& packet : socket_.receive(batch_)) {
      wire::ByteReader reader{packet.bytes};
      const auto magic = reader.read_integer<std::uint32_t>();
      const Message message{.settings_checksum = reader.read_integer<std::uint32_t>(),
                            .host_index = reader.read_integer<std::uint16_t>(),
                            .phase = reader.read_integer<Phase>(),
                            .request_time = reader.read_integer<history::TrueTime>(),
                            .run_id = reader.read_integer<std::uint64_t>(),
                            .reference_time = reader.read_integer<history::TrueTime>(),
                            .traffic_start = reader.read_integer<history::TrueTime>()};
      if (packet.bytes.size() == kMessageSize && magic == kMagic &&
          message.phase <= Phase::running) {
        handler(packet.route.remote, message);
      }
    }
  }

 private:
  io::UdpSocket socket_;
  io::ReceiveBatch batch_{io::kDefaultBatchCapacity, kMessageSize + 1};
};

/// The barrier of host 0.
class Coordinator final : public StartBarrier {
 public:
  Coordinator(const RunPlan& plan, io::Poller& poller)
      : plan_(plan),
        settings_checksum_(compute_settings_checksum(plan)),
        host_phases_(plan.get_host_count()) {
    std::random_device random;
    state_.run_id = std::uniform_int_distribution<std::uint64_t>{}(random);
    if (plan.has_host_list()) {
      socket_.emplace(plan, poller);
    }
  }

  void complete_phase(Phase phase) override { set_host_phase(0, get_next_phase(phase)); }

  void exchange_messages() override {
    if (!socket_) {
      return;
    }
    socket_->receive_messages([this](const SocketAddress& remote, const Message& request) {
      if (request.host_index == 0 || request.run_id != 0) {
        return;
      }
      if (request.settings_checksum == settings_checksum_ &&
          request.host_index < host_phases_.size()) {
        set_host_phase(request.host_index, request.phase);
      }
      socket_->send_message(
          remote, {settings_checksum_, request.host_index, state_.phase, request.request_time,
                   state_.run_id, read_true_time(), state_.traffic_start});
    });
  }

  const BarrierState& get_state() const override { return state_; }

  std::string describe_delay() const override {
    if (host_phases_.front() == state_.phase) {
      return "the processes of this host are not ready";
    }
    const auto index = std::ranges::find(host_phases_, state_.phase) - host_phases_.begin();
    return fmt::format("{} of {} hosts are not ready; the first is host {} ({})",
                       std::ranges::count(host_phases_, state_.phase), host_phases_.size(), index,
                       plan_.options.hosts[index].name);
  }

 private:
  void set_host_phase(std::size_t host_index, Phase phase) {
    if (phase <= host_phases_[host_index]) {
      return;
    }
    host_phases_[host_index] = phase;
    state_.phase = std::ranges::min(host_phases_);
    if (state_.phase == Phase::running) {
      const Duration delay = plan_.options.earliest_start_time - std::chrono::system_clock::now();
      state_.traffic_start =
          read_true_time() + std::max(delay, socket_ ? kRemoteStartNotice : kLocalStartNotice);
    }
  }

  const RunPlan& plan_;
  std::uint32_t settings_checksum_;
  std::vector<Phase> host_phases_;
  BarrierState state_;
  std::optional<MessageSocket> socket_;
};

/// The barrier of every other host.
class Participant final : public StartBarrier {
 public:
  Participant(const RunPlan& plan, io::Poller& poller, ClockSampleHandler sample_handler)
      : coordinator_address_(plan.barrier_addresses.front()),
        socket_(plan, poller),
        sample_handler_(std::move(sample_handler)),
        request_{.settings_checksum = compute_settings_checksum(plan),
                 .host_index = static_cast<std::uint16_t>(plan.options.host_index)} {}

  void complete_phase(Phase phase) override { request_.phase = get_next_phase(phase); }

  void exchange_messages() override {
    socket_.receive_messages([this](const SocketAddress& /*remote*/, const Message& reply) {
      if (reply.host_index == request_.host_index && reply.request_time <= request_.request_time) {
        handle_reply(reply);
      }
    });
    if (const history::TrueTime now = read_true_time(); now >= next_request_time_) {
      request_.request_time = now;
      socket_.send_message(coordinator_address_, request_);
      next_request_time_ = now + kRequestInterval;
    }
  }

  const BarrierState& get_state() const override { return state_; }

  std::string describe_delay() const override {
    if (best_sample_) {
      return "not every host is ready; the output of host 0 names them";
    }
    return fmt::format("host 0 ({}) {}", to_string(coordinator_address_),
                       is_other_run_active_ ? "runs another scenario, host list or set of options"
                                            : "does not reply");
  }

 private:
  void handle_reply(const Message& reply) {
    // Host 0 can finish first and start the next run of a series, while this host still drains.
    if (state_.phase == Phase::running && reply.run_id != state_.run_id) {
      return;
    }
    // This host can finish first too. Host 0 then still drains a run with other settings.
    if (reply.phase == Phase::running && reply.settings_checksum != request_.settings_checksum) {
      is_other_run_active_ = true;
      return;
    }
    const ClockSample sample =
        make_clock_sample(reply.request_time, reply.reference_time, read_true_time());
    if (reply.settings_checksum != request_.settings_checksum) {
      throw std::runtime_error{"host 0 has another scenario, host list or set of options"};
    }
    if (state_.phase != Phase::waiting_for_hosts && reply.run_id != state_.run_id) {
      throw std::runtime_error{"host 0 has started another run"};
    }
    sample_handler_(sample);
    if (!best_sample_ || sample.error < best_sample_->error) {
      best_sample_ = sample;
    }
    if (reply.phase == Phase::running && state_.phase != Phase::running) {
      state_.traffic_start = reply.traffic_start - best_sample_->offset;
    }
    state_.phase = std::max(state_.phase, reply.phase);
    state_.run_id = reply.run_id;
  }

  SocketAddress coordinator_address_;
  MessageSocket socket_;
  ClockSampleHandler sample_handler_;
  Message request_;
  history::TrueTime next_request_time_ = history::TrueTime::min();
  std::optional<ClockSample> best_sample_;
  bool is_other_run_active_ = false;
  BarrierState state_;
};

}  // namespace

std::unique_ptr<StartBarrier> open_start_barrier(const RunPlan& plan, io::Poller& poller,
                                                 ClockSampleHandler sample_handler) {
  if (plan.options.host_index == 0) {
    return std::make_unique<Coordinator>(plan, poller);
  }
  return std::make_unique<Participant>(plan, poller, std::move(sample_handler));
}

}  // namespace mpdgram::runner
