#include "console/page.h"

#include <algorithm>

#include "base/error.h"
#include "daemon/common/logging.h"
#include "daemon/status/status_report.h"
#include "runtime/io/background_thread.h"
#include "runtime/io/heap.h"

namespace mpdgram::console {
namespace {

constexpr Duration kMaxHealthySilence = 1s;
/// For the stacks of a new page's threads, and for the open pages, which cannot refuse anything.
constexpr std::size_t kMemoryReserve = std::size_t{128} << 20U;

void add_robots(const daemon::Snapshot& source, daemon::PageSnapshot& page) {
  for (const daemon::RobotSnapshot& robot : source.robots) {
    page.observed_count += robot.access.observation != AccessState::none ? 1 : 0;
    if (robot.access.lease != AccessState::none) {
      page.driven_robot_name = robot.name;
      page.causes = robot.diagnosis.causes;
    }
  }
}

void diagnose_gateways(TimePoint now, const daemon::Snapshot& source, daemon::PageSnapshot& page) {
  for (const daemon::PeerSnapshot& gateway : source.peers) {
    if (!gateway.state.is_connected) {
      page.causes.push_back(
          fmt::format("gateway {} {}", gateway.name, daemon::describe_disconnection(now, gateway)));
    }
  }
}

}  // namespace

Result<std::unique_ptr<Page>> Page::open(const PageContext& context, const AdmittedPage& admission,
                                         const std::shared_ptr<PageFiles>& files) {
  if (!io::can_map_memory(kMemoryReserve)) {
    return make_error("the console is near its limit of memory");
  }
  return io::catch_exhaustion([&] { return open_operator(context, admission, files); });
}

Result<std::unique_ptr<Page>> Page::open_operator(const PageContext& context,
                                                  const AdmittedPage& admission,
                                                  const std::shared_ptr<PageFiles>& files) {
  daemon::OperatorServiceConfig config = context.config.station;
  config.endpoint.private_key = admission.operator_key;
  config.endpoint.state_directory = admission.slot->state_directory;
  config.credential = admission.authorization.credential;
  return io::Poller::open().and_then([&](io::Poller poller) {
    auto page = std::make_unique<Page>(admission, std::move(poller));
    return daemon::open_embedded_operator(
               config, {context.gateways, context.addresses, {files, &files->blocking_objects}},
               page->poller_)
        .and_then([&](std::unique_ptr<daemon::EmbeddedOperator> service) {
          service->get_station().skip_epochs(admission.authorization.latest_epoch);
          page->service_ = std::move(service);
          return PagePort::add_to_operator(*page->service_, page->admission_, context.registry);
        })
        .map([&](PagePort* port) {
          page->port_ = port;
          port->flush();
          daemon::log_message(daemon::LogLevel::info, "a page at {} has the key {} and {}",
                              to_string(admission.address),
                              to_string(derive_public_key(admission.operator_key)),
                              grant::describe_grant(admission.authorization.grant));
          return std::move(page);
        });
  });
}

void Page::handle_readable() {
  for (const std::uint64_t token : poller_.wait_for_events(Duration::zero())) {
    service_->handle_readable(token);
  }
}

void Page::handle_tick(TimePoint now) {
  port_->handle_tick();
  service_->handle_tick(now);
}

void Page::add_to_snapshot(TimePoint now, daemon::Snapshot& snapshot) {
  const daemon::Snapshot own = service_->poll_snapshot(now).value();
  daemon::add_totals(snapshot.totals, own.totals);
  daemon::add_counters(snapshot.channel_totals, own.channel_totals);
  snapshot.arrivals.arrived += own.arrivals.arrived;
  snapshot.arrivals.missed += own.arrivals.missed;
  const PageSession& session = port_->get_session();
  if (session.get_close_notice()) {
    return;
  }
  const LastHop& hop = session.get_hop();
  daemon::PageSnapshot& page = snapshot.pages.emplace_back(
      daemon::PageSnapshot{.name = session.get_grant().name,
                           .role = std::string{grant::get_role_name(session.get_grant().role)},
                           .address = admission_.address,
                           .rtt = hop.get_min_rtt(),
                           .rate_limit = hop.get_rate_limit(),
                           .channels = own.channel_totals});
  add_robots(own, page);
  diagnose_gateways(now, own, page);
  if (const Duration silence = hop.get_silence(now); silence > kMaxHealthySilence) {
    page.causes.push_back(fmt::format("the page is silent for {} s", silence / 1s));
  }
}

}  // namespace mpdgram::console
