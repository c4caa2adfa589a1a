# Slices and concealment

## Problem

A frame was one message, so one lost packet cost the frame and its successors until a keyframe. Four cameras of 3 Mbit/s were frozen for 6.8% of the time at
0.5% loss, and 13% at 1%. Nothing may be resent or coded. A review showed that H.264 slices of one packet remove the freeze, but that decoders then disagree: at 1% loss, libavcodec with one thread
got 2.2% of a damaged picture's pixels wrong, and its default in a live pipeline and Chromium 8.5%.

## What replaces a lost slice

Measured offline on a rendered 720p drive with x264 veryfast at 3 Mbit/s, 1% loss, 360 frames, and a keyframe three frames after each loss. The figure is the share of
luma samples that differ by more than 8 from the sender's picture, over the frames from a loss to its keyframe.

| Option | Wrong samples | Result |
| --- | --- | --- |
| Leave it to the decoder | 1.7% with one libavcodec thread; 8.5% elsewhere (the review's figure) | Depends on the decoder |
| Skip slices, which copy without motion | 5.1% | Emulated with libavcodec's concealment without motion, not written. A driving camera moves too much |
| **A P slice with vectors interpolated from the rows above and below** | **1.3%** on two seeds; 1.0% with CAVLC; 1.4% with three references | Chosen |
| Decode every frame in the source, and write its concealment as samples | | Not built: it doubles the decoding, also without loss |
| The sink sends motion hints | | Not built: that is redundancy, and costs the robot CPU time |
| B slices in temporal direct mode, which extrapolate the motion | | Not built: it needs two references and mixed slice types |

The chosen stream gives the same 1.3% and 41.1 dB in `avdec_h264` with one thread and by default, in `openh264dec`, and in Chromium 156's WebCodecs. No hardware decoder was run.

- **Vectors need no earlier picture.** libavcodec parses the damaged frame after one slice of the latest keyframe, and exports them. So nothing is decoded without a loss.
  With one, it takes 10 ms at 720p (at most 15, on a busy host at -O1). An own parser would have needed all of CABAC's and CAVLC's residual tables. The price is that the plugin links libavcodec.
- libavcodec does not export reference indices, so a vector to an older reference is too long. On a noisy synthetic clip with three references, that left 2 to 9% wrong, against under 2% with one.
- **The new slice uses the stream's own parameter set,** so the source has a small CABAC encoder. A second set with CAVLC would be simpler, but a decoder may take another `pic_parameter_set_id` for a new picture.
- **A keyframe cannot have P slices.** Its lost macroblocks are written as raw samples from libavcodec's spatial concealment, which looks like a blurred band. Dropping such keyframes is no option:
  one of 25 packets is damaged 22% of the time at 1% loss.
- A slice's header does not say where it ends, so each part states that. A keyframe's first part has the caps and parameter sets, and every part a checksum of them, so that its loss costs nothing.

## The last part

A later datagram proves a loss, so a lost last part waits for the next frame, or until 20 ms before the deadline. A fixed margin would give up on every frame whose parts arrive with less time than that, as at a
distant operator. So the wait is at least half of the time that the latest part had left, and lasts to the deadline while under half of the parts are there.

## Other choices

- A keyframe counts as failed, which halves the bit rate for a while, only if it loses over a quarter of its parts.
- H.265 is sent as whole frames. x265 can set the number of slices but not their size, so a slice would span several packets.
- A decoder drops buffer flags, so the source also adds a meta, which `mpdgrammark` reads behind the decoder.
- Both settings are off by default: a recorder or a perception model expects exact pictures, and viewers before 0.5.0 cannot read parts.

## On real daemons

Four cameras at 480x270, two paths and an operator, 20 s on each of four seeds, on four cores of a shared host. No frame without the flag differed from the sender's.
The review's script identifies a frame by its last slice, which the source may have written, so a copy of it takes the last slice that was sent.

| Case | Frozen, % | Age p99, ms | Mbit/s |
| --- | --- | --- | --- |
| 0.5% loss | 0, 0, 0, 0 | 104, 104, 111, 103 | 11.8 |
| 1% loss | 0, 0, 0, 0 | 109, 110, 117, 107 | 11.9 |
| Modems | 0, 0.44, **1.24**, 0.19 | 118, 128, **151**, 121 | 11.3 to 11.6 |
| Both paths behind 7 Mbit/s | 0.71, 0, 0, 0 | 136, 117, 127, 119 | 4.7 to 4.9 |

The third seed misses the goal of 0.6% on modems, also when repeated, and in the model. The model's mean is 0.3%, and one seed in five exceeds the goal.
The project's benchmark, with a keyframe per second and on a busier host, froze 0.7 and 1.5% on modems. [Later changes](video-freezes.md) halved the mean.

We looked at four concealed pictures of a drive at 1% loss, among them the worst. A damaged keyframe has a blurred band of one or two macroblock rows, and another frame ragged edges against the sky.
At the 90th worst of 600, we saw no damage.
