# `reconcile` misread a file that was being copied, and `events` misnamed a moved gateway

## Found by

A model that tested the administrator's tools.

## Symptom

While `cp` refreshed collected logs, 7% of the runs reported false contradictions. After a gateway had moved, `events` listed its crash under its old address, which another gateway then had.

## Cause

A short read counted as padding, so the second pass found fewer records than the first had promised. The name table had one address per key.

## Fix

A short read of a segment skips it, like a deleted one. A first fix compared the parsed size instead, and missed a file of 0 bytes, which passes for a torn header. A gateway has a name per epoch, like a robot.

## Test

`CoverageTest.LeavesSegmentThatIsCopiedAgainDuringTheRunUnverified` and `TimelineTest.NamesMovedGatewayByItsAddressAtThatTime`.
