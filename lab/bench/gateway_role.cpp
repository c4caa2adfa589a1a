#include <future>
#include <thread>

#include "base/duration_math.h"
#include "lab/bench/roles.h"

namespace mpdgram::bench {
namespace {

/// Reading the counters delays a worker, so it happens this long outside the measurement window.
constexpr Duration kCounterMargin = kDefaultLifetime + std::chrono::milliseconds{50};

struct WorkerResult {
  DeliveryRecorder recorder;
  PacketCounters first_counters;
  PacketCounters last_counters;
};

void run_worker(const std::stop_token& stop_token, Receiver& receiver,
                const std::shared_future<MeasurementWindow>& window,
                std::promise<WorkerResult> promise) {
  WorkerResult result;
  const auto receive_until = [&](const auto& condition) {
    while (!stop_token.stop_requested() && !condition()) {
      receiver.receive_datagrams(result.recorder);
    }
    return !stop_token.stop_requested();
  };
  if (!receive_until([&] { return window.wait_for(Duration{}) == std::future_status::ready; })) {
    return;
  }
  result.recorder.window = window.get();
  receive_until(
      [&] { return io::read_host_time() >= result.recorder.window.begin - kCounterMargin; });
  result.first_counters = receiver.get_counters();
  receive_until(
      [&] { return io::read_host_time() >= result.recorder.window.end + kCounterMargin; });
  result.last_counters = receiver.get_counters();
  promise.set_value(result);
  receive_until([] { return false; });
}

GatewayResult merge_results(std::span<std::future<WorkerResult>> futures, Duration duration) {
  const double counter_seconds = to_seconds(duration + 2 * kCounterMargin);
  GatewayResult total;
  checker::LatencyHistogram latencies;
  for (std::future<WorkerResult>& future : futures) {
    const auto [recorder, first, last] = future.get();
    latencies.merge_with(recorder.latencies);
    total.on_time_count += recorder.on_time_count;
    total.packets_received_per_second +=
        (static_cast<double>(last.received) - first.received) / counter_seconds;
    total.packets_sent_per_second +=
        (static_cast<double>(last.sent) - first.sent) / counter_seconds;
    total.socket_drop_count += last.dropped_by_socket - first.dropped_by_socket;
  }
  const auto get_milliseconds = [&latencies](double quantile) {
    return to_milliseconds(latencies.get_quantile(quantile).value_or(Duration{}));
  };
  total.median_latency_ms = get_milliseconds(0.5);
  total.p99_latency_ms = get_milliseconds(0.99);
  return total;
}

}  // namespace

void run_gateway(process::MessageChannel& parent, Transport& transport, const LoadConfig& config,
                 const std::filesystem::path& state_directory) {
  const auto receivers = transport.open_receivers(state_directory);
  std::promise<MeasurementWindow> window;
  const auto shared_window = window.get_future().share();
  std::vector<std::future<WorkerResult>> results;
  std::vector<std::jthread> threads;
  for (const auto& receiver : receivers) {
    std::promise<WorkerResult> promise;
    results.push_back(promise.get_future());
    threads.emplace_back(run_worker, std::ref(*receiver), shared_window, std::move(promise));
  }
  parent.send_message({{"address", to_string(receivers.front()->get_address())},
                       {"daemon_ids", transport.get_daemon_ids()},
                       {"operator_ids", transport.get_operator_ids()}});
  window.set_value(receive_window(parent, config));
  parent.send_message(merge_results(results, config.duration));
  parent.receive_message();  // Keeps the connections until the parent ends this process.
}

}  // namespace mpdgram::bench
