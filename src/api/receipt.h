#pragma once

#include <functional>
#include <memory>
#include <utility>

#include <boost/smart_ptr/intrusive_ptr.hpp>
#include <boost/smart_ptr/intrusive_ref_counter.hpp>

#include "api/internal_endpoint.h"

namespace mpdgram::api {

/// Counts the datagrams of some receipts that were neither confirmed nor forwarded.
class DropTally {
 public:
  /// Returns how many were settled as `dropped`, `unread` or `unknown` since the previous call.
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
///
/// Independently, the datagram is released once no copy stands for a local application that may
/// still read it. A planned move waits for that.
class Receipt {
 public:
  /// Settles nothing.
  Receipt() = default;
  Receipt(ForwardingReceiver& receiver, const DeliveryId& id)
      : Receipt(new State{receiver, id}, Role::reader) {}
  Receipt(const Receipt& other) : Receipt(other.state_, other.role_) {}
  Receipt(Receipt&& other) noexcept
      : state_(std::move(other.state_)), role_(std::exchange(other.role_, Role::none)) {}
  Receipt& operator=(Receipt other) noexcept {
    state_.swap(other.state_);
    std::swap(role_, other.role_);
    return *this;
  }
  /// Inlined, it causes a false -Wuse-after-free in GCC 12.
  [[gnu::noinline]] ~Receipt() {
    if (role_ != Role::none) {
      const bool is_missed = role_ == Role::reader;
      set_role(Role::none);
      state_->update_release(is_missed);
    }
  }

  /// Returns a copy that delays the settlement, but not the release.
  [[nodiscard]] Receipt make_relay_copy() const { return {state_, Role::none}; }

  /// Ends this copy's delay of the release, for a reader that has missed the deadline and from
  /// which a planned move can withdraw nothing. The move then expects to wait for that reader.
  void mark_stalled() const {
    if (role_ == Role::reader) {
      set_role(Role::none);
      state_->has_stalled_reader = true;
      state_->update_release(true);
    }
  }

  void confirm() const {
    if (state_) {
      set_role(Role::none);
      state_->is_confirmed = true;
      state_->update_release(false);
      state_->settle_datagram(Disposition::delivered);
    }
  }
  /// States that an application may have got the datagram, so that it is not logged as a gap. This
  /// copy, and those later made from it, delay the release only until any copy is confirmed.
  /// It does not undo mark_forwarded of another copy.
  void mark_unknown(Disposition disposition = Disposition::unknown) const {
    if (state_) {
      if (state_->unconfirmed_disposition != Disposition::forwarded) {
        state_->unconfirmed_disposition = disposition;
      }
      if (role_ == Role::reader) {
        set_role(Role::sent);
        state_->update_release(false);
      }
    }
  }
  /// States that the datagram was sent in time to a plain UDP socket. Unless a copy is confirmed,
  /// it is logged as `forwarded` when the last copy is destroyed. The release is as for
  /// mark_unknown.
  void mark_forwarded() const { mark_unknown(Disposition::forwarded); }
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
    return is_pending() && state_->use_count() == 1 && !state_->may_have_passed_on();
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
  /// How a copy delays the release.
  enum class Role : std::uint8_t { none, reader, sent };

  struct State : boost::intrusive_ref_counter<State, boost::thread_unsafe_counter> {
    State(ForwardingReceiver& source, const DeliveryId& delivery_id)
        : receiver(&source), release_receiver(&source), id(delivery_id) {}
    State(const State&) = delete;
    State& operator=(const State&) = delete;
    ~State() { settle_datagram(unconfirmed_disposition); }

    void settle_datagram(Disposition disposition) {
      if (receiver != nullptr) {
        if (drop_count && !is_success(disposition) && disposition != Disposition::relayed) {
          ++*drop_count;
        }
        if (observer) {
          observer(disposition);
        }
        std::exchange(receiver, nullptr)->settle_datagram(id, disposition);
      }
    }

    [[nodiscard]] bool may_have_passed_on() const {
      return unconfirmed_disposition != Disposition::dropped &&
             unconfirmed_disposition != Disposition::unread;
    }

    /// `is_missed` is true if a reader's copy has just ended without a confirmation.
    void update_release(bool is_missed) {
      if (release_receiver == nullptr || reader_count > 0 || (sent_count > 0 && !is_confirmed)) {
        return;
      }
      auto result = endpoint::ReadResult::read;
      if (is_missed && is_confirmed) {
        result =
            has_stalled_reader ? endpoint::ReadResult::missed : endpoint::ReadResult::partly_read;
      } else if (is_missed && !may_have_passed_on()) {
        // The copies besides the one that has missed it are those of a relay.
        result = use_count() > 1 && !has_stalled_reader ? endpoint::ReadResult::relayed
                                                        : endpoint::ReadResult::missed;
      }
      std::exchange(release_receiver, nullptr)->release_datagram(id, result);
    }

    ForwardingReceiver* receiver;          ///< Null once the datagram is settled.
    ForwardingReceiver* release_receiver;  ///< Null once the datagram is released.
    DeliveryId id;
    int reader_count = 0;  ///< Of the copies with Role::reader.
    int sent_count = 0;    ///< Of the copies with Role::sent.
    bool is_confirmed = false;
    bool has_stalled_reader = false;
    Disposition unconfirmed_disposition = Disposition::dropped;
    std::shared_ptr<std::uint64_t> drop_count;
    std::function<void(Disposition)> observer;
  };

  Receipt(boost::intrusive_ptr<State> state, Role role) : state_(std::move(state)) {
    set_role(role);
  }

  void set_role(Role role) const {
    if (role != role_) {
      state_->reader_count += int{role == Role::reader} - int{role_ == Role::reader};
      state_->sent_count += int{role == Role::sent} - int{role_ == Role::sent};
      role_ = role;
    }
  }

  boost::intrusive_ptr<State> state_;
  mutable Role role_ = Role::none;  ///< Always `none` without `state_`.
};

}  // namespace mpdgram::api
