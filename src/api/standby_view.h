#pragma once

#include "mpdgram/gateway.h"

namespace mpdgram::api {

/// Shows a relay the robots that are about to connect. Every Gateway of this library implements it.
class StandbyView {
 public:
  virtual ~StandbyView() = default;

  /// Returns true if `robot` has completed a handshake, and has not yet decided to move here.
  [[nodiscard]] virtual bool has_standby(PeerId robot) const = 0;
};

[[nodiscard]] inline const StandbyView& get_standby_view(const Gateway& gateway) {
  return dynamic_cast<const StandbyView&>(gateway);
}

}  // namespace mpdgram::api
