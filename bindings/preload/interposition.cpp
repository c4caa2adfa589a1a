#include "bindings/preload/interposition.h"

#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <array>

namespace mpdgram::preload {
namespace {

constinit const ExportedFunction* first_exported_function = nullptr;

}  // namespace

ExportedFunction::ExportedFunction(std::string_view symbol_name, void* address)
    : name(symbol_name), function(address), next(first_exported_function) {
  first_exported_function = this;
}

const ExportedFunction* find_exported_function(std::string_view name) {
  const ExportedFunction* entry = first_exported_function;
  while (entry != nullptr && entry->name != name) {
    entry = entry->next;
  }
  return entry;
}

void print_warning(std::initializer_list<std::string_view> parts) {
  const ErrnoGuard errno_guard;
  std::array<iovec, 10> buffers{};
  std::size_t count = 0;
  const auto append_text = [&](std::string_view text) {
    buffers[count++] = {const_cast<char*>(text.data()), text.size()};
  };
  append_text("mpdgram exec: ");
  for (const std::string_view part : parts) {
    append_text(part);
  }
  append_text("\n");
  call_kernel(SYS_writev, STDERR_FILENO, buffers.data(), count);
}

void warn_of_bypass(std::string_view cause) {
  print_warning({"cannot protect ", program_invocation_short_name, " in ", cause,
                 "; from a channel, that would receive headers and late datagrams"});
}

}  // namespace mpdgram::preload
