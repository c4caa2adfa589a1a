# A page could exhaust the console's memory

## Found by

A model that tested the console.

## Symptom

Eight pages that read 20 kB/s and renewed their grants 9 times per second grew the console by 270 MiB in a minute.

## Cause

Only datagrams and frames counted against the output queue's limit. The input queue limited its messages, but not their bytes: 640 MiB for a page whose worker is slow.

## Fix

A page with over 4 MiB of unread answers is closed. Its robots' states merge once 64 KiB are queued, so that a slow observer of many robots does not get there. The input holds 8 MiB. The other queues were bounded already: unacknowledged messages by the 15 s of silence, receipts by their deadlines, and closed pages by their directories.

## Test

`SessionTest.EndsAPageThatRequestsMoreThanItReads`, `SessionTest.ObservesAllListedRobotsAtOnceAndMergesTheirStatesForASlowPage` and `PageConnectionTest.LimitsTheBytesThatWaitForTheWorker`
