# `reconcile` had no row for a closed page's commands

## Found by

A model that tested the console.

## Symptom

Of 80 commands that the robot got, and that a closing page reported as `unknown`, none had a row.

## Cause

The console learned `delivered`, and `reconcile` lists only what an operator was told is `unknown`. Nothing recorded what the page had read.

## Fix

The console logs the first command whose outcome the page may lack, whenever that changes, and `reconcile` lists the confirmed ones from there on. A page acknowledges a message before it handles it, so an outcome counts as read with the next message's acknowledgement. Logging the unread outcomes at the close instead would miss those of a crash.

Two kinds of command still have no row with their number. One that the console has refused or never got has no sequence number, and no log can know how many there were: with a complete log, no row means not delivered. One that followed a crashed console's last commit is in the takeover's rows without its number.

## Test

`test_logs_resolve_the_commands_whose_outcomes_a_page_has_not_read` and `DrivingTest.LogsTheFirstCommandWhoseOutcomeThePageMayLack`
