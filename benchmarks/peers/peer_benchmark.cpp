// Runs the load tests of `mpdgram bench` on SRTP and on QUIC datagrams.

#include <fmt/format.h>
#include <CLI/CLI.hpp>

#include "lab/bench/benchmarks.h"
#include "peer_transports.h"

int main(int argc, char** argv) try {
  namespace bench = mpdgram::bench;
  const std::map<std::string, bench::TransportFactory> factories{
      {"quic", bench::make_quic_transport}, {"srtp", bench::make_srtp_transport}};
  std::string peer_name;
  bench::LoadConfig config;
  bool searches_capacity = false;

  CLI::App app{"Measure a receiver of another transport under the load of `mpdgram bench`"};
  app.add_option("peer", peer_name)->required()->check(CLI::IsMember(factories));
  app.add_option("--robots", config.robot_count)->check(CLI::Range(1, 3000))->capture_default_str();
  app.add_flag("--capacity", searches_capacity, "Search for the most robots that one core serves");
  CLI11_PARSE(app, argc, argv);

  const bench::TransportFactory factory = factories.at(peer_name);
  const bench::Report report = searches_capacity ? bench::measure_capacity(factory, config)
                                                 : bench::measure_load(factory, config);
  fmt::print("{}\n", report.dump(2));
} catch (const std::exception& error) {
  fmt::print(stderr, "peer_benchmark: {}\n", error.what());
  return EXIT_FAILURE;
}
