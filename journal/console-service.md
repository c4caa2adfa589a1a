# The console's service

## Problem

The package had no unit for the console. It is the only daemon that parses HTTP and TLS from strangers, and the guide advises running it near the gateways, which can mean on one of them.

## Options

These are design arguments; only the chosen options were built.

| Question | Option | Result |
| --- | --- | --- |
| User | `mpdgram`, like the others | It can read the gateway's key and attach to its client socket, so "a console has only the rights of its pages" would be false |
| | `mpdgram`, with those paths hidden | It could still signal the gateway |
| | `DynamicUser` | A certificate's key has no group to belong to. `LoadCredential` copies it only at the start, so SIGHUP would load no renewal |
| | **`mpdgram-console`** | Chosen. Its state is in `/var/lib/mpdgram-console`, because it may not enter `/var/lib/mpdgram` |
| `tcp_bbr` | `modules-load.d` | It would load the module on every robot, and only at the next boot without a further step in `postinst` |
| | `CAP_NET_ADMIN`, for the kernel's automatic loading | Far too much for this process |
| | **`Wants=modprobe@tcp_bbr.service`** | Chosen. It applies where and when a console starts |

## What was checked

- The packaging test runs the unit's command with its user and capability, on port 443 with TLS, and a page reaches the gateway.
- No test boots systemd, so neither its sandbox nor the module's loading has run. Instead, `strace` of the two TLS tests showed 66 system calls and three address families, all of which the unit permits.
- The page over TLS in Chromium, with 60 enrolled robots, of which 56 sent 160x90 at 10 frames per second, on three shared cores (one run): each screen of connected robots was live within 0.41 s.
  One connection of the library that observed all 56 got 50 or 51 frames from each in 5 s.
