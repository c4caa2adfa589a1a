#include "extra_field.h"

#include <cstdlib>
#include <fstream>

#include <fmt/format.h>
#include <boost/core/demangle.hpp>

namespace mpdgram {

wire::Capabilities wire::get_own_capabilities() {
  return Capabilities{}.set(test::kExtraCapability);
}

void test::record_message(const char* action, const std::type_info& message_type) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no thread changes the environment.
  static const char* const directory = std::getenv("EXTRA_FIELD_DIRECTORY");
  if (directory != nullptr) {
    const std::string name = boost::core::demangle(message_type.name());
    const std::ofstream file{
        fmt::format("{}/{}-{}", directory, action, name.substr(name.rfind(':') + 1)),
        std::ios::app};
  }
}

}  // namespace mpdgram
