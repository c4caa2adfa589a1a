#include "lab/process/forked_process.h"

#include <sys/socket.h>
#include <unistd.h>

#include <fstream>

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "runtime/io/clock.h"
#include "runtime/io/poller.h"

namespace mpdgram::process {

void MessageChannel::send_message(const nlohmann::json& message) {
  const std::string text = message.dump();
  const std::size_t size = text.size();
  // A failure means that the other process has ended, which receive_message reports.
  send(descriptor_.get(), &size, sizeof(size), MSG_NOSIGNAL);
  send(descriptor_.get(), text.data(), size, MSG_NOSIGNAL);
}

nlohmann::json MessageChannel::receive_message() {
  const auto receive_exactly = [this](void* output, std::size_t size) {
    if (recv(descriptor_.get(), output, size, MSG_WAITALL) != static_cast<ssize_t>(size)) {
      throw std::runtime_error{"a benchmark process ended unexpectedly"};
    }
  };
  std::size_t size = 0;
  receive_exactly(&size, sizeof(size));
  std::string text(size, '\0');
  receive_exactly(text.data(), size);
  nlohmann::json message = nlohmann::json::parse(text);
  if (message.contains("error")) {
    throw std::runtime_error{message["error"].get<std::string>()};
  }
  return message;
}

bool MessageChannel::has_message() const {
  return io::wait_until_readable(descriptor_.get(), Duration::zero());
}

ForkedProcess::ForkedProcess(const char* name, const std::function<void(MessageChannel&)>& body) {
  std::array<int, 2> descriptors{};
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    throw std::system_error{errno, std::generic_category(), "cannot create a socket pair"};
  }
  channel_ = MessageChannel{io::FileDescriptor{descriptors[0]}};
  MessageChannel child_channel{io::FileDescriptor{descriptors[1]}};
  child_.emplace(name, SessionMode::inherited, [&] {
    try {
      body(child_channel);
    } catch (const std::exception& error) {
      child_channel.send_message({{"error", error.what()}});
    }
  });
}

ResourceUsage read_resource_usage(const std::vector<pid_t>& process_ids) {
  ResourceUsage usage;
  for (const pid_t process_id : process_ids) {
    clockid_t clock_id{};
    std::int64_t total_pages = 0;
    std::int64_t resident_pages = 0;
    std::int64_t file_pages = 0;
    std::ifstream{fmt::format("/proc/{}/statm", process_id)} >> total_pages >> resident_pages >>
        file_pages;
    if (resident_pages == 0 || clock_getcpuclockid(process_id, &clock_id) != 0) {
      throw std::runtime_error{fmt::format("benchmark process {} has ended", process_id)};
    }
    usage.cpu_time += io::read_system_clock(clock_id);
    usage.resident_bytes += resident_pages * getpagesize();
    usage.anonymous_bytes += (resident_pages - file_pages) * getpagesize();
  }
  return usage;
}

}  // namespace mpdgram::process
