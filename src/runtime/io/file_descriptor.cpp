#include "runtime/io/file_descriptor.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <system_error>

#include "base/error.h"
#include "runtime/io/fork_registry.h"

namespace mpdgram::io {

FileDescriptor::~FileDescriptor() {
  if (is_withheld_) {
    close_registered_descriptor(descriptor_);
  } else if (is_open()) {
    ::close(descriptor_);
  }
}

void FileDescriptor::withhold_from_children() {
  register_for_fork(descriptor_);
  is_withheld_ = true;
}

tl::unexpected<Error> make_system_error(std::string_view operation, int error_number) {
  return make_error(to_error_code(error_number), "{}: {}", operation,
                    std::generic_category().message(error_number));
}

Result<FileDescriptor> adopt_descriptor(int descriptor, std::string_view operation) {
  if (descriptor < 0) {
    return make_system_error(operation);
  }
  return FileDescriptor{descriptor};
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

void reserve_descriptors(std::size_t count) {
  const FileDescriptor source{eventfd(0, EFD_CLOEXEC)};
  const FileDescriptor highest{fcntl(source.get(), F_DUPFD_CLOEXEC, static_cast<int>(count) - 1)};
}

}  // namespace mpdgram::io
