# A sign-out was undone

## Found by

A model that followed up other testers' leads.

## Symptom

The answer to a request for a grant that was pending at the sign-out signed the page in again. So did a reload, a new tab, and a tab that was reconnecting.

## Cause

A sign-out only closed the present connection of each tab.

## Fix

It aborts every queued attempt and the timer in each tab. A mark in `localStorage` keeps all tabs from asking the sign-on service until the person signs in.

## Test

`test_sign_out_ends_pending_requests_of_every_tab_and_outlasts_a_reload`.

## Cost

None.
