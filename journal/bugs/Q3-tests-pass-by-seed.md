# Two shared-bottleneck tests passed only by their seed

## Found by

A model that read the project's history.

## Symptom

`FailoverOntoFullBackhaulKeepsControlOnTime` and `SecondPathThroughSameBottleneckDoesNoHarm` failed on other seeds.

## Cause

Each judged one run of a noisy scenario.

## Fix

They judge the mean of 8 and of 20 seeds, at the same limits. The second passes. The first has about 96% for a limit of 98%, and is an expected failure.

## Test

The two tests.

## Cost

About 8 s of test time.
