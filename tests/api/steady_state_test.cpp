// Counts the allocations and mutex locks of the thread that drives a robot and a gateway.

#include <pthread.h>

#include <cstdlib>
#include <mutex>

#include <openssl/crypto.h>

#include "api/loopback_fixture.h"

namespace {

thread_local std::size_t operation_count = 0;

void* allocate_counted(void* previous, std::size_t size) {
  ++operation_count;
  return std::realloc(previous, size);
}

bool is_counting_openssl = false;

/// OpenSSL accepts these functions only before its first allocation, which the library causes.
[[gnu::constructor(101)]] void install_openssl_allocator() {
  is_counting_openssl =
      CRYPTO_set_mem_functions(
          [](std::size_t size, const char*, int) { return allocate_counted(nullptr, size); },
          [](void* pointer, std::size_t size, const char*, int) {
            return allocate_counted(pointer, size);
          },
          [](void* pointer, const char*, int) { std::free(pointer); }) == 1;
}

}  // namespace

// The linker's --wrap option redirects the static libraries' calls to these functions.
// NOLINTBEGIN(readability-identifier-naming)
extern "C" {
int __real_pthread_mutex_lock(pthread_mutex_t* mutex);
int __wrap_pthread_mutex_lock(pthread_mutex_t* mutex) {
  ++operation_count;
  return __real_pthread_mutex_lock(mutex);
}

// operator new(std::size_t)
void* __real__Znwm(std::size_t size);
void* __wrap__Znwm(std::size_t size) {
  ++operation_count;
  return __real__Znwm(size);
}
}
// NOLINTEND(readability-identifier-naming)

namespace mpdgram::api {
namespace {

using SteadyStateTest = LoopbackFixture;

TEST_F(SteadyStateTest, CounterDetectsAllocationsAndLocks) {
  ASSERT_TRUE(is_counting_openssl);
  std::mutex mutex;
  operation_count = 0;
  applications.emplace_back();
  OPENSSL_free(OPENSSL_malloc(1));
  const std::scoped_lock lock{mutex};
  EXPECT_EQ(operation_count, 3U);
}

// A log commit, a few times per second, takes a lock. The datagrams between commits must not.
TEST_F(SteadyStateTest, DatagramsCauseNoAllocationAndNoLock) {
  constexpr std::size_t kExpectedRunLength = 200;
  const RobotConfig& config = add_robot();
  Gateway& gateway = start_gateway().get_gateway();
  Robot& robot = connect_robot(config).get_robot();
  const std::vector<std::byte> payload(1200);

  std::size_t run_length = 0;
  const TimePoint deadline = robot.get_time() + std::chrono::seconds{30};
  while (run_length < kExpectedRunLength && robot.get_time() < deadline) {
    operation_count = 0;
    static_cast<void>(robot.send(payload, kLongLifetime));
    gateway.process();
    while (const auto datagram = gateway.receive()) {
      static_cast<void>(gateway.send(datagram->peer, datagram->payload, kLongLifetime));
    }
    robot.process();
    while (robot.receive()) {
      ++run_length;
    }
    while (robot.poll_event() || gateway.poll_event()) {
    }
    run_length = operation_count == 0 ? run_length : 0;
  }
  EXPECT_GE(run_length, kExpectedRunLength);
}

}  // namespace
}  // namespace mpdgram::api
