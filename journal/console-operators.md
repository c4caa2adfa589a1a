# An operator for each page

## Problem

One console serves many people. Each needs their own rights and lease, and the outcomes of their commands must be in a log that `reconcile` reads.

## Options

| Option | Result |
| --- | --- |
| One operator for all pages, with rights that the console enforces | Gateways would have to trust the console with every robot, and an operator has one lease |
| An `mpdgram operator` process for each page, and the console as its local client | 9 to 11 threads and 17 MB each, and the client's `receive` would be the receipt |
| **The operator's service in the console, once per page, with the page as its only application port** | Chosen: 3 threads and 0.4 MB each |

The console draws an X25519 key for each WebSocket, and the page signs a delegation of its grant to it. That key is also the challenge, so no proof can be replayed, and the gateways verify the same signature.

## What the pages share

The packet threads, the learned gateways, and no epoch files: a key that ends with its page needs none, and the page states its latest epoch. A model that checked the promises found that
epochs had repeated when a page connected again. Starting them at the wall clock would fail behind a robot whose clock is ahead.

Each worker has its own copy of the gateways, and passes a new list to the others. Without that, a worker that had never had a page knew only the configured gateways.

A page still has three threads, of which two sleep: those of the log, the paths and the cached addresses.

- **One log for all pages** would save a thread and up to four syncs per second for each. It was not built, because `reconcile` takes a segment for one endpoint: it looks a refusal up by its send identifier alone,
  and gives a record without a connection to any operator of the segment. Shared segments would give wrong answers. So pages use the directories `pages/N` in turn, as successive runs.
- **One path monitor** would need one order of the gateways, which endpoints that started under different lists do not have.

## Threads

Boost.Beast runs on threads of its own, and posts each page's messages to its worker. Asio has no descriptor that a worker's poller could watch, and TLS handshakes, HTTP and the first proof then never
delay a packet. A page is destroyed on a further thread, because its log waits for the disk. The one file with Beast compiles in 39 s on a busy host.
