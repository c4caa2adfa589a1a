mpdgram_add_module(html
  SOURCES chart.cpp report_page.cpp run_report.cpp
  DEPENDS absl::strings mpdgram_emulation nlohmann_json::nlohmann_json)
