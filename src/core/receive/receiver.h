#pragma once

#include "core/path/connection_context.h"
#include "core/path/packets.h"
#include "core/receive/delivery_ledger.h"
#include "core/receive/loss_timer.h"
#include "core/receive/reassembler.h"

namespace mpdgram::receive {

/// Hands a connection's incoming datagrams to the application, in order and on time, and accounts
/// for every sequence number as a delivery or a gap.
class Receiver {
 public:
  Receiver(path::ConnectionContext& context, const path::Paths& paths, DeliveryLedger& ledger);

  /// `packet` has a datagram sequence number.
  void handle_datagram(TimePoint now, const path::IncomingPacket& packet,
                       const wire::DatagramOption& option, estimation::PeerTime send_time,
                       Duration reorder_tolerance);
  void handle_progress(TimePoint now, const wire::SenderProgress& progress);
  /// Gives up at `time` on the datagrams before `end` that are still missing then.
  void limit_wait(TimePoint now, SequenceNumber end, TimePoint time) {
    buffer_.expect_datagrams(now, end, time);
  }
  /// While the endpoint is overloaded, the wait for a missing datagram ends earlier, so that the
  /// datagrams behind it do not expire before a late timer releases them.
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }
  /// The wait also ends `delay` earlier, so that those datagrams can still cross a second leg.
  void set_relay_delay(Duration delay) { relay_delay_ = delay; }
  [[nodiscard]] LossTimer& get_loss_timer() { return loss_timer_; }
  void handle_timeout(TimePoint now);
  [[nodiscard]] std::optional<Datagram> receive(TimePoint now);
  /// Like receive, but the datagram is neither a delivery nor a gap until settle_datagram.
  [[nodiscard]] std::optional<Datagram> take_datagram(TimePoint now);
  void settle_datagram(SequenceNumber sequence, Disposition disposition);
  [[nodiscard]] bool has_unsettled_datagrams() const { return ledger_.has_unsettled_ranges(); }
  /// Turns the buffered datagrams and all later ones into gaps.
  void stop_receiving();

  [[nodiscard]] bool is_readable() const { return buffer_.is_readable(); }
  /// Returns false if no datagram is known to be missing, and no message is stored.
  [[nodiscard]] bool is_waiting() const { return buffer_.is_waiting() || !reassembler_.is_empty(); }
  [[nodiscard]] TimePoint get_next_timeout() const {
    return is_waiting() ? get_wait_timeout() : kNever;
  }

  /// Returns how many datagrams were lost or late, without those that were taken and then dropped.
  [[nodiscard]] std::uint64_t get_gap_count() const { return gap_count_; }
  [[nodiscard]] const reorder::ReorderBuffer& get_buffer() const { return buffer_; }
  void prefetch_own_state() const {
    prefetch_members<&Receiver::gap_count_, &Receiver::buffer_>(*this);
    reassembler_.prefetch_state();
  }
  void prefetch_state() const { buffer_.prefetch_state(); }

 private:
  /// Buffers `payload`, which is a `fragment` of `datagram`, or returns why it was dropped.
  std::optional<DropReason> store_fragment(TimePoint now, SequenceNumber sequence, Payload payload,
                                           const wire::Fragment& fragment,
                                           reorder::BufferedDatagram&& datagram,
                                           const reorder::PathHints& hints);
  /// Returns the next datagram, which the caller must append to the ledger, after reporting the gap
  /// before it.
  [[nodiscard]] std::optional<Datagram> pop_datagram(TimePoint now);
  /// Turns `datagram` and its successors on kReservedChannel into gaps, and sets it to the next
  /// one.
  void skip_reserved_datagrams(TimePoint now, std::optional<Datagram>& datagram);
  [[nodiscard]] TimePoint get_wait_timeout() const;
  /// Returns when the wait for the predecessors of a datagram with `deadline` ends at the latest.
  [[nodiscard]] TimePoint compute_wait_end(TimePoint now, TimePoint deadline) const;
  [[nodiscard]] TimePoint compute_loss_time(const reorder::MissingDatagram& missing) const;
  /// Reports the sequence numbers before `end` that the ledger lacks as a gap, and frees the
  /// messages that the buffer has passed.
  void report_gap_until(SequenceNumber end);
  void discard_if_stopped();
  void count_drops(DropReason reason, std::uint64_t count);

  std::uint64_t gap_count_ = 0;
  path::ConnectionContext& context_;
  DeliveryLedger& ledger_;
  Duration relay_delay_{};
  bool is_stopped_ = false;
  bool is_overloaded_ = false;
  TimePoint loss_check_time_ = kDistantPast;  ///< The earliest next use of `loss_timer_`.
  reorder::ReorderBuffer buffer_;
  Reassembler reassembler_{context_.endpoint.payload_pool, context_.endpoint.reassembly_size};
  LossTimer loss_timer_;
};

}  // namespace mpdgram::receive
