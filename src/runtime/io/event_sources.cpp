#include "runtime/io/event_sources.h"

#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <csignal>

#include "runtime/io/clock.h"

namespace mpdgram::io {

Result<Timer> Timer::open() {
  return adopt_descriptor(timerfd_create(CLOCK_BOOTTIME, TFD_NONBLOCK | TFD_CLOEXEC),
                          "cannot create a timerfd")
      .map([](FileDescriptor descriptor) { return Timer{std::move(descriptor)}; });
}

void Timer::set_expiry(TimePoint now, TimePoint expiry) {
  itimerspec setting{};  // A zero value disarms the timer.
  if (expiry != kNever) {
    setting.it_value = to_timespec(expiry > now ? expiry - now : Duration{1});
  }
  timerfd_settime(descriptor_.get(), 0, &setting, nullptr);
}

Result<Notifier> Notifier::open() {
  return adopt_descriptor(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "cannot create an eventfd")
      .map([](FileDescriptor descriptor) { return Notifier{std::move(descriptor)}; });
}

void Notifier::notify() { eventfd_write(descriptor_.get(), 1); }

void Notifier::clear() {
  eventfd_t count = 0;
  eventfd_read(descriptor_.get(), &count);
}

Result<SignalReader> SignalReader::open(std::initializer_list<int> signal_numbers) {
  sigset_t mask;
  sigemptyset(&mask);
  for (const int signal_number : signal_numbers) {
    sigaddset(&mask, signal_number);
  }
  pthread_sigmask(SIG_BLOCK, &mask, nullptr);
  return adopt_descriptor(signalfd(-1, &mask, SFD_NONBLOCK | SFD_CLOEXEC),
                          "cannot create a signalfd")
      .map([](FileDescriptor descriptor) { return SignalReader{std::move(descriptor)}; });
}

std::optional<int> SignalReader::poll_signal() {
  signalfd_siginfo information{};
  if (read(descriptor_.get(), &information, sizeof(information)) <= 0) {
    return std::nullopt;
  }
  return static_cast<int>(information.ssi_signo);
}

}  // namespace mpdgram::io
