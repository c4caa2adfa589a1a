#include "lab/process/port_reservation.h"

#include <set>
#include <vector>

#include <gtest/gtest.h>

namespace mpdgram::process {
namespace {

// Among this many random ports, two would be equal with a probability above 99.9%.
TEST(PortReservationTest, PortsAreDistinctAndNotEphemeral) {
  const std::vector<PortReservation> reservations(600);
  std::set<std::uint16_t> ports;
  for (const PortReservation& reservation : reservations) {
    ports.insert(reservation.get_address().port);
  }
  constexpr std::uint16_t kFirstEphemeralPort = 32768;
  EXPECT_EQ(ports.size(), reservations.size());
  EXPECT_LT(*ports.rbegin(), kFirstEphemeralPort);
}

}  // namespace
}  // namespace mpdgram::process
