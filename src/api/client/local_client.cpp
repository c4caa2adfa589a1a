// The Client of the public API: attachment to a daemon, and the choice of a worker for each call.

#include <sys/socket.h>

#include <algorithm>
#include <deque>

#include "api/client/worker_link.h"
#include "api/close_tracker.h"
#include "base/error.h"
#include "base/quote.h"
#include "runtime/io/clock.h"
#include "runtime/io/event_sources.h"
#include "runtime/io/poller.h"
#include "runtime/io/process_owner.h"
#include "runtime/io/unix_socket.h"
#include "runtime/ipc/attach_response.h"

namespace mpdgram {
namespace api {
namespace {

using namespace std::chrono_literals;

constexpr Duration kAttachTimeout = 5s;
constexpr Duration kAttachInterval = 100ms;
/// Longer than a running daemon takes to report an outcome.
constexpr Duration kClientCloseTimeout = 5s;
constexpr Duration kBacklogRetryInterval = 1ms;
constexpr Duration kControlTimeout = 5s;
/// An older report would put bytes into the queue that have left it.
constexpr Duration kQueueReportLifetime = 20ms;

/// Returns true if `error` means that the daemon has not started, or has ended.
bool is_absence(const Error& error) {
  return error.code == ErrorCode::not_found || error.code == ErrorCode::not_connected;
}

class LocalClient final : public Client {
 public:
  LocalClient(ClientConfig config, io::Poller poller, io::Timer timer, io::Notifier notifier)
      : config_(std::move(config)),
        poller_(std::move(poller)),
        timer_(std::move(timer)),
        notifier_(std::move(notifier)) {}

  /// Without close, a forked child keeps the attachment, as a program that daemonizes needs.
  ~LocalClient() override {
    if (close_deadline_ != kNever) {
      shut_down_links();
    }
  }

  Result<void> wait_until_attached() {
    const TimePoint deadline = get_time() + kAttachTimeout;
    state_.set_opening(true);
    auto result = check_all(poller_.add_descriptor(timer_.get_descriptor(), kOtherToken),
                            poller_.add_descriptor(notifier_.get_descriptor(), kOtherToken),
                            connect_to_daemon());
    while (result && !is_attached()) {
      if (get_time() >= deadline) {
        const auto failure = make_error(ErrorCode::not_connected,
                                        "{}: no reply within {} s; the daemon may be paused",
                                        describe_attachment(), kAttachTimeout / 1s);
        if (!config_.allows_absent_daemon) {
          return failure;
        }
        attachment_error_ = failure.value();  // `process` completes the attachment.
        break;
      }
      result = read_descriptors(io::get_timeout(get_time(), deadline));
    }
    state_.set_opening(false);
    if (!result && config_.allows_absent_daemon && is_absence(result.error())) {
      handle_attachment_failure(std::exchange(result, {}).error());
    }
    update_descriptor();
    return result;
  }

  [[nodiscard]] int get_descriptor() const override { return poller_.get_descriptor(); }
  [[nodiscard]] TimePoint get_next_timeout() const override { return timer_expiry_; }
  [[nodiscard]] TimePoint get_time() const override { return io::read_host_time(); }

  void process() override {
    if (is_left_to_owner_) {
      return;
    }
    user_ = {};
    is_close_unprocessed_ = false;
    const auto handle_failure = [this](const Error& error) { handle_attachment_failure(error); };
    for (WorkerLink& link : links_) {
      if (link.has_backlog()) {
        link.exchange_messages();
      }
    }
    read_descriptors(Duration::zero()).or_else(handle_failure);
    const TimePoint now = get_time();
    state_.discard_expired_datagrams(now);
    for (WorkerLink& link : links_) {
      link.handle_timeout(now);
    }
    if (close_deadline_ == kNever) {
      if (now >= attach_time_) {
        connect_to_daemon().or_else(handle_failure);
      }
    } else if (now >= close_deadline_ ||
               std::ranges::none_of(links_, &WorkerLink::has_outstanding_outcomes)) {
      attachment_error_ = {"the client is closed", ErrorCode::not_connected};
      detach_from_daemon(ResetReason::closed);
    }
    if (has_ended()) {
      close_tracker_.record_process(get_time());
    }
    update_descriptor();
  }

  std::optional<Datagram> receive() override {
    auto datagram = state_.receive_datagram();
    // No system call may come between the deadline check and the return of a datagram.
    if (!datagram) {
      update_notifier();
    }
    return datagram;
  }

  std::optional<Event> poll_event() override {
    close_tracker_.record_poll();
    auto event = state_.poll_event();
    update_notifier();
    return event;
  }

  SendResult send_batch(PeerId peer, Batch batch, const SendOptions& options) override {
    user_ = {};
    const SendId first_send_id = std::exchange(next_send_id_, next_send_id_ + batch.size());
    const auto refusal_reason = offer_batch(peer, first_send_id, batch, options);
    update_descriptor();
    if (!refusal_reason) {
      return first_send_id;
    }
    state_.count_refusals(*refusal_reason, batch.size());
    return tl::unexpected{Refusal{*refusal_reason, first_send_id}};
  }

  SendRate request_rate_share(PeerId peer, std::uint64_t max_bits_per_second) override {
    WorkerLink* const link = find_link(peer);
    const SendRate rate =
        link != nullptr ? link->request_rate_share(peer, max_bits_per_second) : SendRate{};
    update_descriptor();
    return rate;
  }

  Result<PeerId> acquire_lease(std::string_view robot_name) override {
    return start_access(ipc::AccessAction::acquire_lease, robot_name);
  }
  Result<void> release_lease(std::string_view robot_name) override {
    return request_access(ipc::AccessAction::release_lease, robot_name);
  }
  Result<PeerId> observe_robot(std::string_view robot_name) override {
    return start_access(ipc::AccessAction::observe, robot_name);
  }
  Result<void> unobserve_robot(std::string_view robot_name) override {
    return request_access(ipc::AccessAction::unobserve, robot_name);
  }

  Result<void> set_path_priority(std::string_view path_name, unsigned priority,
                                 Duration lifetime) override {
    return send_hint({.path_name = std::string{path_name}, .priority = priority}, lifetime);
  }
  Result<void> set_path_available(std::string_view path_name, bool is_available,
                                  Duration lifetime) override {
    return send_hint({.path_name = std::string{path_name}, .is_available = is_available}, lifetime);
  }
  Result<void> report_path_queue(std::string_view path_name, std::size_t queued_bytes) override {
    return request_control(ipc::PathHint{.path_name = std::string{path_name},
                                         .queued_bytes = queued_bytes,
                                         .expiry = get_time() + kQueueReportLifetime},
                           std::nullopt);
  }

  [[nodiscard]] Result<void> check_attachment() const override {
    return is_attached() ? Result<void>{} : tl::unexpected{attachment_error_};
  }
  [[nodiscard]] bool is_gateway_client() const override { return is_gateway_client_; }
  [[nodiscard]] const Peer* get_peer(PeerId peer) const override {
    const bool is_default = peer == kDefaultPeer && !is_gateway_client_ && !links_.empty();
    return state_.get_peer(is_default ? links_.front().get_default_peer() : peer);
  }
  [[nodiscard]] std::optional<PeerId> find_peer(std::string_view name) const override {
    return state_.find_peer(name);
  }
  [[nodiscard]] Statistics get_statistics() const override { return state_.get_statistics(); }

  void close() override {
    if (user_.is_inherited()) {
      leave_to_owner();
    }
    const bool had_ended = has_ended() && !is_close_unprocessed_;
    close_deadline_ = std::min(close_deadline_, get_time() + kClientCloseTimeout);
    const CloseTracker previous_tracker = close_tracker_;
    process();
    close_tracker_ = previous_tracker;  // That call was not the application's.
    is_close_unprocessed_ = has_ended() && !had_ended;
    update_descriptor();
  }
  [[nodiscard]] bool is_closed() const override {
    return close_tracker_.is_closed(has_ended(), state_.has_events());
  }

 private:
  /// The token of a link is its index.
  static constexpr std::uint64_t kOtherToken = ~std::uint64_t{0};
  static constexpr std::uint64_t kAttachResponseToken = kOtherToken - 1;

  [[nodiscard]] bool has_ended() const { return close_deadline_ != kNever && links_.empty(); }

  [[nodiscard]] bool is_attached() const {
    return !links_.empty() && std::ranges::all_of(links_, &WorkerLink::is_subscribed);
  }

  /// The directory may be created only when the daemon starts.
  [[nodiscard]] std::filesystem::path get_socket_path() const {
    std::error_code ignored_error;
    return std::filesystem::is_directory(config_.socket_path, ignored_error)
               ? config_.socket_path / ipc::kClientSocketName
               : config_.socket_path;
  }

  [[nodiscard]] std::string describe_attachment() const {
    return "cannot attach to " + get_socket_path().string();
  }

  Result<void> connect_to_daemon() {
    attach_time_ = kNever;
    connect_time_ = get_time();
    return io::connect_to_path(get_socket_path(), describe_attachment())
        .and_then([this](io::FileDescriptor connection) {
          connection_ = std::move(connection);
          return poller_.add_descriptor(connection_.get(), kAttachResponseToken);
        });
  }

  Result<void> read_descriptors(Duration timeout) {
    Result<void> result;
    for (const std::uint64_t token : poller_.wait_for_events(timeout)) {
      if (token == kAttachResponseToken) {
        result = ipc::receive_attach_response(connection_, connect_time_)
                     .and_then([this](ipc::AttachResponse attach_response) {
                       return open_links(attach_response);
                     });
        close_connection();
      } else if (token != kOtherToken) {
        links_[token].exchange_messages();
      }
    }
    if (std::ranges::any_of(links_, &WorkerLink::is_broken)) {
      result = make_error(ErrorCode::not_connected, "the daemon closed the connection");
    }
    if (!result) {
      result.error().message.insert(0, describe_attachment() + ": ");
    }
    return result;
  }

  Result<void> open_links(ipc::AttachResponse& attach_response) {
    if (!ipc::has_many_peers(attach_response.peer_kind) && !config_.robots.empty()) {
      return make_error(
          "only a client of a gateway daemon can select robots, or one of an operator that was "
          "started without a robot");
    }
    is_gateway_client_ = attach_response.peer_kind == ipc::PeerKind::robots;
    Result<void> result;
    for (ipc::LinkDescriptors& link : attach_response.links) {
      auto claims = ipc::ClaimTable::map_memory(link.claim_memory);
      auto transmissions = ipc::TransmissionTable::map_memory(link.claim_memory);
      result = check_all(result, claims, transmissions).and_then([&] {
        links_.emplace_back(std::move(link.socket), std::move(*claims), config_,
                            attach_response.peer_kind, state_, std::move(*transmissions));
        return poller_.add_descriptor(links_.back().get_descriptor(), links_.size() - 1);
      });
    }
    return result;
  }

  // A descriptor is removed explicitly, because a forked child may keep its socket open.
  void close_connection() {
    poller_.remove_descriptor(connection_.get());
    connection_ = {};
  }

  /// Ends the attachment even if a forked child has copies of the sockets.
  void shut_down_links() {
    if (!owner_.is_inherited()) {
      for (const WorkerLink& link : links_) {
        shutdown(link.get_descriptor(), SHUT_WR);
      }
    }
  }

  /// Closes this process's copy without changing the epoll instance, the sockets or the claims.
  void leave_to_owner() {
    is_left_to_owner_ = true;
    close_deadline_ = get_time();
    timer_expiry_ = kNever;
    is_notified_ = false;
    is_close_unprocessed_ = false;
    links_.clear();
    state_ = {};
  }

  void handle_attachment_failure(const Error& error) {
    attachment_error_ = {error.message, is_absence(error) ? ErrorCode::not_connected : error.code};
    detach_from_daemon(ResetReason::daemon_lost);
  }

  void detach_from_daemon(ResetReason reason) {
    close_connection();
    for (WorkerLink& link : links_) {
      link.exchange_messages();
      link.abandon_sends();
      // After a child's close, its parent still polls the link with the same epoll instance.
      if (reason != ResetReason::closed || !owner_.is_inherited()) {
        poller_.remove_descriptor(link.get_descriptor());
      }
    }
    shut_down_links();
    links_.clear();
    state_.reset_connections(reason);
    attach_time_ = get_time() + kAttachInterval;
  }

  WorkerLink* find_link(PeerId peer) {
    const auto link = std::ranges::max_element(
        links_, {}, [&](const WorkerLink& entry) { return entry.rank_route(peer); });
    return link == links_.end() || !link->rank_route(peer) || link->is_broken() ? nullptr : &*link;
  }

  std::optional<RefusalReason> offer_batch(PeerId peer, SendId first_send_id, Batch batch,
                                           const SendOptions& options) {
    if (batch.empty() || advance_token(options.token, batch.size() - 1) < options.token ||
        (is_attached() &&
         (peer == kDefaultPeer ? is_gateway_client_ : get_peer(peer) == nullptr))) {
      return RefusalReason::invalid_argument;
    }
    WorkerLink* const link = find_link(peer);
    if (link == nullptr || close_deadline_ != kNever) {
      return RefusalReason::not_connected;
    }
    return link->send_batch(peer, first_send_id, batch, options);
  }

  /// Without `timeout`, it waits as a send does, and succeeds without a reply.
  Result<void> request_control(const ipc::ClientMessage& request, std::optional<Duration> timeout) {
    if (close_deadline_ != kNever) {
      return make_error(ErrorCode::not_connected, "the client is closed");
    }
    if (!is_attached()) {
      return check_attachment();
    }
    user_ = {};
    const auto reply = links_.front().request_control(request, timeout);
    update_descriptor();
    if (!reply && links_.front().is_broken()) {
      return make_error(ErrorCode::not_connected, "the daemon closed the connection");
    }
    if (!reply && timeout) {
      return make_error(ErrorCode::not_connected,
                        "the daemon has not replied within {} s; it may be paused", *timeout / 1s);
    }
    return reply.value_or(Result<void>{});
  }

  Result<void> request_access(ipc::AccessAction action, std::string_view robot_name) {
    return request_control(
        ipc::AccessRequest{action, std::string{robot_name}, get_time() + kControlTimeout},
        kControlTimeout);
  }

  Result<PeerId> start_access(ipc::AccessAction action, std::string_view robot_name) {
    if (!config_.robots.empty() && std::ranges::count(config_.robots, robot_name) == 0) {
      return make_error("robot_name {} is not among this client's `robots`",
                        quote_text(robot_name));
    }
    return request_access(action, robot_name).and_then([&]() -> Result<PeerId> {
      if (const auto peer = find_peer(robot_name)) {
        return *peer;
      }
      return make_error(ErrorCode::not_found, "the daemon has not announced the robot {}",
                        quote_text(robot_name));
    });
  }

  Result<void> send_hint(ipc::PathHint hint, Duration lifetime) {
    if (lifetime <= Duration::zero() || lifetime > kMaxHintLifetime) {
      return make_error("the lifetime of a hint must be above 0 and at most {} s",
                        kMaxHintLifetime / 1s);
    }
    hint.expiry = get_time() + lifetime;
    return request_control(std::move(hint), kControlTimeout);
  }

  /// Makes the descriptor readable exactly when the application has work.
  void update_descriptor() {
    if (is_left_to_owner_) {
      return;
    }
    TimePoint expiry = has_ended() ? kNever : std::min(attach_time_, close_deadline_);
    for (const WorkerLink& link : links_) {
      expiry = std::min(expiry, link.get_next_timeout());
    }
    if (std::ranges::any_of(links_, &WorkerLink::has_backlog)) {
      expiry = get_time() + kBacklogRetryInterval;
    }
    if (std::exchange(timer_expiry_, expiry) != expiry || expiry != kNever) {
      timer_.set_expiry(get_time(), expiry);
    }
    update_notifier();
  }

  void update_notifier() {
    const bool has_work = state_.has_output() || is_close_unprocessed_;
    if (std::exchange(is_notified_, has_work) == has_work) {
      return;
    }
    if (is_notified_) {
      notifier_.notify();
    } else {
      notifier_.clear();
    }
  }

  ClientConfig config_;
  io::Poller poller_;
  io::Timer timer_;
  io::Notifier notifier_;
  ClientState state_;
  io::FileDescriptor connection_;  ///< Open until the attach response has arrived.
  std::deque<WorkerLink> links_;   ///< Empty while the client is not attached.
  Error attachment_error_;
  SendId next_send_id_ = 0;
  TimePoint connect_time_;
  TimePoint attach_time_ = kNever;  ///< When to try to attach again.
  TimePoint close_deadline_ = kNever;
  TimePoint timer_expiry_ = kNever;
  bool is_gateway_client_ = false;
  bool is_notified_ = false;
  bool is_close_unprocessed_ = false;  ///< close has ended the client, and no process followed.
  CloseTracker close_tracker_;
  io::ProcessOwner owner_;
  io::ProcessOwner user_;  ///< The latest caller of process or send_batch.
  bool is_left_to_owner_ = false;
};

}  // namespace
}  // namespace api

Result<std::unique_ptr<Client>> open_client(const ClientConfig& config) {
  if (config.socket_path.empty()) {
    return make_error("socket_path is empty; expected a daemon's client socket or state directory");
  }
  if (config.reply_timeout < Duration::zero() || config.reply_timeout > kMaxReplyTimeout) {
    return make_error("reply_timeout must be from 0 to {} s",
                      kMaxReplyTimeout / std::chrono::seconds{1});
  }
  if (ipc::get_encoded_size<ipc::ClientMessage>(ipc::Subscription{config.channels, config.robots}) >
      ipc::kMaxEncodedSize) {
    return make_error("channels and robots exceed {} bytes", ipc::kMaxEncodedSize);
  }
  // An absolute path stays valid if the application changes its working directory.
  ClientConfig resolved = config;
  std::error_code ignored_error;
  resolved.socket_path = std::filesystem::absolute(config.socket_path, ignored_error);
  auto poller = io::Poller::open();
  auto timer = io::Timer::open();
  auto notifier = io::Notifier::open();
  return check_all(poller, timer, notifier).and_then([&] {
    auto client = std::make_unique<api::LocalClient>(std::move(resolved), std::move(*poller),
                                                     std::move(*timer), std::move(*notifier));
    return client->wait_until_attached().map(
        [&]() -> std::unique_ptr<Client> { return std::move(client); });
  });
}

}  // namespace mpdgram
