#pragma once

#include <functional>
#include <stop_token>
#include <string>
#include <utility>

#include <glib.h>

#include "mpdgram/result.h"

namespace mpdgram::gstreamer {

/// Like std::jthread, but a failed start throws nothing. In a process that has loaded GStreamer's
/// libunwind beside libgcc, as Python does, the plugin cannot catch an exception.
class ElementThread {
 public:
  ElementThread() = default;
  ElementThread(const ElementThread&) = delete;
  ElementThread& operator=(const ElementThread&) = delete;
  ~ElementThread() { stop(); }

  /// The thread must not be running.
  [[nodiscard]] Result<void> start(std::function<void(const std::stop_token&)> function) {
    function_ = std::move(function);
    stop_source_ = {};
    GError* error = nullptr;
    thread_ = g_thread_try_new("mpdgram", run_function, this, &error);
    if (thread_ != nullptr) {
      return {};
    }
    const std::string message = std::string{"cannot start a thread: "} + error->message;
    g_error_free(error);
    return tl::unexpected{Error{message, ErrorCode::resource_exhausted}};
  }

  /// Requests the thread's end, and waits for it.
  void stop() {
    if (thread_ != nullptr) {
      stop_source_.request_stop();
      g_thread_join(std::exchange(thread_, nullptr));
    }
  }

 private:
  static gpointer run_function(gpointer self) {
    const auto& thread = *static_cast<ElementThread*>(self);
    thread.function_(thread.stop_source_.get_token());
    return nullptr;
  }

  std::function<void(const std::stop_token&)> function_;
  std::stop_source stop_source_;
  GThread* thread_ = nullptr;
};

}  // namespace mpdgram::gstreamer
