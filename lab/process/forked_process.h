#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>

#include <nlohmann/json_fwd.hpp>

#include "lab/process/child_process.h"
#include "mpdgram/clock.h"
#include "runtime/io/file_descriptor.h"

namespace mpdgram::process {

/// One end of a blocking stream of JSON messages between a parent and its child.
class MessageChannel {
 public:
  explicit MessageChannel(io::FileDescriptor descriptor) : descriptor_(std::move(descriptor)) {}

  void send_message(const nlohmann::json& message);
  /// Throws std::runtime_error if the other process has failed or ended.
  nlohmann::json receive_message();
  [[nodiscard]] bool has_message() const;

 private:
  io::FileDescriptor descriptor_;
};

/// An ChildProcess that exchanges messages with its parent.
class ForkedProcess {
 public:
  /// The caller must have one thread. An exception from `body` is rethrown by receive_message.
  /// `name` identifies the process in ps and perf.
  ForkedProcess(const char* name, const std::function<void(MessageChannel& parent)>& body);

  [[nodiscard]] pid_t get_id() const { return child_->get_id(); }
  [[nodiscard]] MessageChannel& get_channel() { return channel_; }

 private:
  MessageChannel channel_{io::FileDescriptor{}};
  std::optional<ChildProcess> child_;
};

/// What the kernel has accounted to all threads of some processes.
struct ResourceUsage {
  Duration cpu_time{};
  std::int64_t resident_bytes = 0;
  std::int64_t anonymous_bytes = 0;  ///< The part of `resident_bytes` that no file backs.
};

[[nodiscard]] ResourceUsage read_resource_usage(const std::vector<pid_t>& process_ids);

}  // namespace mpdgram::process
