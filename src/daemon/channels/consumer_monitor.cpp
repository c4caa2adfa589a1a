#include "daemon/channels/consumer_monitor.h"

#include "base/address_checks.h"

namespace mpdgram::daemon {
namespace {

constexpr Duration kLookupInterval = 1s;
/// A closed local port gets a datagram this often, because NAT may lead it to another namespace.
constexpr Duration kClosedPortProbeInterval = 100ms;
/// Hosts limit their ICMP errors to one per second, and a failed ARP resolution takes 3 s.
constexpr Duration kIcmpErrorValidity = 4s;
/// A socket that a supervisor keeps is announced only while a wrapped program runs.
constexpr Duration kAnnouncementCheckInterval = 100ms;
/// The sample for is_ready may be this many sample intervals old, which bounds its cost.
constexpr int kReadinessAgeFactor = 20;
/// The socket of an application that polls is rarely empty, so a recent read counts too.
constexpr Duration kReadinessTimeout = 500ms;
/// Of an application's socket, in kernel memory: about 100 notices.
constexpr std::size_t kMaxBacklogQueueSize = 80'000;

}  // namespace

ConsumerMonitor::ConsumerMonitor(ChannelHost& host, ConsumerRegistry& registry,
                                 const SocketAddress& source, const SocketAddress& destination,
                                 bool has_receipts)
    : host_(host),
      inspector_(host.get_inspector()),
      registry_(registry),
      source_(source),
      destination_(destination),
      is_local_(host.has_address(destination)),
      has_receipts_(has_receipts),
      consumer_(registry.find_destination(host.get_time(), destination)) {
  if (is_wildcard(source)) {
    const bool is_ipv4_loopback =
        destination.family == AddressFamily::ipv4 && io::is_loopback(destination);
    source_.ip = is_ipv4_loopback ? decltype(source.ip){127, 0, 0, 1} : destination.ip;
    source_.family = destination.family;
  }
  if (has_receipts) {
    share_.emplace(consumer_);
  }
}

void ConsumerMonitor::set_source(const SocketAddress& source) {
  source_ = source;
  lookup_time_ = kDistantPast;
}

bool ConsumerMonitor::look_up_socket(TimePoint now, Duration max_age) {
  lookup_time_ = now;
  const auto sample =
      is_local_ ? inspector_.find_socket(source_, destination_, max_age) : std::nullopt;
  const auto previous =
      std::exchange(socket_, sample ? registry_.find_socket(now, sample->cookie) : nullptr);
  cookie_ = sample ? sample->cookie : 0;
  if (socket_ != previous && !has_receipts_) {
    unread_ = {};
    share_.reset();
    if (socket_) {
      share_.emplace(socket_);
    }
  }
  return socket_ != nullptr;
}

std::unique_lock<std::mutex> ConsumerMonitor::lock_queue(TimePoint now, Duration max_age,
                                                         const SendSize& size) {
  const bool may_be_starting = now < error_time_ + kIcmpErrorValidity;
  if (is_local_ && (socket_ ? now >= lookup_time_ + kLookupInterval
                            : may_be_starting || now >= lookup_time_ + kClosedPortProbeInterval)) {
    look_up_socket(now, std::max(max_age, inspector_.get_sample_interval()));
  }
  for (bool is_first_socket = true; socket_; is_first_socket = false) {
    std::unique_lock lock{socket_->mutex};
    ConsumerQueue& queue = socket_->queue;
    if (now < queue.get_sample_time() + max_age &&
        (!queue.get_sample().max_queue_size || queue.has_capacity(size))) {
      return lock;
    }
    if (const auto sample = inspector_.find_socket(source_, destination_, {});
        sample && sample->cookie == cookie_) {
      queue.handle_sample(now, *sample);
      return lock;
    }
    if (!is_first_socket) {
      return lock;
    }
    lock.unlock();
    look_up_socket(now, inspector_.get_sample_interval());
  }
  return {};
}

std::optional<ChannelDropReason> ConsumerMonitor::check_port(TimePoint now) const {
  return is_local_ && now < error_time_ + kClosedPortProbeInterval
             ? std::optional{ChannelDropReason::port_unreachable}
             : std::nullopt;
}

bool ConsumerMonitor::is_stalled(TimePoint now, Duration lifetime) const {
  const Duration min_timeout = std::max(lifetime * 2 / 3, 2 * inspector_.get_sample_interval());
  // Receipts show the reads that the kernel hides until the end of a backlog.
  return socket_->queue.is_stalled(min_timeout) &&
         !(has_receipts_ && now < consumer_->receipt_time.load() + kMinStallTimeout / 2);
}

std::optional<ChannelDropReason> ConsumerMonitor::reserve_space(const SendSize& size) {
  if (!socket_->queue.has_capacity(size)) {
    return ChannelDropReason::application_overflow;
  }
  ticket_ = socket_->queue.begin_send(size);
  return std::nullopt;
}

std::optional<ChannelDropReason> ConsumerMonitor::begin_send(TimePoint now, const SendSize& size,
                                                             Duration lifetime) {
  const auto lock = lock_queue(now, inspector_.get_sample_interval(), size);
  if (!lock) {
    return has_receipts_ && !share_->allow_send(now, false)
               ? ChannelDropReason::application_overflow
               : check_port(now);
  }
  remove_read_sends(now);
  const ConsumerQueue& queue = socket_->queue;
  const bool has_stall = is_stalled(now, lifetime);
  if (!has_receipts_ && (share_->exceeds_burst() ? queue.is_overloaded() || queue.is_growing()
                                                 : queue.is_overloaded() && has_stall)) {
    share_->start_window(now);
  }
  if (has_stall) {
    return ChannelDropReason::application_stalled;
  }
  return share_->allow_send(now, queue.is_nearly_full()) ? reserve_space(size)
                                                         : ChannelDropReason::application_overflow;
}

std::optional<ChannelDropReason> ConsumerMonitor::begin_notice(TimePoint now, const SendSize& size,
                                                               NoticeUrgency urgency) {
  // After an older sample, the notice could hide that the queue was emptied.
  const auto lock = lock_queue(now, inspector_.get_sample_interval() - kMinSampleInterval, size);
  if (!lock) {
    return check_port(now);
  }
  const ConsumerQueue& queue = socket_->queue;
  if (queue.may_be_full() ||
      (urgency == NoticeUrgency::backlog && queue.get_max_size() > kMaxBacklogQueueSize) ||
      (urgency != NoticeUrgency::urgent &&
       (queue.is_nearly_full() || is_stalled(now, kDefaultLifetime)))) {
    return ChannelDropReason::application_overflow;
  }
  return reserve_space(size);
}

void ConsumerMonitor::end_send(TimePoint now, const SendSize& size, bool has_datagrams) {
  if (!socket_) {
    return;
  }
  if (has_datagrams && !has_receipts_) {
    share_->add_datagrams(size);
  }
  if (has_datagrams) {
    unread_.push_back({now, size});
  }
  const std::scoped_lock lock{socket_->mutex};
  socket_->queue.end_send(now, size, ticket_, has_datagrams);
  if (has_datagrams && socket_->is_wrapped && !socket_->is_announced) {
    socket_->unannounced_send_time = std::min(socket_->unannounced_send_time, now);
  }
}

void ConsumerMonitor::remove_read_sends(TimePoint now) {
  const ConsumerQueue& queue = socket_->queue;
  const TimePoint unread_time = std::max(queue.get_unread_time(), now - kMaxLifetime);
  while (!unread_.empty() && unread_.front().time < unread_time) {
    const UnreadSend send = unread_.pop_front();
    if (!has_receipts_) {
      share_->remove_datagrams(now, send.size, now - send.time < queue.get_stall_timeout() * 2 / 5);
    }
  }
}

bool ConsumerMonitor::handle_tick(TimePoint now) {
  if (const auto lock = unread_.empty() ? std::unique_lock<std::mutex>{}
                                        : lock_queue(now, inspector_.get_sample_interval())) {
    remove_read_sends(now);
  }
  return socket_ && !unread_.empty();
}

void ConsumerMonitor::handle_icmp_error(TimePoint now) {
  error_time_ = now;
  consumer_->error_time = now;
  lookup_time_ = kDistantPast;
}

bool ConsumerMonitor::is_unreachable(TimePoint now) const {
  return !socket_ && now < consumer_->error_time.load() + kIcmpErrorValidity;
}

bool ConsumerMonitor::read_announcement(TimePoint now, bool Consumer::*field) {
  const auto lock = lock_queue(now, inspector_.get_sample_interval());
  if (!lock) {
    return false;
  }
  Consumer& socket = *socket_;
  const auto& sample = socket.queue.get_sample();
  const bool has_been_read =
      socket.queue.get_sample_time() > socket.unannounced_send_time && sample.queue_size == 0;
  if (has_been_read || now >= socket.announcement_check_time + kAnnouncementCheckInterval) {
    socket.is_announced = host_.is_announced(sample.inode);
    socket.announcement_check_time = now;
    if (socket.is_announced || has_been_read) {
      socket.is_wrapped = socket.is_announced;
      socket.unannounced_send_time = kNever;
    }
  }
  return socket.*field;
}

bool ConsumerMonitor::is_announced(TimePoint now) {
  return read_announcement(now, &Consumer::is_announced);
}

bool ConsumerMonitor::is_wrapped(TimePoint now) {
  return read_announcement(now, &Consumer::is_wrapped);
}

bool ConsumerMonitor::detect_missing_receipts(TimePoint now, TimePoint start_time) {
  return consumer_->receipt_time.load() < start_time && is_ready(now) && socket_ &&
         !socket_->has_logged_missing_receipts.exchange(true);
}

bool ConsumerMonitor::is_ready(TimePoint now) {
  const auto lock = lock_queue(now, kReadinessAgeFactor * inspector_.get_sample_interval());
  if (!lock) {
    return !is_local_ && !is_unreachable(now);
  }
  return socket_->queue.get_sample().queue_size == 0 ||
         socket_->queue.get_catch_up_time() > now - kReadinessTimeout;
}

}  // namespace mpdgram::daemon
