#pragma once

// The HTTP semantics of the metrics server (RFC 9110 and RFC 9112).

#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace mpdgram::daemon {

/// Returns the response to `request_text`, or nothing while its header is incomplete.
[[nodiscard]] std::optional<std::string> answer_http_request(
    const std::function<std::string()>& format_metrics, std::string_view request_text);

}  // namespace mpdgram::daemon
