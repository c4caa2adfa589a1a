# A truncated issuers file ends every takeover

## Found by

A model that checked the manual against the code.

## Symptom

An issuers file of 0 bytes, which a shell redirection leaves until its command prints, revoked all grants within about a second.

## Cause

The reloader shared the robots file's watcher and parser, but the rule for 0 bytes was in the robots' reloader alone.

## Fix

An empty issuers file applies once it has stayed empty for 3 s, or on SIGHUP. A command that prints later than that still ends the takeovers.

The first fix required SIGHUP, like a robots file. A model that tested grants showed that this was worse: deleting the only issuer's line also leaves 0 bytes, and its holders drove on.

## Test

`test_issuers_file_of_0_bytes_applies_after_3_s`
