# The GStreamer plugin

## Problem

Through 0.1.0's UDP channels, two 1.5 Mbit/s cameras had 14% damaged frames at 0.2% loss, 0.8 s of damage per path
death or gateway crash, and 6.5 s in a 6 s capacity drop. The encoder learned nothing: a loss lasted until the next
periodic keyframe, and the bit rate never fell. Nothing may be resent or coded, so only the encoder can help.

## Decisions

- **A 16-byte header with a frame number.** With bare frames, the source would know only of gaps, and all channels
  share one sequence: every lost telemetry datagram would freeze both cameras. The header also carries the caps in
  keyframes, so the source needs no setting for the codec.
- **Two sources of keyframe requests.** The transport's loss hint is the early one. The source's own request covers
  what no hint can: a viewer that starts late, and one that is too slow for its deadline.
- **The outcome `unknown` causes no keyframe.** Every frame has that outcome while nobody watches.
- **A feedback thread.** Polling in `render` would handle a hint only after the next frame was encoded.
- **The daemon divides the rate.** Cameras are usually separate processes, and only the daemon sees the other traffic.
- **No wait for the pipeline's latency.** A sink normally renders at the timestamp plus that latency, which would
  spend lifetime. `get_times` makes only frames that are ahead of the clock wait, so files are still paced.

## Recovery points (d959b07)

Buffer flags corrupted 86% of x265's pictures on a lossless network and a third of x264's with intra refresh, and
hid every keyframe of a Jetson. The sink now parses the frames.

- **H.264 recovery points are not keyframes.** The pictures before the refresh completes would have to be decoded and
  hidden, which the source cannot make a decoder do, and the freeze would last a whole refresh period. x264enc answers
  a request with another refresh, so the sink turns that property off. A pipeline starts from its sinks, so it can.
- **An H.265 CRA picture is a keyframe, after an end-of-sequence unit.** The standard defines a start at such a
  picture only after that unit. The corruption was seen at a CRA picture after a lost restart of x265, but two runs of
  the new sink without the unit did not repeat it, so its gain is not measured. Accepting only IDR pictures would have
  left open-GOP cameras without any picture. The sink supplies the
  unit and missing parameter sets as a preamble, so that the viewer parses no bitstream from a robot.
- **av1enc 1.22 ignores force-key-unit events.** A keyframe interval of 0 for one frame works.
- **Properties change only between frames** (9e354a3). Set from the feedback thread, av1enc's bit rate made its stream
  undecodable until the next keyframe, in two of three runs.

## Delay and timestamps

The sink charged a frame's whole age to the lifetime. A camera with 33 ms of delay lost over 80% of its frames on
healthy LTE, and counted timestamps lost all after one pause. The usual age is now the least of the last eight, each
extrapolated by the median drift. It does not rise while the ages fall, so a draining backlog is dropped. A backlog
that grows steadily looks exactly like counted timestamps at too low a frame rate: it is sent, reported and warned of.

The source keeps the sender's timestamps. The first version announced a latency of the lifetime plus 100 ms. A sink
with `sync=true` then blocked the source until the following frames had expired, and showed 24 of 180. The latency and
the tolerated drift now add up to one lifetime.

`only-when-watched` is off by default, so that a takeover finds the bit rate already up.

## Caps from a robot

150 KB of braces overflowed the stack of `gst_caps_from_string`. A limit on the size and the brackets was not enough:
within seconds the fuzzer found that GStreamer leaks a malformed array, and that GLib keeps every field name for ever.
The source now matches the text against a flat grammar first, and limits new names.

## Following the rate

These are the rules of 0.2.0. [video-rate-control.md](video-rate-control.md) has the current ones.

`benchmarks/video_damage.py` on a shared 32-core machine with a load average of 20 to 70. The transport had neither
messages nor hints yet, so these runs sent each frame as a batch, and only the source requested keyframes. x264
produces 1.31 Mbit/s when it is set to 1.5. Each row adds to the one above.

| Rule | Seeds | Mbit/s without a fault | Mbit/s in the drop | Damage in the drop, s |
| --- | --- | --- | --- | --- |
| 85% of the share, rising by 25% per 250 ms | 1 | 1.09 | 0.58 to 0.72 | 0.33 to 0.43 |
| All of the share while application-limited, else 90%, doubling per 250 ms | 2 | 1.22 | 0.77 | 0.23 to 0.43 |
| While application-limited, ignore a dip shorter than 100 ms | 2 | 1.27 | 0.80 | 0.30 to 0.57 |

The first row was a wrong guess: that the published rate is the capacity. While the paths are not full it is about
1.6 times what was sent. After 85% and x264's undershoot the loop gain was 1.18, and the cameras took 7 s to reach
their rate. The published rate also falls by up to half for an instant, about once a second, probably while one path's
acknowledgement is late, and each dip restarted the climb. Ignoring dips costs about 0.1 s in a real drop.

## What the loss hint gains

Two seeds and two cameras each, with the last rule above. The second row also has messages in place of batches.

| Keyframe requests | Damaged frames per loss | At 0.2% loss | Per path death, s |
| --- | --- | --- | --- |
| From the source only | 3.3 | 1.9% | 0.20 to 0.23 |
| Also from hints | 2.8 | 1.4% | 0 to 0.13 |

0.2.0's published series is of 27477e8. It was repeated on 02d739f at a load average of up to 160, where
13 of 25 emulators were overloaded: 1.8% at 0.2% loss, 0.06 s per path death, 0.29 s per crash and 0.42 s in the drop.

## Mistakes in the comparison

- `rtph264pay config-interval=-1` repeats the parameter sets between the slices of one frame. ffmpeg's parser split
  the frame there, and SRT and RTP showed 100% damage without a fault.
- By default `srtsrc` ends when its caller times out, and `srtsink` then blocks. The frames that never reached the
  encoder were not counted, so a path death showed 5.2 s. With reconnection, and every frame counted, it is 6.7 s.
