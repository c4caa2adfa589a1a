#pragma once

#include <functional>
#include <memory>
#include <utility>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "api/internal_endpoint.h"

namespace mpdgram::api {

/// Counts the datagrams of some receipts that no application has got.
class DropTally {
 public:
  /// Returns how many were settled as `dropped` or `unread` since the previous call.
  [[nodiscard]] std::uint64_t take_count() { return std::exchange(*count_, 0); }

 private:
  friend class Receipt;
  std::shared_ptr<std::uint64_t> count_ = std::make_shared<std::uint64_t>(0);
};

/// The ownership of settling one taken datagram, shared by everything that may pass it to an
/// application.
///
/// The datagram is delivered as soon as any copy is confirmed. It is dropped when the last copy is
/// destroyed unconfirmed. Copies must stay on the endpoint's thread, and must not outlive it.
class Receipt {
 public:
  /// Settles nothing.
  Receipt() = default;
  Receipt(ForwardingReceiver& receiver, const DeliveryId& id) : state_(new State{receiver, id}) {}

  void confirm() const {
    if (state_) {
      state_->settle_datagram(Disposition::delivered);
    }
  }
  /// States that an application may have got the datagram, so that it is not logged as a gap.
  void mark_unknown(Disposition disposition = Disposition::unknown) const {
    if (state_) {
      state_->unconfirmed_disposition = disposition;
    }
  }
  /// States that no application wants the datagram, so that it does not count as missed. It does
  /// not undo mark_unknown of another copy.
  void mark_unread() const {
    if (state_ && state_->unconfirmed_disposition == Disposition::dropped) {
      state_->unconfirmed_disposition = Disposition::unread;
    }
  }
  /// Returns false once an application has got the datagram, and for an empty receipt.
  [[nodiscard]] bool is_pending() const { return state_ && state_->receiver != nullptr; }
  /// Returns true if no other copy is left, and none can have passed the datagram on.
  [[nodiscard]] bool is_only_copy() const {
    return is_pending() && state_->use_count() == 1 &&
           (state_->unconfirmed_disposition == Disposition::dropped ||
            state_->unconfirmed_disposition == Disposition::unread);
  }
  /// Replaces the tally that counts the datagram if it is dropped. The receipt may outlive `tally`.
  void set_drop_tally(const DropTally& tally) const {
    if (state_) {
      state_->drop_count = tally.count_;
    }
  }
  /// Passes the final disposition to `observer` before the endpoint gets it.
  void set_observer(std::function<void(Disposition)> observer) const {
    if (state_) {
      state_->observer = std::move(observer);
    }
  }

 private:
  struct State : boost::intrusive_ref_counter<State, boost::thread_unsafe_counter> {
    State(ForwardingReceiver& source, const DeliveryId& delivery_id)
        : receiver(&source), id(delivery_id) {}
    State(const State&) = delete;
    State& operator=(const State&) = delete;
    ~State() { settle_datagram(unconfirmed_disposition); }

    void settle_datagram(Disposition disposition) {
      if (receiver != nullptr) {
        if (drop_count &&
            (disposition == Disposition::dropped || disposition == Disposition::unread)) {
          ++*drop_count;
        }
        if (observer) {
          observer(disposition);
        }
        std::exchange(receiver, nullptr)->settle_datagram(id, disposition);
      }
    }

    ForwardingReceiver* receiver;  ///< Null once the datagram is settled.
    DeliveryId id;
    Disposition unconfirmed_disposition = Disposition::dropped;
    std::shared_ptr<std::uint64_t> drop_count;
    std::function<void(Disposition)> observer;
  };

  boost::intrusive_ptr<State> state_;
};

}  // namespace mpdgram::api
