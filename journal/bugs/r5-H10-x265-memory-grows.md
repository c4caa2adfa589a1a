# An x265 camera grew by 500 MiB in a minute

## Found by

A model that tested the video elements as a pilot's user.

## Symptom

On a varying link, the resident size went from 113 to 669 MiB in 75 s.

## Cause

`x265enc` opens a new encoder at each change of the bit rate, with a thread for each of the host's cores. Those threads get other arenas of glibc's allocator, and each arena keeps what was freed in it.
After 125 changes at 640×360, without the plugin, 63 MiB were in use and 446 MiB were free.

## Fix

The sink has GStreamer's thread pool call `malloc_trim` after a restart of any encoder. At first the camera's thread did, and a tester with a fragmented heap
measured frame intervals of 62 to 119 ms instead of 33.

| Option, on a host with 32 cores | Resident MiB after 125 changes | Remark |
| --- | --- | --- |
| None | 518 | |
| `malloc_trim` | 88 | Chosen |
| `pools=4` | 75 | It limits the encoder's speed, and is lost with a user's own `option-string` |
| `pools=none` | 58 | The same, and more so |

The other software encoders of the guide grew by under 50 KiB in the last 800 of 1,000 changes. x265 3.5 itself leaks 11 kB per restart, which the plugin cannot free: 40 MB an hour at one change per second.

## Test

`test_restarts_of_x265_do_not_grow_the_process` and `test_frames_do_not_wait_for_malloc_trim`.

## Cost

A thread that allocates in the arena that is being trimmed waits for that.
