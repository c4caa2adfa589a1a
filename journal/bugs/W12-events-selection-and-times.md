# W12: `events` omits, misdates or misattributes events

## Found by

A model that tested storage.

## Symptom

`--since` omitted an incident before a reboot with an old clock, and could not name a robot that was offline. A former
holder's crash was listed under a reassigned name. A reset was dated 6.9 s late behind a stalled disk, and a one-way
outage 290 ms late. Format 1 logs had no `connected`. A stalled disk caused no message once the endpoint was idle.

## Cause

A segment's end was its successor's start. Names came from the selected segments, one per key. Records got the time of
their commit. An outage was dated when it became certain. The commit timeout was checked only when a batch was
submitted.

## Fix

Segments are selected by their own first and last commits, with a segment's duration as the margin for a clock step. All
segments are indexed if the selection lacks a name, and a name belongs to a key from an epoch on. An outage is dated at
the first suspicion.

Behind a commit that has lasted 1 s, the backlog keeps one commit per 200 ms, and merges those that remain 0.5 s after
the stall. Merging by the duration of a sync delayed outcomes by 17 s on a disk that was moderately
slow. Several frames in one write were rejected, since a power loss could then tear any of them, and a time per record
would have changed the format.

`not_lease_holder` refusals were in no log, because the daemon refuses before its endpoint numbers the datagram. They are now events, one per
commit and robot (`test_refusals_of_a_lease_are_listed_and_counted`).

## Test

`TimelineTest`, `LogWriterTest.RecordsKeepTheirTimesBehindStalledDisk` and `CommitTimeoutNeedsNoFurtherBatch`,
`IncidentDetectorTest.DatesOneWayOutageAtTheFirstSuspicion`, and `test_events_lists_each_connection_of_format_1`.

## Cost

A query reads up to two more hours of segments, and all of them for a robot that was offline throughout.

## A shared archive

A model that tested archives found that `events` gave every segment of a directory to one endpoint, so that 6 of 12 crashes
vanished. The writer now follows from the segment's own connections, or from its predecessor's
(`TimelineTest.NamesTheWriterOfEachSegmentOfASharedArchive`).
