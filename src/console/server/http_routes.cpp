#include "console/server/http_routes.h"

#include <algorithm>

#include <absl/strings/ascii.h>

#include "base/error.h"
#include "base/quote.h"
#include "console/server/embedded_files.h"

namespace mpdgram::console {
namespace {

const char* get_content_type(std::string_view path) {
  constexpr std::array<std::pair<std::string_view, const char*>, 5> kTypes{{
      {".html", "text/html; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".css", "text/css; charset=utf-8"},
      {".svg", "image/svg+xml"},
      {".json", "application/json"},
  }};
  const auto* const entry =
      std::ranges::find_if(kTypes, [&](const auto& type) { return path.ends_with(type.first); });
  return entry != kTypes.end() ? entry->second : "application/octet-stream";
}

}  // namespace

Result<std::string> parse_origin(std::string_view text) {
  const std::string lower_text = absl::AsciiStrToLower(std::string{text});
  for (const auto& [scheme, default_port] :
       {std::pair<std::string_view, std::string_view>{"http://", ":80"}, {"https://", ":443"}}) {
    if (!lower_text.starts_with(scheme)) {
      continue;
    }
    std::string_view host = std::string_view{lower_text}.substr(scheme.size());
    host.remove_suffix(host.ends_with('/') ? 1 : 0);
    host.remove_suffix(host.ends_with(default_port) ? default_port.size() : 0);
    if (!host.empty() &&
        host.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789-._:[]") == std::string::npos) {
      return fmt::format("{}{}", scheme, host);
    }
  }
  return make_error("expected an origin such as https://console.example.com:8443, but found {}",
                    quote_text(text));
}

HttpResponse route_request(const HttpRequest& request, const Site& site) {
  if (request.method != "GET" && request.method != "HEAD") {
    return {HttpStatus::method_not_allowed, "The console answers only GET and HEAD.\n"};
  }
  const std::string_view path = request.target.substr(0, request.target.find('?'));
  if (path == "/socket" && request.is_upgrade) {
    return std::ranges::count(site.origins, request.origin) > 0
               ? HttpResponse{HttpStatus::switching_protocols}
               : HttpResponse{HttpStatus::forbidden,
                              "The page's origin is not among the console's (--origin).\n"};
  }
  if (path == "/settings.json") {
    return {HttpStatus::ok, site.page_settings, get_content_type(path)};
  }
  const auto files = list_embedded_files();
  const auto file =
      std::ranges::find(files, path == "/" ? "/index.html" : path, &EmbeddedFile::path);
  return file != files.end()
             ? HttpResponse{HttpStatus::ok, file->content, get_content_type(file->path)}
             : HttpResponse{HttpStatus::not_found, "The console has no such file.\n"};
}

}  // namespace mpdgram::console
