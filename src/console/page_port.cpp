#include "console/page_port.h"

#include "base/error.h"
#include "runtime/io/clock.h"

namespace mpdgram::console {
namespace {

constexpr std::uint64_t kSocketEventToken = 0;
constexpr std::uint64_t kSessionTimerToken = 1;

}  // namespace

Result<PagePort*> PagePort::add_to_operator(daemon::EmbeddedOperator& service, AdmittedPage& page,
                                            PageRegistry& registry) {
  auto poller = io::Poller::open();
  auto timer = io::Timer::open();
  return check_all(poller, timer)
      .and_then([&] {
        return check_all(poller->add_descriptor(page.events->get_descriptor(), kSocketEventToken),
                         poller->add_descriptor(timer->get_descriptor(), kSessionTimerToken));
      })
      .and_then([&] {
        auto port = std::make_unique<PagePort>(service, page, registry, std::move(*poller),
                                               std::move(*timer));
        PagePort* const result = port.get();
        return service.get_ports().add_port(std::move(port)).map([result] { return result; });
      });
}

PagePort::PagePort(daemon::EmbeddedOperator& service, AdmittedPage& page, PageRegistry& registry,
                   io::Poller poller, io::Timer timer)
    : service_(service),
      page_(page),
      registry_(registry),
      poller_(std::move(poller)),
      timer_(std::move(timer)),
      session_(*this, service.get_ports().get_counters(daemon::kOnlyPeer),
               derive_public_key(page.operator_key), page.authorization) {}

TimePoint PagePort::get_time() const { return io::read_host_time(); }

void PagePort::handle_tick() {
  rules_ = registry_.get_rules();
  session_.handle_tick();
}

void PagePort::handle_readable() {
  const std::span<const SocketEvent> events = page_.events->take_messages();
  rules_ = registry_.get_rules();
  for (const SocketEvent& event : events) {
    if (const auto* const message = std::get_if<Bytes>(&event)) {
      *page_.waiting_bytes -= message->size();
      session_.handle_message(*message);
    } else if (const auto* const notice = std::get_if<CloseNotice>(&event)) {
      session_.close(*notice);
    } else {
      is_writable_ = true;
    }
  }
  // The timer's clock can run ahead of the host's.
  if (events.empty() || get_time() >= timer_expiry_) {
    session_.handle_timeout();
    timer_expiry_ = session_.get_next_timeout();
    timer_.set_expiry(get_time(), timer_expiry_);
  }
}

void PagePort::flush() {
  session_.flush();
  if (const auto& notice = session_.get_close_notice();
      notice && !std::exchange(is_closed_, true)) {
    page_.slot.reset();
    page_.close_socket(*notice);
    service_.close();
  }
  if (Bytes message = is_writable_ ? session_.poll_message() : Bytes{}; !message.empty()) {
    is_writable_ = false;
    if (const auto socket = page_.socket.lock()) {
      socket->write_message(std::move(message));
    }
  }
  if (session_.get_next_timeout() < timer_expiry_) {
    timer_expiry_ = session_.get_next_timeout();
    timer_.set_expiry(get_time(), timer_expiry_);
  }
}

}  // namespace mpdgram::console
