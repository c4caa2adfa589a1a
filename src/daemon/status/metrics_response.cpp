#include "daemon/status/metrics_response.h"

#define ZLIB_CONST
#include <zlib.h>

#include <algorithm>
#include <ctime>
#include <sstream>

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <fmt/chrono.h>
#include <boost/beast/http/empty_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/rfc7230.hpp>
#include <boost/beast/http/write.hpp>

namespace mpdgram::daemon {
namespace {

namespace http = boost::beast::http;

struct HttpResponse {
  http::response_header<> header;
  std::string body;
};

/// Returns `text` in the format of RFC 1952, or nothing if zlib has no memory.
std::optional<std::string> compress_gzip(std::string_view text) {
  constexpr int kGzipWindowBits = MAX_WBITS + 16;
  z_stream stream{.next_in = reinterpret_cast<const Bytef*>(text.data()),
                  .avail_in = static_cast<uInt>(text.size())};
  if (deflateInit2(&stream, Z_DEFAULT_COMPRESSION, Z_DEFLATED, kGzipWindowBits, MAX_MEM_LEVEL,
                   Z_DEFAULT_STRATEGY) != Z_OK) {
    return std::nullopt;
  }
  std::string output(deflateBound(&stream, text.size()), '\0');
  stream.next_out = reinterpret_cast<Bytef*>(output.data());
  stream.avail_out = static_cast<uInt>(output.size());
  const int status = deflate(&stream, Z_FINISH);
  output.resize(stream.total_out);
  deflateEnd(&stream);
  return status == Z_STREAM_END ? std::optional{std::move(output)} : std::nullopt;
}

/// Returns the weight that the Accept-Encoding fields give to `coding` by that name.
std::optional<double> find_coding_weight(const http::request_header<>& request,
                                         const char* coding) {
  for (auto [field, end] = request.equal_range(http::field::accept_encoding); field != end;
       ++field) {
    for (const auto& [name, parameters] : http::ext_list{field->value()}) {
      if (!boost::beast::iequals(name, coding)) {
        continue;
      }
      for (const auto& [key, value] : parameters) {
        if (double weight = 0; boost::beast::iequals(key, "q")) {
          return absl::SimpleAtod(std::string{value}, &weight) ? weight : 0;
        }
      }
      return 1;
    }
  }
  return std::nullopt;
}

bool prefers_gzip(const http::request_header<>& request) {
  const double other_weight = find_coding_weight(request, "*").value_or(0);
  const double weight = find_coding_weight(request, "gzip")
                            .value_or(find_coding_weight(request, "x-gzip").value_or(other_weight));
  return weight > 0 && weight >= find_coding_weight(request, "identity").value_or(other_weight);
}

/// `target` has the origin form, "/PATH?QUERY", or the absolute form, which starts with a scheme.
std::string get_target_path(std::string target) {
  target.resize(std::min(target.find('?'), target.size()));
  if (const std::string scheme = "http://"; absl::StartsWithIgnoreCase(target, scheme)) {
    target.erase(0, target.find('/', scheme.size()));
  }
  return target;
}

HttpResponse make_response(const MetricsPages& pages, const http::request_header<>& request) {
  HttpResponse response;
  const auto page = pages.find(get_target_path(std::string{request.target()}));
  if (request.method() == http::verb::unknown) {
    response.header.result(http::status::not_implemented);
  } else if (page == pages.end()) {
    response.header.result(http::status::not_found);
  } else if (request.method() != http::verb::get && request.method() != http::verb::head) {
    response.header.result(http::status::method_not_allowed);
    response.header.set(http::field::allow, "GET, HEAD");
  } else {
    response.header.set(http::field::content_type, "text/plain; version=0.0.4; charset=utf-8");
    response.header.set(http::field::vary, "Accept-Encoding");
    response.body = page->second();
    if (auto compressed = prefers_gzip(request) ? compress_gzip(response.body) : std::nullopt) {
      response.header.set(http::field::content_encoding, "gzip");
      response.body = std::move(*compressed);
    }
  }
  return response;
}

std::string serialize_response(HttpResponse response, bool omits_body) {
  response.header.set(http::field::date,
                      fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(std::time(nullptr))));
  response.header.set(http::field::content_length, std::to_string(response.body.size()));
  response.header.set(http::field::connection, "close");
  std::ostringstream stream;
  stream << response.header;
  return omits_body ? stream.str() : stream.str() + response.body;
}

}  // namespace

std::optional<std::string> answer_http_request(const MetricsPages& pages,
                                               std::string_view request_text) {
  // Empty lines may precede a request.
  request_text.remove_prefix(std::min(request_text.find_first_not_of("\r\n"), request_text.size()));
  if (request_text.empty()) {
    return std::nullopt;
  }
  http::request_parser<http::empty_body> parser;
  boost::beast::error_code error;
  parser.put(boost::asio::buffer(request_text.data(), request_text.size()), error);
  if (error == http::error::need_more) {
    return std::nullopt;
  }
  if (error) {
    HttpResponse response;
    response.header.result(error == http::error::header_limit
                               ? http::status::request_header_fields_too_large
                               : http::status::bad_request);
    return serialize_response(response, true);
  }
  return serialize_response(make_response(pages, parser.get()),
                            parser.get().method() == http::verb::head);
}

}  // namespace mpdgram::daemon
