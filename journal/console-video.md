# Video in a page

## Problem

A page needs what `mpdgramsrc` does: it assembles parts, follows references, requests keyframes and conceals lost slices. The program that robots run must not link GStreamer or libavcodec.

## Where frames are assembled

| Option | Result |
| --- | --- |
| In the page | The logic would exist twice, each slice would need a record and a receipt, and a slow hop would carry frames that nobody can decode |
| **In the console, with the plugin's code** | That code moved to `src/video`, and takes its concealment as a function |

One receipt settles all parts of a frame. It is given after decoding, so `delivered` means that the picture reached the page's handler in time.

## Concealment

The figures are the wrong samples of [video-slices.md](video-slices.md).

| Option | Wrong samples | Result |
| --- | --- | --- |
| The plugin's motion-compensated slices, from a module that the console loads | 1.3% | Not built. It takes 10 ms per damaged 720p frame, on a thread that carries other pages' commands, and the console would behave differently with and without that package |
| Skip slices | 5.1% | Not built. They need GStreamer's parser of slice headers, or a second one |
| **Pass on the received slices** | 8.5% | Chosen. The picture has the same flag, for at most 300 ms, and freezes if over half of the parts are lost |

A later check gave Chromium 156 one rendered 720p drive at 1% loss in both forms: 10.2% of the samples were wrong with the received slices alone, and 1.6% with the plugin's slices.
So the page misses the 3% that the plugin meets. Closing that needs libavcodec in a module, and a thread pool between the assembly and the page's queue.

With 1% loss on both modems, Chromium's software decoder showed 100% of the frames in six runs, 9 to 14% of them with the flag. No hardware decoder was run, so the library asks for software when it conceals. It is off by default, as in the plugin, because the page must then mark the picture.

## Codecs

In Chromium 156, runs of 3 s showed every frame of x264 (with start codes and with lengths), OpenH264, VP8, VP9 and AV1. With two B frames, a third of the pictures left the decoder late.
That build has no H.265 decoder, and reports this like any other failure, so the page requested keyframes without end. It now asks `isConfigSupported`.
