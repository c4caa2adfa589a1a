#include "core/path/arrival_log.h"

namespace mpdgram::path {

using wire::kMaxArrivalAges;

void ArrivalLog::add_arrival(PacketNumber number, TimePoint arrival_time) {
  if (end_ == 0) {
    first_unrepeated_ = first_unreported_ = end_ = number;
  }
  if (number + kMaxArrivalAges < end_) {
    return;
  }
  for (PacketNumber missing = end_; missing < std::min(number, end_ + kMaxArrivalAges); ++missing) {
    arrival_times_[missing % kMaxArrivalAges] = kDistantPast;
    ++request_count_;  // A missing packet also takes a position in the report.
  }
  arrival_times_[number % kMaxArrivalAges] = arrival_time;
  end_ = std::max(end_, number + 1);
}

wire::ArrivalAges ArrivalLog::make_ages(TimePoint now, PacketNumber greatest_received) const {
  const std::size_t count =
      has_unreported() ? std::min(greatest_received + 1 - first_unrepeated_, kMaxArrivalAges) : 0;
  wire::ArrivalAges ages(count, boost::container::default_init);
  for (PacketNumber number = greatest_received; wire::ArrivalAgeTicks & age : ages) {
    const TimePoint time = number < end_ ? arrival_times_[number % kMaxArrivalAges] : kDistantPast;
    age = std::chrono::duration_cast<wire::ArrivalAgeTicks>(
        std::clamp<Duration>(now - time, Duration::zero(), wire::kUnknownArrivalAge));
    --number;
  }
  return ages;
}

void ArrivalLog::handle_report_sent() {
  first_unrepeated_ = std::exchange(first_unreported_, end_);
  request_count_ = 0;
}

}  // namespace mpdgram::path
