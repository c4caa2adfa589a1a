mpdgram_add_module(checker
  SOURCES analysis.cpp connection_metrics.cpp json_statistics.cpp latency_histogram.cpp
          lifecycle.cpp outages.cpp report.cpp robot_history.cpp sequence_set.cpp summary.cpp
          traffic_metrics.cpp violations.cpp
  DEPENDS mpdgram_application nlohmann_json::nlohmann_json)
