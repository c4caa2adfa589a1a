// What the console makes of HTTP requests and of a page's bytes.

#include "console/page_slots.h"
#include "console/server/http_routes.h"
#include "console/session_fixture.h"

namespace mpdgram::console {
namespace {

using daemon::get_error;

TEST(PageMessageTest, NamesWhatIsInvalid) {
  const std::string command =
      R"({"type": "command", "robot": "r", "priority": "low", "captureTime": 0, )";
  const std::string long_text(kMaxCommandSize + 1, '[');
  for (const auto& [message, expected_text] : std::vector<std::pair<Bytes, const char*>>{
           {{}, "truncated"},
           {frame_record("[]"), "not a JSON object"},
           {frame_record(long_text.substr(0, kMaxHeaderSize)), "not a JSON object"},
           {frame_record(long_text), "the limit is 16384"},
           {frame_record(R"({"type": "x"})"), R"(no valid "type")"},
           {frame_record(command + R"("channel": 255, "lifetime": 1})"), R"(no valid "channel")"},
           {frame_record(command + R"("channel": 1, "lifetime": 2001})"), R"(no valid "lifetime")"},
           {frame_record(command + R"("channel": 1, "lifetime": 1})", long_text), "payload"},
           {frame_record(R"({"type": "acknowledgement", "pageTime": 1e300})"), "pageTime"},
           {frame_record(R"({"type": "receipts", "delivered": [-1], "missed": []})"),
            "delivered"}}) {
    EXPECT_THAT(get_error(decode_page_message(message)), HasSubstr(expected_text));
  }
}

TEST(PageMessageTest, IgnoresUnknownMembers) {
  EXPECT_TRUE(
      decode_page_message(frame_record(R"({"type": "acknowledgement", "pageTime": 1, "x": {}})")));
}

TEST(RecordTest, ReplacesInvalidTextOfARobot) {
  RobotState state;
  state.link_quality.emplace().paths.push_back({"a\xFF\"<b>"});
  const Bytes record = encode_record(state);
  EXPECT_EQ(parse_records(record).at(0)["state"]["linkQuality"]["paths"][0]["name"],
            "a\xEF\xBF\xBD\"<b>");
}

TEST(HttpRoutesTest, WritesAnOriginAsABrowserDoes) {
  EXPECT_EQ(parse_origin("HTTPS://Console.Example.com:443/"), "https://console.example.com");
  EXPECT_EQ(parse_origin("http://[::1]:8080"), "http://[::1]:8080");
  for (const char* text :
       {"*", "null", "example.com", "https://", "https://*.a.com", "http://a/b"}) {
    EXPECT_FALSE(parse_origin(text)) << text;
  }
}

TEST(HttpRoutesTest, UpgradesOnlyForAListedOrigin) {
  const Site site{.origins = {"https://a.example"}};
  const auto get_status = [&](std::string_view origin) {
    return route_request({"GET", "/socket", origin, true}, site).status;
  };
  EXPECT_EQ(get_status("https://a.example"), HttpStatus::switching_protocols);
  for (const char* origin : {"", "null", "http://a.example", "https://a.example.org"}) {
    EXPECT_EQ(get_status(origin), HttpStatus::forbidden) << origin;
  }
}

TEST(HttpRoutesTest, ServesOnlyEmbeddedFiles) {
  const Site site;
  const HttpResponse library = route_request({"GET", "/mpdgram/index.js?v=1"}, site);
  EXPECT_THAT(std::string{library.body}, HasSubstr("export { connect"));
  EXPECT_THAT(library.content_type, HasSubstr("javascript"));
  EXPECT_EQ(route_request({"GET", "/mpdgram/../package.json"}, site).status, HttpStatus::not_found);
  EXPECT_EQ(route_request({"POST", "/"}, site).status, HttpStatus::method_not_allowed);
}

TEST(PageSlotsTest, LimitsEachNameAndReusesTheLowestSlot) {
  PageSlots slots{"state", PageSlots::kMaxCountPerName + 1};
  std::vector<std::shared_ptr<const PageSlot>> reserved;
  while (const auto slot = slots.reserve_slot("alice")) {
    reserved.push_back(*slot);
  }
  EXPECT_THAT(reserved, SizeIs(PageSlots::kMaxCountPerName));
  reserved.push_back(slots.reserve_slot("bob").value());
  EXPECT_THAT(get_error(slots.reserve_slot("carol")), HasSubstr("--max-pages"));
  reserved[3].reset();
  EXPECT_EQ(slots.reserve_slot("carol").value()->state_directory, "state/pages/3");
}

}  // namespace
}  // namespace mpdgram::console
