# F4: a wrong estimate of a socket's queue, and a nonconforming HTTP server

## Found by

A model that compared the code's assumptions with its dependencies.

## Symptom

`socket_queue` reported 3.7 times the queued bytes for small packets, and 0.57 times with GSO. The metrics server answered `HEAD` with 405,
an absolute target with 404, and `gzip;q=0` with a compressed body.

## Cause

One constant converted buffer memory to bytes. The server matched substrings of the request.

## Fix

`SendHistory` converts by the sizes of the latest packets (`journal/local-queue.md`). Boost.Beast parses requests and writes headers, and zlib
writes the gzip format. A missing `Host` field is still accepted, because the server has one resource.

## Test

`UdpSocketTest.CountsBytesUntilKernelHasSentThem`, `SendHistoryTest` and `MetricsResponseTest`.

## Cost

A path with `socket_queue` uses no GSO. A request's lines must end with CRLF.
