# A robot's close cut datagrams with long lifetimes

## Found by

A model that tested the client libraries.

## Symptom

A robot sent 250 kB with a lifetime of 2 s over 2 Mbit/s, and closed. The outcome was `unknown` in 3 of 3 runs.

## Cause

`Session::close` waited 1 s for outcomes, whatever the deadlines.

## Fix

The wait grows by what remains of an accepted datagram's lifetime beyond the default. Lease messages and an operator's commands do not prolong it.

## Test

`LifecycleTest.OrderlyCloseCollectsOutcomeOfLongLifetime`

## Cost

A close with such a datagram and a silent gateway takes up to 1.85 s longer.
