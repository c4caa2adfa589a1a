# A truncated issuers file ends every takeover

## Found by

A model that checked the manual against the code.

## Symptom

An issuers file of 0 bytes, which a shell redirection leaves until its command prints, revoked all grants within about a second.

## Cause

The reloader shared the robots file's watcher and parser, but the rule for 0 bytes was in the robots' reloader alone.

## Fix

Both call `reject_empty_file`. SIGHUP applies an empty file, and a file with only comments still needs none.

## Test

`test_issuers_file_of_0_bytes_applies_only_on_sighup`
