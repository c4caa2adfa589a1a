#include "core/wire/control_options.h"

#include <algorithm>

#include "core/wire/base_schemas.h"
#include "core/wire/field_codec.h"

namespace mpdgram::wire {

bool Setting::is_valid() const {
  switch (kind) {
    case SettingKind::profile:
      return Profile{value} <= Profile::economy;
    case SettingKind::weight:
      return value >= 1 && value <= kMaxWeight;
    case SettingKind::relay_delay:
      break;
  }
  return true;
}

bool HealthReport::is_valid() const {
  return std::max(missed_count, std::ranges::max(refused_counts)) <= kSequenceMask;
}

void encode_option(const ControlOption& option, ByteWriter& writer) {
  const std::size_t size = get_fields_size(option);
  if (size > kMaxOptionBodySize) {
    // No other message can exceed an option.
    PathSummaries summaries = std::get<PathSummaries>(option);
    summaries.paths.pop_back();
    encode_option(summaries, writer);
    return;
  }
  begin_option(OptionType::control, size, writer);
  encode_fields(option, writer);
}

std::optional<ControlOption> decode_control_option(const Option& option) {
  std::optional<ControlOption> message{std::in_place};
  if (option.type != OptionType::control || decode_fields(option.body, *message)) {
    message.reset();
  }
  return message;
}

}  // namespace mpdgram::wire
