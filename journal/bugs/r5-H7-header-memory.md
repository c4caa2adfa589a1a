# HTTP headers without a grant exhausted the console's memory

## Found by

A model that tested the console's fixes.

## Symptom

1,000 upgrade requests of 15,000 empty fields each took 1,001 MiB. A header whose lines ended one byte before each read had no limit at all.

## Cause

Beast allocates about 64 bytes per field, and the parser lived as long as its connection. Beast 1.74 applies its limit only to unparsed input.

## Fix

A connection reads at most 60 KiB into a buffer. One thread parses the whole header, and releases the parser and the buffer at once. A response refers to its body instead of copying it. The 1,000 requests now peak at 61 MiB.

## Test

`WebServerTest.LimitsAHeaderWhoseLinesEndOneByteBeforeEachRead` and `WebServerTest.ReleasesTheHeaderAfterTheUpgrade`
