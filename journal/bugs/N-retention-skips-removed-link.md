# An operator's retention skipped links that it no longer opens

## Found by

A model that tested the operator's tools.

## Symptom

After a gateway's removal, the expired segments in `gateway-1/` stayed.

## Cause

Each link applies retention only to its own directory.

## Fix

At its start, an operator applies retention to the further directories on a thread of its own. As in any log, the newest segment stays.

## Test

`test_retention_applies_to_the_log_of_a_removed_link`
