#pragma once

// What the console answers to an HTTP request.

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "mpdgram/result.h"

namespace mpdgram::console {

/// Of every response, with Site::security_policy.
inline constexpr std::array<std::pair<const char*, const char*>, 4> kResponseHeaders{{
    {"Allow", "GET, HEAD"},
    {"X-Content-Type-Options", "nosniff"},
    {"Referrer-Policy", "no-referrer"},
    {"Cache-Control", "no-cache"},
}};

struct Site {
  std::vector<std::string> origins;  ///< Results of parse_origin.
  std::string page_settings = "{}";  ///< The content of /settings.json.
  /// The page runs no script but its own, and no other site can frame it.
  std::string security_policy = "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'";
};

struct HttpRequest {
  std::string_view method;
  std::string_view target;
  std::string_view origin;  ///< Empty without that header.
  bool is_upgrade = false;
};

enum class HttpStatus : std::uint16_t {
  switching_protocols = 101,
  ok = 200,
  forbidden = 403,
  not_found = 404,
  method_not_allowed = 405,
  header_too_large = 431,
};

struct HttpResponse {
  HttpStatus status = HttpStatus::ok;
  std::string_view body;  ///< It is static, or refers to the Site.
  const char* content_type = "text/plain; charset=utf-8";
};

/// Returns `text` as a browser writes it in the header Origin: "SCHEME://HOST[:PORT]" in lower
/// case, without a default port.
[[nodiscard]] Result<std::string> parse_origin(std::string_view text);

/// A WebSocket needs one of the origins of `site`. The header Host decides nothing, because a site
/// can bind its own name to the console's address.
[[nodiscard]] HttpResponse route_request(const HttpRequest& request, const Site& site);

}  // namespace mpdgram::console
