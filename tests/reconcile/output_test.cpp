#include "runtime/reconcile/output.h"

#include <sstream>

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace mpdgram::reconcile {
namespace {

const Finding kFinding{
    .connection = {.epoch = 7, .connection_id = ConnectionId{255}},
    .names = {"=SUM(\"a\",1)", "north"},
    .sender = Role::gateway,
    .range = {Resolution::not_delivered, 10, 2, 12, LogTime{std::chrono::days{1}}}};

TEST(ReconcileOutputTest, CsvKeepsNamesAsText) {
  std::ostringstream stream;
  const auto writer = make_csv_writer(stream);
  writer->write_finding(kFinding);
  writer->finish_output({}, {});
  EXPECT_EQ(stream.str(),
            "robot,gateway,epoch,connection_id,direction,first_sequence,count,first_send_id,"
            "logged_at,resolution,client,client_send_id\n"
            "\"'=SUM(\"\"a\"\",1)\",north,7,0x00000000000000ff,down,10,2,12,"
            "1970-01-02T00:00:00Z,not_delivered,,\n");
}

TEST(ReconcileOutputTest, JsonIsOneDocumentForAnyNumberOfFindings) {
  for (const std::size_t finding_count : {0, 1, 2}) {
    std::ostringstream stream;
    const auto writer = make_json_writer(stream);
    for (std::size_t index = 0; index < finding_count; ++index) {
      writer->write_finding(kFinding);
    }
    writer->finish_output({.corrupt_ranges = {{"not-utf8-\xff", {33, 5}}}}, {1, 0, 2, 3});
    const auto json = nlohmann::json::parse(stream.str());
    EXPECT_EQ(json["ranges"].size(), finding_count);
    EXPECT_EQ(json["summary"]["unknown"]["indeterminate"], 3);
    EXPECT_EQ(json["summary"]["corruption"][0]["offset"], 33);
  }
}

TEST(OutputTest, KeepsOrderOfRowsThatSeveralThreadsFormat) {
  constexpr std::size_t kRowCount = 9000;
  std::ostringstream stream;
  const auto writer = make_json_writer(stream);
  Finding finding = kFinding;
  for (std::size_t index = 0; index < kRowCount; ++index) {
    finding.range.first_sequence = index;
    writer->write_finding(finding);
  }
  writer->finish_output({}, {});
  const auto rows = nlohmann::json::parse(stream.str()).at("ranges");
  ASSERT_EQ(rows.size(), kRowCount);
  for (std::size_t index = 0; index < kRowCount; ++index) {
    ASSERT_EQ(rows[index].at("first_sequence"), index);
  }
}

}  // namespace
}  // namespace mpdgram::reconcile
