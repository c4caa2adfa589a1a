#pragma once

#include "api/internal_endpoint.h"

namespace mpdgram::takeover {

/// One link of an operator's endpoint. api::InternalStation documents the functions.
class LinkEndpoint {
 public:
  LinkEndpoint(api::InternalStation& station, LinkId id) : station_(station), id_(id) {}

  [[nodiscard]] api::InternalStation& get_station() const { return station_; }
  [[nodiscard]] LinkId get_id() const { return id_; }
  [[nodiscard]] TimePoint get_time() const { return station_.get_time(); }
  [[nodiscard]] LinkStatus get_status() const { return station_.get_link_status(id_); }
  [[nodiscard]] SendRate get_send_rate() const { return station_.get_send_rate(id_); }
  [[nodiscard]] bool has_queued_datagrams() const { return station_.has_queued_datagrams(id_); }
  [[nodiscard]] SendResult send_batch(Batch batch, const SendOptions& options) const {
    return station_.send_batch(id_, batch, options);
  }
  void report_loss(Epoch epoch, SequenceNumber first_sequence, std::uint64_t count) const {
    station_.report_loss(id_, epoch, first_sequence, count);
  }
  void inherit_paths(const LinkEndpoint& previous) const {
    station_.inherit_paths(id_, previous.id_);
  }
  void record_event(const EventRecord& record) const {
    station_.record_event(get_status().gateway, record);
  }

 private:
  api::InternalStation& station_;
  LinkId id_;
};

}  // namespace mpdgram::takeover
