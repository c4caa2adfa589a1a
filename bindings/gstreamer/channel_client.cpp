#include "bindings/gstreamer/channel_client.h"

#include "bindings/gstreamer/video_types.h"

GST_DEBUG_CATEGORY(mpdgram_debug_category);

namespace mpdgram::gstreamer {
namespace {

/// The daemons reserve channel 255.
constexpr guint kMaxChannel = 254;
constexpr const char* kMissingRobotText =
    "The daemon is a gateway, so the property `robot` must name a robot.";

std::string get_string(const GValue* value) {
  const gchar* const text = g_value_get_string(value);
  return text != nullptr ? text : "";
}

}  // namespace

void ChannelSettings::install_properties(GObjectClass* object_class,
                                         const char* default_socket_path) {
  g_object_class_install_property(
      object_class, socket_property,
      g_param_spec_string("socket", "Socket", "The daemon's client socket or state directory",
                          default_socket_path, kSettingFlags));
  g_object_class_install_property(
      object_class, robot_property,
      g_param_spec_string("robot", "Robot", "The robot's name, if the daemon is a gateway", "",
                          kSettingFlags));
  g_object_class_install_property(
      object_class, channel_property,
      g_param_spec_uint("channel", "Channel", "The channel of the frames and keyframe requests", 0,
                        kMaxChannel, 0, kSettingFlags));
}

void ChannelSettings::set_property(guint property, const GValue* value) {
  if (property == channel_property) {
    channel = static_cast<ChannelId>(g_value_get_uint(value));
  } else {
    (property == socket_property ? socket_path : robot_name) = get_string(value);
  }
}

void ChannelSettings::get_property(guint property, GValue* value) const {
  if (property == channel_property) {
    g_value_set_uint(value, channel);
  } else {
    g_value_set_string(value, (property == socket_property ? socket_path : robot_name).c_str());
  }
}

ClientConfig make_client_config(const ChannelSettings& settings) {
  ClientConfig config{.socket_path = settings.socket_path,
                      .channels = {settings.channel},
                      .allows_absent_daemon = true};
  if (!settings.robot_name.empty()) {
    config.robots = {settings.robot_name};
  }
  return config;
}

std::unique_ptr<Client> open_channel_client(GstElement* element, const ChannelSettings& settings) {
  auto client = open_client(make_client_config(settings));
  if (!client) {
    GST_ELEMENT_ERROR(element, RESOURCE, OPEN_READ_WRITE, ("%s", client.error().message.c_str()),
                      ("The property `socket` selects the daemon."));
    return nullptr;
  }
  if (lacks_robot_name(**client, settings)) {
    post_missing_robot_error(element);
    return nullptr;
  }
  return std::move(*client);
}

bool check_result(GstElement* element, const Result<void>& result) {
  if (!result) {
    GST_ELEMENT_ERROR(element, RESOURCE, FAILED, ("%s", result.error().message.c_str()), (nullptr));
  }
  return result.has_value();
}

void post_missing_robot_error(GstElement* element) {
  GST_ELEMENT_ERROR(element, RESOURCE, SETTINGS, ("%s", kMissingRobotText), (nullptr));
}

std::optional<PeerId> find_channel_peer(const Client& client, const ChannelSettings& settings) {
  return settings.robot_name.empty() ? kDefaultPeer : client.find_peer(settings.robot_name);
}

std::string describe_missing_connection(const Client& client, const ChannelSettings& settings) {
  if (const auto attachment = client.check_attachment(); !attachment) {
    return "The element " + attachment.error().message +
           ". The property `socket` selects the daemon.";
  }
  if (!client.is_gateway_client()) {
    return describe_stall(StallCause::not_connected);
  }
  return settings.robot_name.empty()
             ? kMissingRobotText
             : "The robot " + settings.robot_name + " is not connected to this gateway.";
}

void post_warning(GstElement* element, const std::string& text) {
  GST_ELEMENT_WARNING(element, STREAM, FAILED, ("%s", text.c_str()), (nullptr));
}

}  // namespace mpdgram::gstreamer
