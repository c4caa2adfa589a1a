# `events` omitted a crash without an open segment, and listed one in a rotation twice

## Found by

Models that tested the fixes of the log.

## Symptom

No `crash` was listed for a gateway without robots, or for a robot whose live segment had just been moved away. A kill between a new segment and the old one's trailer was listed twice.

## Cause

The only sign of a crash was a segment without a trailer, and each such segment counted.

## Options

A segment at each start was not built. It would not cover the moved segment, and an idle first worker would add a second line to most crashes of a gateway.

## Fix

A robot or a gateway keeps the file `running`, which contains its own file identity so that a restored copy does not count. A start that finds it, and no open segment,
writes an empty, interrupted one. `events` ignores the interruption of a segment whose connection continues in a later one.

## Test

`test_crash_before_the_first_commit_is_listed`, `TimelineTest.ListsCrashBeforeTrailerOfPreviousSegmentOnce`

## Cost

One descriptor, and one small write per start. The file is not synced, so a power loss soon after the start can lose it. An operator's links have none.
A rotation without any open connection can still list its crash twice.
Expected to fail: `TimelineTest.ListsCrashOfOperatorBeforeItsFirstCommit` and `ListsCrashInRotationWithoutConnectionOnce`.
