#pragma once

#include <sys/resource.h>

#include <csignal>

namespace mpdgram::log {

/// Imitates a full disk during its lifetime: no file of the process grows beyond `max_size` bytes.
class FileSizeLimit {
 public:
  explicit FileSizeLimit(rlim_t max_size) {
    std::signal(SIGXFSZ, SIG_IGN);
    getrlimit(RLIMIT_FSIZE, &previous_limit_);
    const rlimit limit{max_size, previous_limit_.rlim_max};
    setrlimit(RLIMIT_FSIZE, &limit);
  }
  FileSizeLimit(const FileSizeLimit&) = delete;
  FileSizeLimit& operator=(const FileSizeLimit&) = delete;
  ~FileSizeLimit() { setrlimit(RLIMIT_FSIZE, &previous_limit_); }

 private:
  rlimit previous_limit_{};
};

}  // namespace mpdgram::log
