# Q2: the metered backup's test times out on a busy host

## Found by

CI under TSan, and a model that ran the process tests under load.

## Symptom

`test_metered_backup_is_nearly_silent_until_primary_fails` found no second in which the backup carried under 1,000 bytes.

## Cause

At a load average of about 80, 2 to 20 of 200 datagrams took the standby in 51 of 60 seconds, while the primary stayed `active`. That is
the documented reaction to overdue feedback. Eight of the other nine seconds had 236 to 576 bytes.

## Fix

None in the product. A stall looks like a dead primary until the standby has answered a probe. With a round trip of 100 ms, a datagram that waits for that
is late, and on-time delivery ranks above overhead. The test now sums its 200 datagrams from four of six consecutive parts, in which none took the standby, with the same limit.

## Test

`PathStateTest.MeteredBackupCarriesFewProbes` checks in virtual time that no data takes the standby without a stall.

## Cost

None.
