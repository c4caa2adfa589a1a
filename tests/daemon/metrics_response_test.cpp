#include "daemon/status/metrics_response.h"

#include <gmock/gmock.h>

namespace mpdgram::daemon {
namespace {

std::string get_http_response(const std::string& request_line, const std::string& fields = {}) {
  return answer_http_request({{"/metrics", [] { return "up 1\n"; }}},
                             request_line + " HTTP/1.1\r\nHost: gw\r\n" + fields + "\r\n")
      .value_or("incomplete");
}

TEST(MetricsResponseTest, StatusFollowsMethodAndTarget) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"GET /metrics", "200"},
      {"GET /metrics?a=/b", "200"},
      {"GET HTTP://gw:9464/metrics?a", "200"},
      {"\r\nGET /metrics", "200"},
      {"GET http://metrics", "404"},
      {"GET /metrics2", "404"},
      {"POST /metrics", "405"},
      {"FETCH /metrics", "501"},
      {"GET /a b", "400"},
      {"GET /" + std::string(9000, 'a'), "431"}};
  for (const auto& [request_line, expected_status] : cases) {
    EXPECT_THAT(get_http_response(request_line), testing::StartsWith("HTTP/1.1 " + expected_status))
        << request_line;
  }
}

TEST(MetricsResponseTest, HeadHasFieldsOfGetWithoutBody) {
  const auto has_length = testing::HasSubstr("\r\nContent-Length: 5\r\n");
  EXPECT_THAT(get_http_response("GET /metrics"),
              AllOf(has_length, testing::EndsWith("\r\n\r\nup 1\n")));
  EXPECT_THAT(get_http_response("HEAD /metrics"), AllOf(has_length, testing::EndsWith("\r\n\r\n")));
}

TEST(MetricsResponseTest, CompressesOnlyIfClientPrefersGzip) {
  const std::vector<std::pair<std::string, bool>> cases{{"gzip", true},
                                                        {"br, GZIP ; q=0.5", true},
                                                        {"*", true},
                                                        {"x-gzip", true},
                                                        {"br;q=1.0, gzip;q=0.8, *;q=0.1", true},
                                                        {"br\r\nAccept-Encoding: gzip", true},
                                                        {"gzip;q=0", false},
                                                        {"*, gzip;Q=0.000", false},
                                                        {"identity, gzip;q=0.5", false},
                                                        {"notgzip", false},
                                                        {"", false}};
  for (const auto& [codings, is_compressed] : cases) {
    const std::string response =
        get_http_response("GET /metrics", "Accept-Encoding: " + codings + "\r\n");
    EXPECT_EQ(response.find("Content-Encoding: gzip") != std::string::npos, is_compressed)
        << codings;
    EXPECT_EQ(response.ends_with("up 1\n"), !is_compressed) << codings;
  }
}

TEST(MetricsResponseTest, WaitsForCompleteHeaderButNotForBody) {
  const std::string_view request = "GET /metrics HTTP/1.1\r\nContent-Length: 9\r\n\r\n";
  for (std::size_t size = 0; size <= request.size(); ++size) {
    EXPECT_EQ(answer_http_request({}, request.substr(0, size)).has_value(), size == request.size());
  }
}

}  // namespace
}  // namespace mpdgram::daemon
