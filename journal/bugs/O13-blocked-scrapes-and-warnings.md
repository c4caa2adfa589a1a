# Slow clients blocked scrapes, and other messages suppressed a warning

## Found by

Models that tested the monitoring and the runtime.

## Symptom

Twelve idle connections made scrapes take 10 to 12 s, and two slow request bodies stopped them. Seven stalled status clients
made `mpdgram status` time out. Without a free descriptor, the main thread retried `accept` without a pause. The messages of
20 robots in coverage gaps suppressed the warning of a takeover.

## Cause

The HTTP server had two threads, and the status one, each of which waited for a single client. The rate limiter's key was
the address of the format, which the linker merges for equal literals.

## Fix

One `ResponseServer` thread per listener polls all its connections. When it is full, a new connection replaces one that makes
no progress, and a failed `accept` is retried after 50 ms. More threads were rejected, because any number can be occupied.
The limiter's key is the source location.

## Test

`ResponseServerTest`, `test_idle_and_slow_connections_delay_no_scrape` and `LoggingDeathTest`.

## Cost

Each scrape uses a new connection. The undocumented `exposer_*` metrics of the former server are gone.
