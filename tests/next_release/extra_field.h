#pragma once

// Adds one field to every message, nested ones too. The compiler includes this file before the
// sources of each module that uses the field codec. A gateway list gains its fields as text
// instead.

#include <typeinfo>

#include "core/wire/capabilities.h"
#include "core/wire/field_traits.h"

namespace mpdgram::test {

inline constexpr std::size_t kExtraCapability = 100;

/// Creates the file `$EXTRA_FIELD_DIRECTORY/ACTION-MESSAGE_NAME`, if that variable is set.
void record_message(const char* action, const std::type_info& message_type);

/// Has the interfaces of wire::Field and of its conversion.
struct ExtraField {
  using Conversion = ExtraField;
  using Encoded = std::uint32_t;
  static constexpr wire::FieldNumber kNumber = wire::kFirstHopFieldNumber - 1;
  static constexpr bool kIsCritical = false;
  static constexpr Encoded kValue = 1'000'000;

  static auto& get_member(auto& message) { return message; }

  template <typename Message>
  static Encoded to_encoded(const Message& /*message*/) {
    record_message("sent", typeid(Message));
    return kValue;
  }

  template <typename Message>
  static void from_encoded(Encoded value, const Message& message) {
    if (value == kValue) {
      record_message("received", typeid(Message));
    }
    if constexpr (requires { message.capabilities; }) {
      if (message.capabilities[kExtraCapability]) {
        record_message("capability", typeid(Message));
      }
    }
  }
};

template <typename First, typename Second>
using HasLowerNumber = std::bool_constant<(First::kNumber < Second::kNumber)>;

}  // namespace mpdgram::test

namespace mpdgram::wire::codec {

template <typename Value>
concept HasFrozenSchema = requires {
  typename Value::FrozenSchema;
};

template <Message Value>
requires(!HasFrozenSchema<Value>) struct CheckedSchema<Value> {
  using Fields = boost::mp11::mp_sort<
      boost::mp11::mp_push_back<typename Schema<Value>::Fields, test::ExtraField>,
      test::HasLowerNumber>;
};

}  // namespace mpdgram::wire::codec
