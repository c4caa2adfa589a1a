#pragma once

// What the application is told about a sender.

#include "core/send/sender.h"

namespace mpdgram::send {

/// `path` is one of `paths`, and `is_sending` is Sender::is_active.
[[nodiscard]] PathStatus get_path_status(TimePoint now, path::Path& path, const path::Paths& paths,
                                         bool is_sending);

}  // namespace mpdgram::send
