#pragma once

#include <atomic>
#include <memory>
#include <utility>

#include <boost/asio/execution.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

namespace mpdgram::console {

/// An Asio executor that runs its functions on one io_context, and after move_to_owner on another.
/// A socket cannot change its executor, but through this one its handlers can change their threads.
class MovableExecutor {
 public:
  /// `owner` polls the sockets and timers. Both contexts must keep running without pending work.
  MovableExecutor(boost::asio::io_context& initial_context, boost::asio::io_context& owner)
      : owner_(&owner),
        context_(std::make_shared<std::atomic<boost::asio::io_context*>>(&initial_context)) {}
  // There is no move, because a strand of Boost 1.74 uses its executor after one.
  MovableExecutor(const MovableExecutor&) = default;
  MovableExecutor& operator=(const MovableExecutor&) = default;
  ~MovableExecutor() = default;

  /// Applies to all copies. Thread-safe.
  void move_to_owner() const { *context_ = owner_; }

  // Asio's requirements on an executor:
  template <typename Function>
  void execute(Function function) const {
    boost::asio::post(*context_->load(), std::move(function));
  }
  [[nodiscard]] boost::asio::execution_context& query(
      boost::asio::execution::context_t /*property*/) const noexcept {
    return *owner_;
  }
  [[nodiscard]] static constexpr boost::asio::execution::blocking_t query(
      boost::asio::execution::blocking_t /*property*/) noexcept {
    return boost::asio::execution::blocking_t::never;
  }
  [[nodiscard]] MovableExecutor require(
      boost::asio::execution::blocking_t::never_t /*property*/) const {
    return *this;
  }
  friend bool operator==(const MovableExecutor&, const MovableExecutor&) noexcept = default;

 private:
  boost::asio::io_context* owner_;
  std::shared_ptr<std::atomic<boost::asio::io_context*>> context_;
};

}  // namespace mpdgram::console
