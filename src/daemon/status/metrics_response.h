#pragma once

// The HTTP semantics of the metrics server (RFC 9110 and RFC 9112).

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace mpdgram::daemon {

/// The function that formats each page, by its path.
using MetricsPages = std::map<std::string, std::function<std::string()>>;

/// Returns the response to `request_text`, or nothing while its header is incomplete.
[[nodiscard]] std::optional<std::string> answer_http_request(const MetricsPages& pages,
                                                             std::string_view request_text);

}  // namespace mpdgram::daemon
