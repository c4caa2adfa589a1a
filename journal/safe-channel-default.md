# A safe default for UDP channels

## Problem

A model that followed the manual with the packaged `robot.toml` paused its program for 0.6 s, and it then read commands that were 0.6 s old,
even under `mpdgram exec`. Protection needed both that command and `receipts = true`. Either alone failed silently: without the setting the
program read late, and without the command it got 48 bytes of header before each command.

## Options

Only the chosen one was built. The others were rejected by reasoning.

| Option | Why not |
| --- | --- |
| Package `receipts = true` | A program that is started without `exec` executes a header. Upgraded robots keep their edited file, and stay unprotected |
| Make `true` the default | It also breaks every existing plain application |
| A probe datagram that the library answers | A plain program gets the probe as a command, even if it is empty |
| The library registers with the daemon | It must find the daemon, and repeat that after a restart while the program is blocked in `recv` |
| The deadline in the TTL or TOS field, with a bare payload | No room for a token, and a plain socket still reads late without having asked for it |
| A mark on the socket that `sock_diag` shows | `/proc/net/udp` shows no option, and NVIDIA's kernels have nothing else |
| An open file description lock on the socket | Its lifetime is exactly right, but reading `/proc/locks` waits for an RCU grace period, in a worker |
| **The library announces the socket's inode by an abstract Unix address** | Chosen. Both inspectors know the inode, the namespace is the UDP socket's, and the address ends with the process |

The library announces a socket as soon as the process has it: at the start if it is inherited, in `socket`, and when a message or `pidfd_getfd`
passes it. With `--port`, it does so before `bind`. Calls that close descriptors skip those of announcements. The daemon asks again every 100 ms.

When an announcement ends but a supervisor keeps the socket, `exec` sends nothing more. An absent key keeps the header until the socket is read
without an announcement. Dropping it at once would queue bare payloads, which a restarted wrapped program would read late.

## The values of `receipts`

The bug had no fix without a third value: `true` must keep serving programs that parse the header themselves, and an absent key must keep
serving plain sockets.

- `exec` sends only to an announced socket. The packaged command channel and the manual's have it, so a plain socket there needs `false`.
- An absent key follows the announcement. That protects upgraded robots whose programs run under `exec`. When such a plain socket stalls, the daemon's warning says that it will read late.
- The packaged `gateway.toml` is unchanged. It carries no commands, and it is often unedited, so an upgrade would replace it and cut off its plain applications.

## Costs and limits

- A wrapped program has one more descriptor per UDP socket: at most 256, and 128 for sockets without a fixed port.
- Without the key, a socket that a supervisor opens gets bare payloads until 100 ms after its first wrapped program has started, and that program can read them late.
  The library cannot tell them from other traffic. `exec` and `true` have no such interval.
- Without the key, a plain successor on such a socket gets headers until it has emptied the queue once (`UnwrappedSuccessorGetsNoHeader`, expected to fail).
- A socket has at most four announcements. If more programs inherit it and the first four end, the daemon takes it for a plain one.
- Under `exec`, a channel without the key now gives `delivered` instead of `forwarded`, and opens the receipt port.
- The daemon's view of a local socket is up to 2 ms old (longer without `udp_diag`). A plain program that takes over a wrapped one's port within that time can get a header.
  On a channel without the key, a wrapped program that has just started can likewise get one plain datagram.
- A program under `exec` that receives by its own system calls now gets headers on a channel without the key. It needs `false`, or no `exec`.
- A wrapped program that passes its socket to one that cannot be wrapped keeps it announced. `exec` warns of such a child, and the daemon of the missing receipts.

A model that tested the announcements found that `close` must report success for their descriptors, because a program may close each one that `/proc` lists.
It also found that five holders of one inherited socket, and bash's redirection to such a descriptor, fail. Both are known issues.
