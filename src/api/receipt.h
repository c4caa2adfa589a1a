#pragma once

#include <utility>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "api/internal_endpoint.h"

namespace mpdgram::api {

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

 private:
  struct State : boost::intrusive_ref_counter<State, boost::thread_unsafe_counter> {
    State(ForwardingReceiver& source, const DeliveryId& delivery_id)
        : receiver(&source), id(delivery_id) {}
    State(const State&) = delete;
    State& operator=(const State&) = delete;
    ~State() { settle_datagram(unconfirmed_disposition); }

    void settle_datagram(Disposition disposition) {
      if (receiver != nullptr) {
        std::exchange(receiver, nullptr)->settle_datagram(id, disposition);
      }
    }

    ForwardingReceiver* receiver;  ///< Null once the datagram is settled.
    DeliveryId id;
    Disposition unconfirmed_disposition = Disposition::dropped;
  };

  boost::intrusive_ptr<State> state_;
};

}  // namespace mpdgram::api
