#pragma once

#include "api/adapter.h"

namespace mpdgram::takeover {

/// Its endpoint has no network, and so refuses whatever the takeover logic sends.
class OfflineDriver final : public driver::Driver {
 public:
  explicit OfflineDriver(const TimePoint& now) : now_(now) {}

  [[nodiscard]] TimePoint get_time() const override { return now_; }
  [[nodiscard]] int get_descriptor() const override { return -1; }
  void process() override {}
  void flush() override {}

 private:
  const TimePoint& now_;
};

inline PrivateKey make_key(std::uint8_t seed) {
  PrivateKey key;
  SeededRandomSource{seed}.fill_bytes(key.bytes);
  return key;
}

/// A robot's endpoint with an OfflineDriver.
class OfflineRobot {
 public:
  /// `now` must outlive this object.
  explicit OfflineRobot(const TimePoint& now)
      : core_(robot::make_robot_core(now, {make_key(1), {{"g", derive_public_key(make_key(3))}}},
                                     random_)
                  .value()),
        endpoint_(api::make_robot_adapter(*core_, paths_, std::make_unique<OfflineDriver>(now))) {}

  [[nodiscard]] api::InternalRobot& get_endpoint() { return *endpoint_; }
  [[nodiscard]] robot::RobotCore& get_core() { return *core_; }

 private:
  SeededRandomSource random_{1};
  std::unique_ptr<robot::RobotCore> core_;
  paths::PathRegistry paths_{*core_};
  std::unique_ptr<api::InternalRobot> endpoint_;
};

/// An operator's endpoint with an OfflineDriver and two gateways.
class OfflineStation {
 public:
  /// `now` must outlive this object.
  explicit OfflineStation(const TimePoint& now) {
    const std::vector<GatewayAddress> gateways{{derive_public_key(make_key(3)), "g:7000"},
                                               {derive_public_key(make_key(4)), "h:7000"}};
    robot::RobotCoreConfig config{.private_key = make_key(1),
                                  .membership = std::make_shared<membership::Membership>(
                                      gateways, membership::FleetIdentity{})};
    for (const GatewayAddress& gateway : gateways) {
      config.gateways.push_back({gateway.address, gateway.public_key});
    }
    core_ = station::make_station_core(now, config, random_).value();
    endpoint_ = api::make_station_adapter(*core_, std::make_unique<OfflineDriver>(now));
  }

  [[nodiscard]] api::InternalStation& get_endpoint() { return *endpoint_; }

 private:
  SeededRandomSource random_{1};
  std::unique_ptr<station::StationCore> core_;
  std::unique_ptr<api::InternalStation> endpoint_;
};

}  // namespace mpdgram::takeover
