#pragma once

// Runs `mpdgram gateway` for a scenario, with the test application as its local client.

#include <memory>

#include "lab/application/test_application.h"
#include "lab/process/child_process.h"
#include "lab/runner/host_context.h"
#include "mpdgram/client.h"

namespace mpdgram::runner {

/// Writes the keys, the robots and operators files, and the signed list for this host's gateways.
void write_gateway_files(const HostContext& host);

/// A child process that ends with this object. The calling process must have a single thread.
class GatewayDaemon {
 public:
  GatewayDaemon(const HostContext& host, history::ProcessId gateway);

  /// Waits until the daemon accepts a client for the channels of the gateways' flows.
  [[nodiscard]] std::unique_ptr<Client> attach_client();
  /// The application passes a shutdown to the daemon, and closes `client` once that has exited. It
  /// throws std::runtime_error if the daemon fails.
  [[nodiscard]] std::unique_ptr<application::TestApplication> make_application(
      const application::ApplicationContext& context, Client& client);

 private:
  class Application;

  /// Returns true if the daemon has exited successfully.
  [[nodiscard]] bool poll_exit();

  const scenario::Scenario& scenario_;
  std::filesystem::path state_directory_;
  std::filesystem::path message_path_;
  process::ChildProcess process_;
};

}  // namespace mpdgram::runner
