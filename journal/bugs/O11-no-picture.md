# No picture or recording, no warning, or wrong encoder settings

## Found by

Two models that tested the video elements and the connectors.

## Symptom

- A viewer that started on the gateway during a takeover waited for a periodic keyframe, as did any viewer
  beyond 150 ms RTT.
- The recorder stopped with openh264enc, and a display with `sync=true` showed 12 to 30% of the frames.
- x265 gave no picture after its parameter sets were dropped, and `pngenc` never gave one.
- The sink raised a bit rate that the application had lowered, and left av1enc's keyframe interval at 0.
- A camera without a first frame caused no warning, and `only-when-watched` stayed silent after a move.

## Cause

- The lease refuses a gateway client's keyframe request, and requests had the default lifetime.
- Without `max-bitrate`, openh264enc changes its level with the bit rate. A waiting display blocked the only
  thread that received.
- The sink took a slice type, or a buffer flag, as proof of a keyframe.
- It read the encoder's bit rate once, and restored only that.
- Feedback started with the first buffer, and `ReadChannels` was not tied to its connection.

## Fix

- A gateway repeats `ReadChannels` when a client starts to read a leased robot, and the sink answers with a
  keyframe. Letting the request through would have broken the lease's exclusivity. Requests have the frames'
  lifetime.
- The sink sets `max-bitrate`, and restores the encoder in READY. With a synchronized display, a second thread
  receives, and a frame waits at most until it would be shown.
- A keyframe without parameter sets is none, and restarts an encoder that can restart. Every image is a
  keyframe.
- `EncoderInput` detects the application's changes, and restores the interval.
- Feedback runs from PAUSED, and only the newest connection's readers count.

## Test

`tests/e2e/test_gstreamer_states.py`, `FrameExchangeTest.KeyframeRequestHasTheLifetimeOfTheFrames` and
`FrameExchangeTest.ReadersOfAPreviousConnectionSuspendNothing`.

## Cost

During a takeover, each new reader costs every watched camera one keyframe. A gateway's viewer that stalls
during a takeover still waits for the next keyframe.

A viewer that starts on the gateway during a takeover is still open: it passes the project's test, but the case that first showed
it still has no picture for 9 s. The cause is unknown.
