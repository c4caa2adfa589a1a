# Observing the listed robots ended the connection

## Found by

A model that tested the console.

## Symptom

999 calls of `observe` gave `limit_exceeded`, although the stated burst is 4,000 records.

## Cause

An access request counted as five records, which no document said.

## Fix

It counts as three, so that a burst can observe 1,000 robots and make 256 subscriptions. The manual states the costs.

## Test

`SessionTest.ObservesAllListedRobotsAtOnceAndMergesTheirStatesForASlowPage`
