#include "core/path/congestion/controller.h"

#include "core/path/congestion/ccid2.h"
#include "core/path/congestion/delay_target.h"

namespace mpdgram::congestion {

std::unique_ptr<Controller> make_controller(CongestionKind kind, Mechanisms mechanisms) {
  if (kind == CongestionKind::ccid2) {
    return std::make_unique<Ccid2>();
  }
  return std::make_unique<DelayTarget>(mechanisms);
}

}  // namespace mpdgram::congestion
