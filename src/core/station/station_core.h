#pragma once

#include "base/link_id.h"
#include "core/robot/robot_core.h"

namespace mpdgram::station {

/// The core of an operator's endpoint. It keeps a link to each gateway: one connection, or the
/// handshakes for one. A gateway that gets a new key or address has a new PeerId and the same link.
///
/// api::InternalStation documents the functions.
class StationCore : public robot::InitiatorCore {
 public:
  [[nodiscard]] virtual std::size_t get_link_count() const = 0;
  [[nodiscard]] virtual LinkId get_link_id(PeerId gateway) const = 0;
  [[nodiscard]] virtual LinkStatus get_link_status(TimePoint now, LinkId link) const = 0;
  [[nodiscard]] virtual SendResult send_batch(TimePoint now, LinkId link, Batch batch,
                                              const SendOptions& options) = 0;
  [[nodiscard]] virtual SendRate get_send_rate(TimePoint now, LinkId link) const = 0;
  [[nodiscard]] virtual bool has_queued_datagrams(LinkId link) const = 0;
  virtual void report_loss(TimePoint now, LinkId link, Epoch epoch, SequenceNumber first_sequence,
                           std::uint64_t count) = 0;
  virtual void inherit_paths(TimePoint now, LinkId link, LinkId previous) = 0;
  virtual void set_relay_delay(Duration delay) = 0;
  virtual void set_observing_only(TimePoint now, bool is_observing_only) = 0;
  virtual std::vector<std::byte> exchange_credential(TimePoint now, Payload credential) = 0;
};

/// `config.membership` must be set, and `random` must outlive the core.
[[nodiscard]] Result<std::unique_ptr<StationCore>> make_station_core(TimePoint now,
                                                                     robot::RobotCoreConfig config,
                                                                     RandomSource& random);

}  // namespace mpdgram::station
