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

During a takeover, each new reader on the gateway costs every watched camera one keyframe, and so does each loss of a
gateway's viewer: three times quickly, and then once per 10 s.

## Faults of the first fix

A model that tested the connectors found the first three.

| Symptom | Cause | Fix |
| --- | --- | --- |
| openh264enc failed to start after its bit rate was raised | `max-bitrate` kept the first value. A constant of 10 to 200 Mbit/s was tried, but changes the level at the first change of the rate | It follows the bit rate, and is restored at the stop |
| No picture after a change of the frame rate | New caps discarded parameter sets that were written once | Only a change of the coding format does |
| Two sinks behind one encoder lowered its rate for good | Each took the other's changes for the application's | They share one `EncoderInput` |
| A gateway's viewer still waited 9 s during a takeover | The operator's daemon toggled the same bit, and the gateway ORs both sets of channels | Only a gateway toggles it |
| A gateway's viewer did not recover from a loss during a takeover | Its requests are refused | It attaches again, and so is a new reader |
| A slow viewer on the gateway forced two keyframes per second on every camera of a driven robot | It attached again every 500 ms | A token bucket limits that |
| `sbcdec` and `sirendec` failed to negotiate | Their caps fields were unknown, and so removed | They have rules |
| The pipeline deadlocked if a handler of the keyframe signal sent the encoder an event | The event probe took the lock that the thread held | It takes it only for caps |
| `mpeg2enc` gave no picture | It flags no keyframe | A parser for MPEG-1 and MPEG-2 |

Each has a test in `tests/e2e/test_gstreamer_states.py`, `EncoderInputTest`, `StreamCapsTest` or `FrameParserTest`.
