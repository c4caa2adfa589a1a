# A closed page read freed memory, and pages waited for the disk

## Found by

A model that reviewed the design.

## Symptom

A console crashed when closed pages were destroyed while their worker adopted a gateway list. With a slow disk, a new page stopped the others' commands for 4 s, and closed pages filled the console.

## Cause

A whole page was destroyed on another thread, because its log waits for the disk. But the destructor of its core reads the `Membership` that the worker's pages share. A new page read its own cache of addresses on the worker, and a page counted against the limits until its log was finished.

## Fix

The worker destroys the page. Its station hands over the objects whose destructors wait (`api::StationEmbedding`), also after a failed opening, and only those go to another thread. All pages share one cache of addresses, which the console reads at its start. A closed page keeps only its directory, of which there are twice as many as pages.

## Test

`test_worker_destroys_closed_pages_while_the_disk_stalls`, `test_page_opens_while_the_disk_stalls` and `PageSlotsTest.ClosedPagesKeepTheirDirectoriesAndCountOnlyUpToTwiceTheLimit`

With AddressSanitizer, the reviewer's script reported the use after free in 0.5.0 within 4 rounds, and nothing in 7 rounds after the fix. That is weak evidence: with the destruction moved back to the other thread, it reported nothing in 9 rounds either, probably because workers now adopt a list at their next tick. ThreadSanitizer missed that variant too. So the first test checks the rule itself: a closed page's core is gone while the other thread is blocked.
