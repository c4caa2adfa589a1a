#pragma once

// What both elements have in common: their first properties, and the client that those select.

#include <gst/gst.h>

#include <memory>
#include <string>

#include "mpdgram/client.h"

GST_DEBUG_CATEGORY_EXTERN(mpdgram_debug_category);
#define GST_CAT_DEFAULT mpdgram_debug_category

namespace mpdgram::gstreamer {

/// For a property that an element reads when it starts.
inline constexpr auto kSettingFlags = static_cast<GParamFlags>(
    G_PARAM_READWRITE | G_PARAM_CONSTRUCT | G_PARAM_STATIC_STRINGS | GST_PARAM_MUTABLE_READY);

struct ChannelSettings {
  enum Property : guint { socket_property = 1, robot_property, channel_property, next_property };

  std::string socket_path;
  std::string robot_name;
  ChannelId channel = 0;

  static void install_properties(GObjectClass* object_class, const char* default_socket_path);
  void set_property(guint property, const GValue* value);
  void get_property(guint property, GValue* value) const;
};

[[nodiscard]] ClientConfig make_client_config(const ChannelSettings& settings);
/// Returns null after it has posted an error message on `element`.
[[nodiscard]] std::unique_ptr<Client> open_channel_client(GstElement* element,
                                                          const ChannelSettings& settings);
[[nodiscard]] inline bool lacks_robot_name(const Client& client, const ChannelSettings& settings) {
  return client.is_gateway_client() && settings.robot_name.empty();
}
/// Returns false after it has posted the error of `result`.
[[nodiscard]] bool check_result(GstElement* element, const Result<void>& result);
void post_missing_robot_error(GstElement* element);
/// Returns nothing if the robot of `settings` has never been connected.
[[nodiscard]] std::optional<PeerId> find_channel_peer(const Client& client,
                                                      const ChannelSettings& settings);
/// Returns sentences that explain why `client` has no connection for the stream of `settings`.
[[nodiscard]] std::string describe_missing_connection(const Client& client,
                                                      const ChannelSettings& settings);
void post_warning(GstElement* element, const std::string& text);

}  // namespace mpdgram::gstreamer
