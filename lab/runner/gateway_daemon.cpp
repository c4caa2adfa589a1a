#include "lab/runner/gateway_daemon.h"

#include <fcntl.h>
#include <unistd.h>

#include <csignal>
#include <system_error>
#include <thread>

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include "base/duration_math.h"
#include "base/error.h"
#include "core/membership/gateway_list_text.h"
#include "daemon/config/peer_file.h"
#include "lab/application/recording_application.h"
#include "lab/simulator/simulated_host.h"
#include "runtime/io/output_file.h"
#include "runtime/log/durable_file.h"

namespace mpdgram::runner {
namespace {

constexpr Duration kDaemonPollInterval = std::chrono::milliseconds{10};

std::filesystem::path get_daemon_file(const HostContext& host, history::ProcessId gateway,
                                      const char* extension) {
  return host.get_state_directory(gateway).replace_extension(extension);
}

std::string format_signed_list(const simulator::FleetDefinition& fleet) {
  const membership::GatewayList list =
      make_gateway_list(fleet, fleet.scenario.list_changes.front());
  std::string text = fmt::format("version {}\n", list.version);
  for (const auto& [gateway, attributes] : list.entries) {
    text += fmt::format("{} {}\n", membership::format_gateway_entry(gateway),
                        fmt::join(attributes, " "));
  }
  for (const PublicKey& key : list.revoked_keys) {
    text += fmt::format("revoked {}\n", to_string(key));
  }
  return get_or_throw(
      membership::sign_list_text(text, "the gateway list", simulator::make_authority_key(false)));
}

std::vector<std::string> list_daemon_arguments(const HostContext& host,
                                               history::ProcessId gateway) {
  const RunPlan& plan = host.plan;
  const std::filesystem::path& directory = plan.options.state_directory;
  std::vector<std::string> arguments{"mpdgram", "gateway"};
  const auto add_option = [&](std::string_view name, const auto& value) {
    arguments.push_back(fmt::format("--{}={}", name, value));
  };
  add_option("key", get_daemon_file(host, gateway, "key").string());
  add_option("state-dir", host.get_state_directory(gateway).string());
  add_option("listen", to_string(plan.get_listen_address(plan.gateway_addresses[gateway.index])));
  add_option("robots", (directory / "robots").string());
  add_option("operators", (directory / "operators").string());
  add_option("workers", plan.options.gateway_worker_count);
  add_option("scheduler", to_string(plan.policy.scheduler));
  add_option("congestion", to_string(plan.policy.congestion));
  add_option("reorder", to_string(plan.policy.reorder));
  if (!plan.scenario.list_changes.empty()) {
    add_option("gateways", (directory / "gateways").string());
    add_option("authority",
               to_string(crypto::derive_verifying_key(simulator::make_authority_key(false))));
  }
  if (const auto error = plan.scenario.stated_clock_error) {
    add_option("clock-error-ms", to_milliseconds(*error));
  }
  return arguments;
}

[[noreturn]] void execute_daemon(std::vector<std::string> arguments,
                                 const std::filesystem::path& message_path) {
  const auto messages = get_or_throw(log::open_file(message_path, O_WRONLY | O_CREAT | O_APPEND));
  std::vector<char*> pointers(arguments.size() + 1);
  std::ranges::transform(arguments, pointers.begin(),
                         [](std::string& text) { return text.data(); });
  if (::dup2(messages.get(), STDERR_FILENO) >= 0) {
    ::execv(std::filesystem::read_symlink("/proc/self/exe").c_str(), pointers.data());
  }
  throw std::system_error{errno, std::generic_category(), "cannot execute the gateway daemon"};
}

}  // namespace

class GatewayDaemon::Application final : public application::RecordingApplication {
 public:
  Application(const application::ApplicationContext& context, Client& client, GatewayDaemon& daemon)
      : RecordingApplication(context, client), client_(client), daemon_(daemon) {}

  void start_shutdown(Endpoint& /*endpoint*/) override { daemon_.process_.send_signal(SIGTERM); }

  void run_once() override {
    RecordingApplication::run_once();
    if (const history::TrueTime now = read_true_time(); now >= exit_poll_time_) {
      exit_poll_time_ = now + kStatusPollInterval;
      if (daemon_.poll_exit()) {
        client_.close();
      }
    }
  }
  [[nodiscard]] history::TrueTime get_next_timeout() const override {
    return std::min(RecordingApplication::get_next_timeout(), exit_poll_time_);
  }

 private:
  /// A client numbers the robots in the order in which it learns of them.
  [[nodiscard]] std::uint32_t get_robot(PeerId peer) const override {
    const auto [entry, is_new] = robots_.try_emplace(peer);
    if (is_new) {
      const std::string& name = client_.get_peer(peer)->name;
      entry->second = std::stoul(name.substr(name.rfind('-') + 1));
      peers_[entry->second] = peer;
    }
    return entry->second;
  }
  SendResult send_batch(std::uint32_t robot, Batch batch, const SendOptions& options) override {
    return client_.send_batch(peers_.at(robot), batch, options);
  }

  Client& client_;
  GatewayDaemon& daemon_;
  history::TrueTime exit_poll_time_{};
  mutable absl::flat_hash_map<PeerId, std::uint32_t> robots_;
  mutable absl::flat_hash_map<std::uint32_t, PeerId> peers_;
};

void write_gateway_files(const HostContext& host) {
  const scenario::Scenario& scenario = host.plan.scenario;
  const std::filesystem::path& directory = host.plan.options.state_directory;
  const std::vector<Peer> peers = application::append_operators(host.fleet.robots, scenario);
  get_or_throw(
      write_text_file(directory / "robots", format_peers(peers, daemon::PeerFileKind::robots)));
  get_or_throw(write_text_file(directory / "operators",
                               format_peers(peers, daemon::PeerFileKind::operators)));
  if (!scenario.list_changes.empty()) {
    get_or_throw(write_text_file(directory / "gateways", format_signed_list(host.fleet)));
  }
  for (const std::uint32_t index : host.plan.local_gateways) {
    const history::ProcessId gateway{history::ProcessRole::gateway, index};
    const std::filesystem::path path = get_daemon_file(host, gateway, "key");
    remove(path);
    get_or_throw(
        save_private_key(path, application::derive_test_key(scenario.seed, gateway.role, index)));
  }
}

GatewayDaemon::GatewayDaemon(const HostContext& host, history::ProcessId gateway)
    : scenario_(host.plan.scenario),
      state_directory_(host.get_state_directory(gateway)),
      message_path_(get_daemon_file(host, gateway, "log")),
      process_("daemon", process::SessionMode::inherited,
               [&] { execute_daemon(list_daemon_arguments(host, gateway), message_path_); }) {}

std::unique_ptr<Client> GatewayDaemon::attach_client() {
  // One thread serves all of the gateway's robots, so a send must not wait for the daemon.
  ClientConfig config{.socket_path = state_directory_ / "client.sock", .reply_timeout = {}};
  for (std::size_t flow = 0; flow < scenario_.traffic.size(); ++flow) {
    if (application::is_receiver(history::ProcessRole::gateway, scenario_.traffic[flow])) {
      config.channels.push_back(scenario::get_channel(scenario_.traffic, flow));
    }
  }
  while (true) {
    auto client = open_client(config);
    if (client || poll_exit()) {
      return get_or_throw(std::move(client));
    }
    std::this_thread::sleep_for(kDaemonPollInterval);
  }
}

std::unique_ptr<application::TestApplication> GatewayDaemon::make_application(
    const application::ApplicationContext& context, Client& client) {
  return std::make_unique<Application>(context, client, *this);
}

bool GatewayDaemon::poll_exit() {
  const std::optional<int> wait_status = process_.poll_exit();
  if (wait_status.value_or(0) != 0) {
    throw std::runtime_error{fmt::format(
        "the daemon {}; see {}", process::describe_exit(*wait_status), message_path_.string())};
  }
  return wait_status.has_value();
}

}  // namespace mpdgram::runner
