# `delivered` on a UDP channel needs a receipt

This replaces the design of `egress-confirmation.md`.

## Problem

A channel tried to prove from kernel state that an application had read a datagram: queue samples, transmit timestamps,
IP counters, socket listings and loopback probes. Linux has no evidence about a single datagram. With 6,464 lines in
`src/daemon/channels`, the proof still gave a false `delivered` behind a diverting or discarding rule, gap notices for
datagrams that were read, and refusal notices that were lost or doubled. Thirteen tests were expected failures.

## Decision

The application states the read. A plain socket gets `forwarded`. Queue samples and ICMP errors only decide whether to send.

### Where a receipt goes

| Option | For | Against |
| --- | --- | --- |
| To the datagram's source, with a magic value | Passes every NAT and stateful firewall that replies pass | Some payload equals a receipt. A stale receipt becomes a command after a restart without `receipts` |
| The same, with a header on every reply | No ambiguity | The preloaded library would have to wrap sends before it has seen the daemon. A second sender breaks |
| **A port per worker** | No ambiguity. One `recvmmsg` serves all robots, and replies cannot overflow it | A firewall between the hosts needs a rule |

A port chosen by the kernel would lie in the range of the channels' source ports. A robot whose port it had taken would get that
port back after a restart, and with it the old receipts as payloads. So the range is fixed and disjoint, which a firewall rule needs too.
The socket has a wildcard address, because sources are spread over 127.0.0.0/8 or `source_network`. A socket filter on a secret in the
token keeps other senders from filling its buffer.

### What a receipt proves

A token is 16 bytes: the worker's secret, the flow, an index, and a random nonce. Ranges of indices would be shorter, but an application
with an off-by-one error would confirm what it never read.

The daemon trusts no clock of the application. A receipt confirms only if its kernel timestamp precedes the deadline, which works
for other hosts, and is exact however late a paused daemon reads it. The cost: a read in the last microseconds is `unknown`.
The first version took the clock sample before `recvmmsg`, so a preemption dated a late receipt too early. A model that tested the
promises found that by chance. With `ArrivalBias::later`, the sample now follows the call.

Header version 2 is a prefix before the unchanged bytes, so the preloaded library strips 48 bytes and knows nothing of version 1.

### The window

A missing receipt never limits a flow: a firewall that blocks receipts would otherwise destroy data too. A window starts
when receipts lag and miss deadlines, or show persistent loss, while another robot shares the application.
In virtual time, with one robot at twice what a remote application with a default buffer reads, the other robot had 78.5% on time with
the lag rule alone, because that buffer overflows after 9 ms. With the loss rule it has over 99%. The onset of a flood of 8 times
costs the other robot 104 datagrams there, under 100 elsewhere, and 534 without receipts.

### Dead applications

A closed local port gets a real datagram every 100 ms, since NAT may lead elsewhere. An empty probe would reach such an application.
The host rejects the probe within the send call, but the error could be that of an earlier datagram, so it is `unknown` and no gap.
Errors of another host are limited to one per second, so withholding datagrams would lose seconds after a restart. Those
datagrams stay `forwarded`, and `ChannelReadiness::unreachable` makes robots leave the gateway.

### Merged gaps

Beyond 512 waiting gaps, the last one grew over everything after it. That was exact for a stall, but in a lasting overflow it covered
datagrams that were read. Now it grows only while nothing was sent. Beyond 1,024 gaps, datagrams wait for the notices.

### What was given up

- A planned move no longer waits until a plain socket is read.
- Without `udp_diag`, a hung `SO_REUSEPORT` member keeps getting datagrams. Finding its flows took trials between listings, and stopped healthy flows.
- A notice is never repeated. A refusal notice has the total instead, in a field that was 0.

All workers now share one `ConsumerQueue` under a mutex, instead of one each with shared atomics. Their samples no longer grow with their number.

## Result

`bench load --robots 100 --warmup 2 --duration 3 --interface gateway-daemon`, five alternating runs on four cores of a very busy host, in
gateway µs per datagram: 23.9 (23.2 to 26.4) before, and 17.5 (16.5 to 18.0) after. The library, as a control for the other changes between
the two builds, had 9.0 and 7.9 before, and 8.9 and 6.6 after. The cost of receipts was not measured.

`src/daemon/channels` has about 4,200 lines, against a target of 3,800. Receipts take 340, the host interface for virtual time 230, and the
port layer that local clients share 410. Only a feature could have closed the rest: stall protection without `udp_diag` takes 190.
