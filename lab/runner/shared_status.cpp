#include "lab/runner/shared_status.h"

#include <memory>

#include <boost/interprocess/anonymous_shared_memory.hpp>

#include "lab/application/test_application.h"

namespace mpdgram::runner {

static_assert(std::atomic<history::TrueTime>::is_always_lock_free,
              "a lock is local to one process");

SharedStatus::SharedStatus(const scenario::Scenario& scenario)
    : robot_count_(scenario.robot_count),
      run_duration_(scenario.duration + application::kDrainDuration),
      region_(boost::interprocess::anonymous_shared_memory(
          sizeof(Header) + sizeof(EndpointStatus) * (robot_count_ + scenario.gateway_count))),
      header_(std::construct_at(static_cast<Header*>(region_.get_address()))),
      endpoints_(reinterpret_cast<EndpointStatus*>(header_ + 1),
                 robot_count_ + scenario.gateway_count) {
  std::ranges::uninitialized_value_construct(endpoints_);
}

history::TrueTime SharedStatus::get_end_time() const {
  const history::TrueTime start = get_traffic_start();
  return start == history::kEndOfTime ? start : start + run_duration_;
}

}  // namespace mpdgram::runner
