#pragma once

#include <memory>
#include <vector>

#include "lab/application/test_application.h"
#include "lab/runner/shared_status.h"
#include "runtime/io/poller.h"

namespace mpdgram::runner {

/// A test application with the objects that it refers to.
struct HostedApplication {
  EndpointStatus* status = nullptr;
  std::unique_ptr<history::Recorder> recorder;
  std::unique_ptr<Endpoint> endpoint;
  std::unique_ptr<application::TestApplication> application;
};

/// Makes SIGTERM close the endpoints of every ApplicationLoop of this process, and SIGCONT tell
/// their applications that they were paused.
void install_application_signal_handlers();

/// Drives any number of test applications on one thread.
class ApplicationLoop {
 public:
  explicit ApplicationLoop(const SharedStatus& status);

  void add_application(HostedApplication application);
  /// Returns at the end of the run, or once SIGTERM has closed every endpoint.
  void run_applications();

 private:
  void apply_notifications();
  void run_due_applications();
  [[nodiscard]] bool is_closed() const;

  const SharedStatus& status_;
  io::Poller poller_;
  std::vector<HostedApplication> applications_;
  std::vector<history::TrueTime> due_times_;  ///< Of each application.
  bool has_traffic_start_ = false;
  bool is_closing_ = false;
  unsigned handled_resume_count_ = 0;
};

}  // namespace mpdgram::runner
