# The aggregation test passed only by its seeds

## Found by

A model that changed the sender.

## Symptom

`SingleRobotTest` allowed a mean of 0.25% missed on ten seeds. On 400 other seeds the mean is 0.25% too, as on 200 with 0.3.0.

## Cause

Random loss is 0.2%, with a standard deviation of 0.018 over ten runs. Until the second path has joined, 2.85 of the 6,000 datagrams
are refused, which is 0.048%. So the noise decided the result.

## Fix

The parts are judged separately: at most 3 refusals in the first second (0.05%, mean of 300 seeds), at most one afterwards in ten runs together,
no late arrival, and no transmitted datagram missed on lossless paths.

## Test

`AggregationTest` in `tests/regression/scenario_test.cpp`.
