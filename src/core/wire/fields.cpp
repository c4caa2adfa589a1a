#include "core/wire/fields.h"

#include <fmt/format.h>

namespace mpdgram::wire {

std::string describe_error(const DecodeError& error) {
  switch (error.kind) {
    case DecodeError::Kind::unknown_type:
      return fmt::format("the type {} is unknown", error.number);
    case DecodeError::Kind::unknown_field:
      return fmt::format("its critical field {} is unknown", error.number);
    case DecodeError::Kind::unknown_value:
      return fmt::format("its field {} has an unknown value", error.number);
    case DecodeError::Kind::malformed:
      break;
  }
  return "it is malformed";
}

}  // namespace mpdgram::wire
