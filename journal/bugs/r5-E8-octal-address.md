# E8: a zero-padded address was read as octal

## Found by

A model that tried other systems' public bug reports.

## Symptom

`sign` accepted `127.000.000.010`, and robots sent to 127.0.0.8.

## Cause

The check accepted whatever `inet_aton` does.

## Fix

Settings and lists refuse a number whose leading zeros change its value. `192.168.001.005` means the same either way, worked before, and still does.
Lists that are already signed still load on robots, because they may have revocations.

## Test

`AddressTest.RefusesHostWhoseLeadingZerosChangeItsValue`.
