#include "bindings/gstreamer/sink.h"

#include <gst/video/video.h>
#include <poll.h>

#include <functional>

#include "bindings/gstreamer/upstream_pad.h"
#include "bindings/gstreamer/video_types.h"

namespace mpdgram::gstreamer {
namespace {

using std::chrono::milliseconds;

/// No camera and encoder that are fit for driving take this long.
constexpr Duration kLongPipelineDelay = milliseconds{500};

Duration get_timestamp_age(GstBaseSink* element, GstClockTime timestamp) {
  const GstClockTime now = gst_element_get_current_running_time(GST_ELEMENT(element));
  const auto time = to_running_time(element->segment, timestamp);
  return GST_CLOCK_TIME_IS_VALID(now) && time ? Duration{now} - *time : Duration::zero();
}

/// Returns the sum of the pads' running time offsets from `sink_pad` up to the nearest encoder.
gint64 sum_pad_offsets(GstPad* sink_pad) {
  gint64 sum = 0;
  for (Owned<GstPad> pad{gst_pad_get_peer(sink_pad)}; pad; pad = get_upstream_pad(pad.get())) {
    const Owned<GstPad> peer{gst_pad_get_peer(pad.get())};
    sum += gst_pad_get_offset(pad.get()) + (peer ? gst_pad_get_offset(peer.get()) : 0);
    if (const Owned<GstElement> element{gst_pad_get_parent_element(pad.get())};
        GST_IS_VIDEO_ENCODER(element.get())) {
      break;
    }
  }
  return sum;
}

std::uint64_t draw_first_frame_number() { return (std::uint64_t{g_random_int()} + 1) << 30U; }

}  // namespace

Duration get_buffer_age(GstBaseSink* element, GstBuffer* buffer) {
  return get_timestamp_age(element, GST_BUFFER_DTS_OR_PTS(buffer));
}

bool is_upstream_live(GstBaseSink* element) {
  const Owned<GstPad> source_pad{gst_pad_get_peer(element->sinkpad)};
  return source_pad && is_stream_live(source_pad.get());
}

Sink::Sink(GstBaseSink* element, std::unique_ptr<Client> client, SinkSettings settings,
           SinkStatus& status)
    : element_(element),
      settings_(std::move(settings)),
      status_(status),
      lag_meter_(element->sinkpad),
      client_(std::move(client)),
      sender_(*client_, settings_, draw_first_frame_number()) {
  // A pipeline starts from its sinks, so the encoder still accepts every setting.
  if (const auto encoder = EncoderControl::find_upstream(element->sinkpad)) {
    configure_encoder(*encoder);
  }
}

Result<void> Sink::start_feedback() {
  return feedback_thread_.start(std::bind_front(&Sink::run_feedback_loop, this));
}

Sink::~Sink() {
  feedback_thread_.stop();
  client_->close();  // A forked child's copy would otherwise stay attached.
}

void Sink::configure_encoder(const EncoderControl& encoder) const {
  encoder.apply_default_settings(get_max_bitrate(&encoder));
  encoder.limit_slice_size(settings_.sends_slices ? kMaxSliceSize : 0);
  if (encoder.disable_intra_refresh()) {
    post_warning(GST_ELEMENT(element_),
                 std::string{"Turned off `intra-refresh` of "} + encoder.get_name() +
                     ", with which it makes no keyframe that a viewer can start from.");
  }
}

std::uint64_t Sink::get_max_bitrate(const EncoderControl* encoder) const {
  return settings_.max_bitrate == 0 && encoder != nullptr ? encoder->get_bitrate()
                                                          : settings_.max_bitrate;
}

void Sink::set_caps(const GstCaps* caps) {
  caps_ = Owned<gchar>{gst_caps_to_string(caps)}.get();
  if (std::string format = describe_coding_format(caps); format != coding_format_) {
    coding_format_ = std::move(format);
    parser_ = make_frame_parser(caps);
  }
}

void Sink::attach_encoder() {
  std::uint64_t max_bitrate = settings_.max_bitrate;
  bool restarts_at_change = false;
  std::shared_ptr<const EncoderInput> input;
  if (auto encoder = EncoderControl::find_upstream(element_->sinkpad)) {
    if (get_max_bitrate(&*encoder) == 0) {
      post_warning(GST_ELEMENT(element_),
                   std::string{"The bit rate does not follow the network, because "} +
                       encoder->get_name() + " has none set. Set its `" +
                       encoder->get_traits().bitrate_property + "`, or the sink's `max-bitrate`.");
    }
    restarts_at_change = encoder->get_traits().restarts_at_change;
    input = EncoderInput::attach(std::move(*encoder));
    max_bitrate = max_bitrate > 0 ? max_bitrate : input->get_configured_bitrate();
  }
  const bool is_new_input = attached_inputs_.insert(input).second;
  const std::scoped_lock lock{mutex_};
  if (!is_new_input && input == encoder_input_) {
    return;
  }
  restarts_at_change_ = restarts_at_change;
  encoder_input_ = std::move(input);
  bitrate_limit_ = 0;
  if (max_bitrate > 0) {
    sender_.start_rate_control({settings_.min_bitrate, max_bitrate, restarts_at_change_});
  }
}

void Sink::follow_bitrate_limit() {
  const std::uint64_t limit = encoder_input_ ? encoder_input_->get_bitrate_limit() : 0;
  if (std::exchange(bitrate_limit_, limit) != limit && limit > 0) {
    const std::uint64_t max_bitrate =
        settings_.max_bitrate > 0 ? std::min(settings_.max_bitrate, limit) : limit;
    sender_.start_rate_control({settings_.min_bitrate, max_bitrate, restarts_at_change_});
  }
}

Duration Sink::update_paused_duration(GstBuffer* buffer) {
  GstElement* const element = GST_ELEMENT(element_);
  const Duration duration = pauses_.update_base_time(Duration{gst_element_get_base_time(element)});
  if (duration > Duration::zero() && is_upstream_live(element_)) {
    // Lagging timestamps were behind the running time at the pause. The margin is for their jitter.
    const Duration lag = previous_lag_ > kLongPipelineDelay && lag_meter_.is_at_source()
                             ? previous_lag_ - kLongPipelineDelay
                             : Duration::zero();
    pauses_.add_pause(Duration{gst_element_get_current_running_time(element)} - lag, duration);
  }
  if (const Duration lag = lag_meter_.get_lag(); lag != Duration::max()) {
    previous_lag_ = lag;
  }
  const auto time = to_running_time(element_->segment, GST_BUFFER_DTS_OR_PTS(buffer));
  return time ? pauses_.get_paused_duration_since(*time) : Duration::zero();
}

Sink::FrameAge Sink::update_frame_age(GstBuffer* buffer, Duration paused_duration) {
  Duration age = get_buffer_age(element_, buffer);
  if (age < Duration::zero() && !is_upstream_live(element_)) {
    age = Duration::zero();
  }
  age += paused_duration;
  const Duration usual_age = delay_estimator_.update_delay(age);
  // Live timestamps that are ahead of the clock still show the time spent in the pipeline.
  const Duration lead = std::max(
      -usual_age, lag_meter_.get_lead(to_running_time(element_->segment, GST_BUFFER_PTS(buffer))));
  return {age + lead, usual_age + lead, lead};
}

GstFlowReturn Sink::send_buffer(GstBuffer* buffer) {
  // The caps have these too, and theoradec fails if a loss leaves it only some of the buffers.
  if (GST_BUFFER_FLAG_IS_SET(buffer, GST_BUFFER_FLAG_HEADER) &&
      caps_.starts_with("video/x-theora") && caps_.find("streamheader") != std::string::npos) {
    return GST_FLOW_OK;
  }
  GstMapInfo map;
  if (gst_buffer_map(buffer, &map, GST_MAP_READ) == FALSE) {
    GST_ELEMENT_ERROR(element_, RESOURCE, READ, ("Cannot map a buffer."), (nullptr));
    return GST_FLOW_ERROR;
  }
  const Payload frame = std::as_bytes(std::span{map.data, map.size});
  FrameDependencies dependencies =
      parser_ ? parser_->parse_frame(frame)
              : FrameDependencies{!GST_BUFFER_FLAG_IS_SET(buffer, GST_BUFFER_FLAG_DELTA_UNIT)};
  dependencies.is_keyframe &= !dependencies.lacks_parameter_sets;
  dependencies.layout.format_checksum += dependencies.is_keyframe ? g_str_hash(caps_.c_str()) : 0;
  const Duration paused_duration = update_paused_duration(buffer);
  const auto [age, usual_age, lead] = update_frame_age(buffer, paused_duration);
  const bool is_stale =
      usual_age - lag_meter_.get_lag() > std::max(kLongPipelineDelay, settings_.lifetime);
  const FrameMessage message{
      .type = dependencies.is_keyframe ? MessageType::keyframe : MessageType::delta_frame,
      .is_reference = dependencies.is_reference,
      .pipeline_delay = get_timestamp_age(element_, GST_BUFFER_PTS(buffer)) + lead +
                        paused_duration - (age - usual_age),
      .presentation_time = to_running_time(element_->segment, GST_BUFFER_PTS(buffer)),
      .decode_time = to_running_time(element_->segment, GST_BUFFER_DTS(buffer)),
      .caps = dependencies.is_keyframe ? caps_ : std::string_view{},
      .preamble = dependencies.preamble,
      .frame = frame};
  {
    const std::scoped_lock lock{mutex_};
    if (GST_BUFFER_IS_DISCONT(buffer) || dependencies.lacks_parameter_sets) {
      sender_.handle_discontinuity();
    }
    if (dependencies.lacks_parameter_sets && encoder_input_ && restarts_at_change_) {
      encoder_input_->set_bitrate(status_.target_bitrate);  // The restart writes them again.
    }
    sender_.send_frame(message, is_stale ? age : age - usual_age, dependencies.layout);
    update_frame_skipping();
  }
  gst_buffer_unmap(buffer, &map);
  status_.pipeline_delay = usual_age;
  if (usual_age > kLongPipelineDelay && !std::exchange(has_warned_of_delay_, true)) {
    post_warning(GST_ELEMENT(element_),
                 "Frames reach the sink " + std::to_string(usual_age / milliseconds{1}) +
                     " ms after their timestamps. The encoder holds them (x264enc does without "
                     "tune=zerolatency), a queue is full, or the timestamps lag the clock. Frames "
                     "that are held for longer than both 500 ms and `lifetime` are dropped.");
  }
  // A stream's first buffer shows that the pipeline is linked, and that the encoder is running.
  if (!std::exchange(has_buffer_, true)) {
    attach_encoder();
  }
  return GST_FLOW_OK;
}

void Sink::handle_flush() {
  has_ended_ = false;
  pauses_ = {};
  const std::scoped_lock lock{mutex_};
  sender_.handle_discontinuity();
}

// Until its sink has had a buffer, a pipeline may not even start the sink's change to PLAYING.
bool Sink::expects_input() const {
  Owned<GstObject> pipeline;
  GstObject* object = GST_OBJECT(element_);
  while (GstObject* const parent = gst_object_get_parent(object)) {
    pipeline.reset(parent);
    object = parent;
  }
  GST_OBJECT_LOCK(object);
  const GstState target_state = GST_STATE_TARGET(object);
  GST_OBJECT_UNLOCK(object);
  return target_state == GST_STATE_PLAYING && !has_ended_;
}

void Sink::run_feedback_loop(const std::stop_token& stop_token) {
  pollfd request{.fd = client_->get_descriptor(), .events = POLLIN};
  while (!stop_token.stop_requested()) {
    poll(&request, 1, static_cast<int>(process_feedback() / milliseconds{1}));
  }
}

Duration Sink::process_feedback() {
  const bool is_playing = expects_input();
  std::unique_lock lock{mutex_};
  if (is_playing) {
    sender_.expect_input();
  } else {
    sender_.handle_pause();
  }
  follow_bitrate_limit();
  const EncoderInput* const input = encoder_input_.get();
  const EncoderRequests requests = sender_.process_feedback();
  update_frame_skipping();
  std::optional<std::string> warning;
  if (const auto cause = sender_.get_stall_cause()) {
    warning = warner_.poll_warning(*cause, *client_, settings_);
  } else if (!sender_.is_recovering()) {
    warner_.end_stall();
  }
  const Duration poll_interval = sender_.get_poll_interval();
  lock.unlock();
  if (requests.bitrate) {
    set_bitrate(input, *requests.bitrate);
  }
  if (requests.is_keyframe_due) {
    request_keyframe(input);
  }
  if (warning) {
    post_warning(GST_ELEMENT(element_), *warning);
  }
  return poll_interval;
}

void Sink::update_frame_skipping() const {
  if (encoder_input_) {
    encoder_input_->drop_frames_for(sender_.get_skip_duration());
  }
}

void Sink::request_keyframe(const EncoderInput* input) const {
  GST_DEBUG_OBJECT(element_, "requesting a keyframe");
  GstEvent* const event = gst_video_event_new_upstream_force_key_unit(GST_CLOCK_TIME_NONE, TRUE, 0);
  // GStreamer subtracts the pads' offsets even from GST_CLOCK_TIME_NONE, which then means never.
  gst_event_set_running_time_offset(event, sum_pad_offsets(element_->sinkpad));
  gst_pad_push_event(element_->sinkpad, event);
  if (input != nullptr) {
    input->request_keyframe();
  }
}

void Sink::set_bitrate(const EncoderInput* input, std::uint64_t bitrate) const {
  GST_DEBUG_OBJECT(element_, "setting the bit rate to %" G_GUINT64_FORMAT, bitrate);
  if (input != nullptr) {
    input->set_bitrate(bitrate);
  }
  status_.target_bitrate = bitrate;
  g_object_notify(G_OBJECT(element_), "target-bitrate");
}

}  // namespace mpdgram::gstreamer
