# One robot's epoch disconnected every page that had observed it

## Found by

A model that tested the console.

## Symptom

After a page had observed a robot with the epoch 2^54, its next renewal and each later connection ended with `protocol_error`.

## Cause

An operator's epochs were at least its robots'. A page returns its greatest one with each proof, and the console accepts only the 53 bits that a script can represent.

## Fix

A page's epochs start at the console's wall clock in milliseconds, or above those of its earlier connections, and count up by one.

## Test

`test_robots_epoch_does_not_reach_the_page`
