# A test bound an IPv6 address that was still tentative

## Found by

Repeated runs of the process tests on a busy host.

## Symptom

`test_first_start_asks_link_local_name_server` failed once with `EADDRNOTAVAIL`.

## Cause

With `accept_dad=0`, a new address is still tentative until a kernel work item has run.

## Fix

The fixtures add the addresses that a server binds with `nodad`.

## Test

The same test.

## Cost

None.
