#pragma once

#include <gmock/gmock.h>

#include "console/fake_page_host.h"
#include "daemon/support.h"

namespace mpdgram::console {

using daemon::to_payload;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Pair;
using testing::SizeIs;

/// A session, and a page behind a link of 30 ms RTT.
class SessionTest : public testing::Test, public FakePageHost {
 protected:
  void send_record(const Json& header, std::string_view payload = {}) {
    session->handle_message(frame_record(header.dump(), payload));
  }
  [[nodiscard]] double get_session_time() const { return to_milliseconds(now - kStartTime); }
  void request_access(const char* action, const char* robot, Duration age = {}) {
    send_record({{"type", "access"},
                 {"request", 1},
                 {"robot", robot},
                 {"action", action},
                 {"sendTime", get_session_time() - to_milliseconds(age)}});
  }
  void subscribe(const std::string& robot, int channel, const char* mode) {
    send_record({{"type", "subscription"}, {"robot", robot}, {"channel", channel}, {"mode", mode}});
  }
  void send_receipts(const Json& delivered, const Json& missed = Json::array()) {
    send_record({{"type", "receipts"}, {"delivered", delivered}, {"missed", missed}});
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 1ms) {
      if ((now - kStartTime) % 100ms == 0ms) {
        session->handle_tick();
      } else if (now >= session->get_next_timeout()) {
        session->handle_timeout();
      }
      session->flush();
      exchange_messages();
    }
  }

  /// Returns the records of `type` since the previous call for it.
  std::vector<Json> take_records(const std::string& type) {
    advance_time(1ms);
    const auto others = std::ranges::stable_partition(
        records, [&](const Json& record) { return record["type"] == type; });
    std::vector<Json> result{records.begin(), others.begin()};
    records.erase(records.begin(), others.begin());
    return result;
  }

  [[nodiscard]] std::optional<CloseCode> get_close_code() const {
    const auto& notice = session->get_close_notice();
    return notice ? std::optional{notice->code} : std::nullopt;
  }

  bool is_writable = true;
  bool is_page_running = true;
  double bytes_per_second = 1e9;
  std::vector<Json> records;  ///< All that the session has written.

 private:
  void exchange_messages() {
    while (is_page_running && !acknowledgement_times_.empty() &&
           acknowledgement_times_.front() <= now) {
      acknowledgement_times_.pop_front();
      send_record({{"type", "acknowledgement"}, {"pageTime", 0}});
    }
    for (Bytes message; is_writable && !(message = session->poll_message()).empty();) {
      busy_end_time_ = std::max(busy_end_time_, now) +
                       from_seconds(static_cast<double>(message.size()) / bytes_per_second);
      acknowledgement_times_.push_back(busy_end_time_ + 30ms);
      std::ranges::move(parse_records(message), std::back_inserter(records));
    }
  }

  TimePoint busy_end_time_;
  std::deque<TimePoint> acknowledgement_times_;
};

}  // namespace mpdgram::console
