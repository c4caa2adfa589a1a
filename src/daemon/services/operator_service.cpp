#include "daemon/services/operator_service.h"

#include <algorithm>

#include "api/socket_endpoints.h"
#include "base/error.h"
#include "daemon/channels/udp_port.h"
#include "daemon/clients/client_port.h"
#include "daemon/common/logging.h"
#include "daemon/config/grant_reloader.h"
#include "daemon/config/peer_file.h"
#include "daemon/config/setting_parsers.h"
#include "daemon/services/services.h"
#include "daemon/services/supervisor.h"
#include "daemon/takeover/link_monitor.h"
#include "daemon/takeover/port_host.h"
#include "daemon/takeover/stream_epoch_store.h"
#include "runtime/driver/system_random_source.h"
#include "runtime/io/background_thread.h"
#include "runtime/log/epoch_store.h"
#include "runtime/log/log_config.h"
#include "runtime/log/state_lock.h"
#include "takeover/lease_policy.h"

namespace mpdgram::daemon {
namespace {

constexpr std::uint64_t kTakeoverTimerToken = kPortTokenCount;
constexpr std::uint64_t kEndpointToken = kTakeoverTimerToken + 1;

Result<std::unique_ptr<api::InternalStation>> open_station(
    const OperatorServiceConfig& config, const std::optional<api::StationEmbedding>& embedding) {
  RobotConfig endpoint = config.endpoint;
  endpoint.policy = takeover::make_lease_policy(endpoint.policy);  // Both legs have precedence.
  return api::open_socket_station(endpoint, io::Clock{}, embedding, config.credential);
}

takeover::StationConfig make_station_config(const OperatorServiceConfig& config,
                                            StreamEpochStore* epoch_store) {
  Duration max_lifetime = config.channels.empty() ? kMaxLifetime : kMinLifetime;
  for (const ChannelConfig& channel : config.channels) {
    max_lifetime = std::max(max_lifetime, channel.send_options.lifetime);
  }
  takeover::StationConfig station{config.acquire_timeout, max_lifetime,
                                  config.command_channel_offset};
  if (epoch_store != nullptr) {
    station.latest_epoch = epoch_store->load_epoch(config.robot_name.value_or(""));
    station.store_epoch = std::bind_front(&StreamEpochStore::store_epoch, epoch_store);
  } else {
    // A page's script has integers of 53 bits.
    station.latest_epoch = log::to_epoch(std::chrono::system_clock::now());
    station.follows_robot_epochs = false;
  }
  return station;
}

/// Connects an operator's applications to the robots that it drives and observes. The UDP channels
/// belong to the driven robot. With OperatorServiceConfig::robot_name, so do the clients, and the
/// service ends with that robot's takeover.
class OperatorService final : public EmbeddedOperator, public PeerSender {
 public:
  OperatorService(const OperatorServiceConfig& config, io::Poller& poller, io::Timer timer,
                  std::unique_ptr<api::InternalStation> endpoint,
                  std::unique_ptr<StreamEpochStore> epoch_store)
      : has_one_robot_(config.robot_name.has_value()),
        timer_(std::move(timer)),
        endpoint_(std::move(endpoint)),
        ports_(*this, poller, has_one_robot_ ? PortSet::Peers::single : PortSet::Peers::selected),
        epoch_store_(std::move(epoch_store)),
        station_(make_station_config(config, epoch_store_.get()), *endpoint_, host_) {
    robots_.front().name = config.robot_name.value_or("");
    // A client learns the position of a command in its takeover, not in a connection.
    endpoint_->set_transmission_observer(
        [](SendToken token, const DatagramPosition& /*position*/, SendId send_id) {
          return make_logged_send_id(token, send_id);
        });
  }

  [[nodiscard]] PortSet& get_ports() override { return ports_; }
  [[nodiscard]] takeover::OperatorStation& get_station() override { return station_; }
  void record_event(const EventRecord& record) override {
    endpoint_->record_event(std::nullopt, record);
  }

  [[nodiscard]] Result<void> add_descriptors(io::Poller& poller) {
    return check_all(poller.add_descriptor(timer_.get_descriptor(), kTakeoverTimerToken),
                     poller.add_descriptor(endpoint_->get_descriptor(), kEndpointToken));
  }

  [[nodiscard]] Result<void> open_sockets(const OperatorServiceConfig& config, io::Poller& poller) {
    return check_all(
               add_descriptors(poller), add_udp_port(ports_, config.channels),
               add_client_port(
                   ports_, get_client_socket_path(config),
                   has_one_robot_ ? ipc::PeerKind::leased_robot : ipc::PeerKind::chosen_robots,
                   [this](PeerId peer) { return Peer{get_robot(peer).name}; },
                   has_one_robot_ ? nullptr : this))
        .map([&] {
          if (has_one_robot_) {
            acquire_lease(kOnlyPeer);
          }
        });
  }

  void handle_readable(std::uint64_t token) override {
    if (token < kPortTokenCount) {
      ports_.handle_readable(token);
      station_.announce_readers();
    } else if (token == kTakeoverTimerToken) {
      timer_expiry_ = kDistantPast;
      station_.handle_timeout(io::read_host_time());
    } else {
      process_endpoint(
          *endpoint_,
          [&](const Delivery& delivery) {
            links_.handle_delivery();
            station_.handle_delivery(delivery);
          },
          [&](const Event& event) {
            station_.handle_event(event);
            links_.handle_event(event);
          });
    }
    flush_output();
  }

  Result<void> change_access(ipc::AccessAction action, std::string_view robot_name) override {
    using enum ipc::AccessAction;
    if (is_stopping_) {
      return make_error(ErrorCode::not_connected, "the daemon is stopping");
    }
    if (action == release_lease && robot_name.empty()) {
      station_.release_lease();
      return {};
    }
    return parse_peer_name(robot_name).and_then([&](const auto& /*name*/) -> Result<void> {
      const auto [entry, is_new] =
          peers_.try_emplace(std::string{robot_name}, static_cast<PeerId>(robots_.size()));
      if (is_new) {
        robots_.push_back({entry->first});
      }
      const PeerId peer = entry->second;
      if (action == acquire_lease) {
        this->acquire_lease(peer);
      } else if (action != observe && station_.find_robot(peer) == nullptr) {
        ports_.handle_event({peer, 0, AccessChange{}}, robot_name);
      } else if (action == release_lease) {
        station_.release_lease(peer);
      } else {
        return station_.set_observing(peer, robot_name, action == observe);
      }
      return {};
    });
  }

  SendResult send_batch(PeerId peer, Batch batch, const SendOptions& options) override {
    if (!has_one_robot_ && decode_token(options.token).kind == PortKind::udp) {
      // What an application has sent earlier may have been meant for the previous robot.
      if (options.capture_time <= lease_start_time_) {
        return ports_.reject_without_lease(peer, batch);
      }
      peer = station_.get_driven_robot();
    }
    const takeover::RobotClient* const robot = station_.find_robot(peer);
    // A larger batch is refused, and its entries would evict those of transmitted commands.
    const std::size_t entry_count =
        robot != nullptr && batch.size() <= kMaxBatchSize ? batch.size() : 0;
    DatagramPosition position =
        robot != nullptr ? robot->get_next_command_position() : DatagramPosition{};
    for (std::size_t index = 0; index < entry_count; ++index, position.sequence += 1) {
      ports_.record_transmission(advance_token(options.token, index), position);
    }
    const SendResult result = station_.send_commands(peer, batch, options);
    if (!result) {
      // The next command gets the same number. The newest entry goes first, which frees its slot.
      for (std::size_t count = entry_count; count > 0; --count) {
        ports_.record_transmission(advance_token(options.token, count - 1), {});
      }
    }
    return result;
  }
  [[nodiscard]] SendRate get_send_rate(PeerId peer) const override {
    return endpoint_->get_send_rate(get_link_id(peer));
  }

  void handle_tick(TimePoint now) override {
    station_.handle_tick(now);
    flush_output();
    const auto has_lease = [](const auto& entry) {
      return entry.second.get_access().lease != AccessState::none || entry.second.delays_exit();
    };
    if ((is_stopping_ || has_one_robot_) &&
        std::ranges::none_of(station_.get_robots(), has_lease) &&
        !std::exchange(is_closing_, true)) {
      endpoint_->close();
      handle_readable(kEndpointToken);  // Without a connection, its last events are due now.
    }
  }

  std::optional<Snapshot> poll_snapshot(TimePoint now) override {
    Snapshot snapshot = links_.make_snapshot(now);
    for (std::size_t index = 0; index < robots_.size(); ++index) {
      add_counters(snapshot.channel_totals, ports_.copy_counters(static_cast<PeerId>(index)));
    }
    snapshot.clients = ports_.list_clients();
    const PeerId driven_peer = station_.get_driven_robot();
    const auto main_index = static_cast<std::size_t>(get_link_id(driven_peer));
    snapshot.peers[main_index].channels = snapshot.channel_totals;
    for (const auto& [peer, robot] : station_.get_robots()) {
      if (!robot.has_access()) {
        continue;
      }
      const takeover::Link* const link = robot.get_link();
      const RobotSnapshot& entry = snapshot.robots.emplace_back(RobotSnapshot{
          robot.get_name(), robot.get_access(), link != nullptr ? link->get_name() : "",
          robot.get_holder_name(), get_robot(peer).link_quality, robot.get_diagnosis(now)});
      if (peer == driven_peer && entry.access.lease != AccessState::none) {
        snapshot.peers[main_index].operator_name = entry.operator_name;
        snapshot.peers[main_index].takeover = entry.diagnosis;
      }
    }
    std::ranges::sort(snapshot.robots, {}, &RobotSnapshot::name);
    for (std::size_t index = snapshot.peers.size(); index-- > 0;) {
      if (index != main_index && links_.is_removed(static_cast<LinkId>(index))) {
        snapshot.peers.erase(snapshot.peers.begin() + static_cast<std::ptrdiff_t>(index));
      }
    }
    return snapshot;
  }

  void close() override {
    ports_.offer_pending_input();
    is_stopping_ = true;
    station_.release_lease();
  }
  [[nodiscard]] bool is_closed() const override { return endpoint_->is_closed(); }
  [[nodiscard]] const Result<void>& get_result() const { return result_; }

 private:
  struct RobotState {
    std::string name;
    std::optional<LinkQuality> link_quality;
    AccessState lease = AccessState::none;
    bool is_reachable = true;  ///< In its latest epoch.
  };

  class EventHost final : public PortHost {
   public:
    explicit EventHost(OperatorService& service)
        : PortHost(service.ports_, service.ports_.get_counters(kOnlyPeer)), service_(service) {}

    [[nodiscard]] bool resumes_expired_lease() const override { return !service_.is_embedded(); }
    void write_event(const Event& event, std::string_view peer_name) override {
      service_.follow_event(event);
      PortHost::write_event(event, peer_name);
    }

   private:
    OperatorService& service_;
  };

  [[nodiscard]] bool is_embedded() const { return epoch_store_ == nullptr; }
  [[nodiscard]] RobotState& get_robot(PeerId peer) {
    return robots_.at(static_cast<std::size_t>(peer));
  }
  /// Returns the first link until the robot has answered.
  [[nodiscard]] LinkId get_link_id(PeerId peer) const {
    const takeover::RobotClient* const robot = station_.find_robot(peer);
    return robot != nullptr && robot->get_link() != nullptr ? robot->get_link()->id : LinkId{};
  }

  void acquire_lease(PeerId peer) {
    station_.acquire_lease(peer, get_robot(peer).name,
                           takeover::LeaseId{driver::SystemRandomSource{}.draw_integer()});
  }

  void follow_event(const Event& event) {
    RobotState& robot = get_robot(event.peer);
    if (const auto* reachability = std::get_if<Reachability>(&event.detail)) {
      robot.is_reachable = reachability->is_reachable;
    } else if (std::holds_alternative<Connected>(event.detail)) {
      robot.is_reachable = true;
    }
    if (const auto* quality = std::get_if<LinkQuality>(&event.detail)) {
      robot.link_quality = *quality;
    } else if (std::holds_alternative<Reset>(event.detail) ||
               event.detail == EventDetail{Reachability{false}}) {
      robot.link_quality.reset();
    } else if (const auto* access = std::get_if<AccessChange>(&event.detail)) {
      follow_access(event, *access, std::exchange(robot.lease, access->lease));
    }
  }

  void follow_access(const Event& event, const AccessChange& access, AccessState previous_lease) {
    const bool has_lease = access.lease != AccessState::none;
    if (!has_lease && previous_lease != AccessState::none && !access.error.empty()) {
      if (has_one_robot_) {
        result_ = make_error("{}", access.error);
      } else {
        log_message(LogLevel::warning, "{}", access.error);
      }
    }
    if (event.peer == station_.get_driven_robot()) {
      ports_.select_peer(has_lease ? event.peer : kOnlyPeer, has_lease ? event.epoch : Epoch{},
                         get_robot(event.peer).name, get_robot(event.peer).is_reachable);
      if (access.lease != AccessState::active) {
        lease_start_time_ = kNever;
      } else if (previous_lease != AccessState::active) {
        lease_start_time_ = io::read_host_time();
      }
    }
  }

  void flush_output() {
    if (const TimePoint expiry = station_.get_next_timeout();
        std::exchange(timer_expiry_, expiry) != expiry) {
      timer_.set_expiry(io::read_host_time(), expiry);
    }
    ports_.flush();
  }

  bool has_one_robot_;
  io::Timer timer_;
  TimePoint timer_expiry_ = kNever;
  std::unique_ptr<api::InternalStation> endpoint_;
  LinkMonitor links_{*endpoint_};
  /// By PeerId. Without `has_one_robot_`, kOnlyPeer is no robot, but that of the UDP channels.
  std::deque<RobotState> robots_{1};
  std::map<std::string, PeerId> peers_;
  PortSet ports_;
  EventHost host_{*this};
  std::unique_ptr<StreamEpochStore> epoch_store_;  ///< Null if it is embedded.
  takeover::OperatorStation station_;
  TimePoint lease_start_time_ = kNever;  ///< When the driven robot's lease became active, if it is.
  Result<void> result_;
  bool is_stopping_ = false;
  bool is_closing_ = false;
};

/// Returns a SupervisorOptions::maintain_files that passes each new grant to `station`.
auto follow_grant_file(const OperatorServiceConfig& config, Worker& worker,
                       takeover::OperatorStation& station) {
  const auto reloader = std::make_shared<GrantReloader>(
      config.grant_path, derive_public_key(config.endpoint.private_key), config.credential);
  return [reloader, &worker, &station](bool /*is_reload_requested*/) {
    if (const auto credential = reloader->poll_credential()) {
      const auto may_drive_robot = [claims = reloader->get_grant()](std::string_view name) {
        return claims.role != PeerRole::observer && grant::covers_robot(claims, name);
      };
      worker.post_task([&station, credential, may_drive_robot] {
        station.renew_credential(*credential, may_drive_robot);
      });
    }
    return FileErrors{.reload = reloader->get_error()};
  };
}

}  // namespace

void delete_expired_segments(const RobotConfig& config, std::string_view directory_prefix) {
  std::error_code error;
  for (std::size_t index = 0;; ++index) {
    const auto directory = config.state_directory / fmt::format("{}{}", directory_prefix, index);
    if (!config.log_retention || !exists(directory, error)) {
      return;
    }
    log::Retention{directory / log::kLogDirectoryName, *config.log_retention,
                   std::make_shared<log::SegmentWriteTimes>()}
        .delete_expired_segments(io::read_host_time(), std::chrono::system_clock::now());
  }
}

Result<std::unique_ptr<EmbeddedOperator>> open_embedded_operator(
    const OperatorServiceConfig& config, const api::StationEmbedding& embedding,
    io::Poller& poller) {
  auto timer = io::Timer::open();
  auto station = open_station(config, embedding);
  return check_all(timer, station).and_then([&] {
    auto service = std::make_unique<OperatorService>(config, poller, std::move(*timer),
                                                     std::move(*station), nullptr);
    return service->add_descriptors(poller).map(
        [&]() -> std::unique_ptr<EmbeddedOperator> { return std::move(service); });
  });
}

Result<void> run_operator(const OperatorServiceConfig& config) {
  const auto lock = log::lock_state_directory(config.endpoint.state_directory);
  auto supervisor = Supervisor::open(DaemonRole::operator_station, 1);
  auto timer = io::Timer::open();
  auto station = check_all(lock, supervisor, timer).and_then([&] {
    return open_station(config, std::nullopt);
  });
  return check_all(station).and_then([&] {
    // Release 0.4.0 and earlier kept a log per gateway.
    const std::jthread retention_thread = io::start_background_thread(
        [&config] { delete_expired_segments(config.endpoint, "gateway-"); });
    Worker& worker = supervisor->get_worker(0);
    auto service = std::make_unique<OperatorService>(
        config, worker.get_poller(), std::move(*timer), std::move(*station),
        std::make_unique<StreamEpochStore>(config.endpoint));
    OperatorService& running_service = *service;
    worker.set_service(std::move(service));
    return running_service.open_sockets(config, worker.get_poller())
        .and_then([&] {
          SupervisorOptions options = make_supervisor_options(DaemonRole::operator_station, config);
          if (!config.grant_path.empty()) {
            options.maintain_files =
                follow_grant_file(config, worker, running_service.get_station());
          }
          return supervisor->run_workers(options);
        })
        .and_then([&] { return running_service.get_result(); });
  });
}

}  // namespace mpdgram::daemon
