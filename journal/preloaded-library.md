# The preloaded library of `mpdgram exec`

## The problem

A datagram cannot be taken back from a UDP socket. After a pause of 1 s, ffmpeg, GStreamer, Python and Node each read 17 to 19
datagrams older than 200 ms (a reviewing model's measurement). Linux also has no evidence of a read, so such a program could get no true
`delivered`. Only code inside its receive calls can check the deadline and state the read.

## Decisions

Only the options with figures were built. The others were rejected by reasoning.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where to intercept | libc's functions, with the program's real socket | A seccomp supervisor or ptrace reaches Go and static programs, but costs two context switches per call, and seccomp needs `no_new_privs`, which breaks `sudo` in children. A substitute socket needs an emulation of every option and of readiness |
| Which sockets | Any UDP socket, by the 64-bit magic. `--port` narrows it | A mandatory port: a wrong one silently passes headers. Hooking `bind`, as the prototype did, misses inherited, passed and duplicated sockets |
| Descriptor reuse | Cache "no UDP socket" until a call may have created one, and verify a UDP socket's inode at each use | Hooking `close`: libc and libuv close descriptors without it. No cache: one more system call in every `read` of a file |
| The buffer | A private one, from a pool | A scatter list into the program's buffer saves a copy, but leaves an expired payload there. `while (recv(...) > 0) {}` followed by a use of the buffer is a common way to get the latest command. 64 KiB are too much for a signal stack |
| Blocking | A peek of no bytes, with nothing held | The kernel then applies `O_NONBLOCK`, `SO_RCVTIMEO`, `SA_RESTART` and `shutdown`. A blocked call that held a buffer would leak it at a cancellation or `longjmp` |
| A blocking read after readiness, when the datagram has expired | `EAGAIN` | Blocking stops the event loop, and with it a dead-man timer. Python repeats the call after `EINTR`, so that blocks too. An empty datagram is data that nobody sent |
| Readiness | Discard expired datagrams first, as `udp_poll` does for bad checksums | Without it, every pause would end in `EAGAIN`, which simple scripts do not handle |
| A peek | No receipt. If the datagram then expires, no report either | Returning it late breaks the deadline. Reporting the expiry would log a gap for data that the program has seen |
| The receipt's socket | One of the library, verified by its inode | On the program's socket, a receipt joins corked data and consumes pending errors |
| When to send it | Before the call returns | A thread breaks `unshare` and `fork` in arbitrary programs. Waiting for the next call never confirms the last datagram |
| io_uring | `ENOSYS` and a warning | Refusing every program that links liburing would refuse many that use it only for files |

The margin of 1 ms covers the receipt and the return. It is a judgement: a process can be paused at any instruction after the check,
just as after any system call. The daemon therefore accepts a receipt only until the deadline.

Removing a peeked datagram takes two calls, between which another reader can take it, so that a live one is removed instead. A lock in a
shared mapping covers threads and forked processes, and blocked signals cover handlers. The lock's timeout first used the clock, which would have let
every waiter take it after a pause of the host. It now counts sleeps.

## Cost

`benchmarks/preload_cost`, ns per 1,200-byte datagram that is already queued. Ranges of three alternating runs on one core of a busy virtual machine.

| Call | Without | With the library |
| --- | --- | --- |
| `read` of a file | 308 to 317 | 305 to 320 |
| Another UDP socket: `read` | 649 to 683 | 1,563 to 1,717 |
| `poll` and `read` | 1,308 to 1,403 | 2,821 to 3,130 |
| `recvmmsg` of 32 | 531 to 570 | 903 to 990 |
| A channel: `read` | 676 to 699 | 7,212 to 7,494 |
| `poll` and `read` | 1,415 to 1,465 | 10,656 to 11,023 |
| `recvmmsg` of 32, with one receipt | 534 to 589 | 1,222 to 1,288 |

At 200 datagrams per second, that is 0.2% of a core. The last row shows that the receipt is most of it. With `--port`, other UDP sockets measured
the same as without the library. `poll` and `read` of another socket first took 4,300 to 4,500 ns, because `poll` inspected every UDP socket. It now
skips one whose latest datagram had no header.

## What failed

- A model that tested 24 kinds of consumer found the cost of `EAGAIN`: a Python script that calls `select`, works for 200 ms and then reads a blocking socket
  ends with `BlockingIOError`. The choice stays, because a blocked loop keeps a robot's last command in force unnoticed. The guide now begins with it.
- ThreadSanitizer reported races in a wrapped program, because it sees the library's `memmove` but not its atomic variables. The pool now tells it.
- qemu-user returns at once from a `recvmsg` without buffers, which made the blocking peek spin. It now has an empty one.
- A build without optimization needed libstdc++ for the range check in `starts_with`.
