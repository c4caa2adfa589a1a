# The dissector tests failed for some ephemeral ports

## Found by

Repeated runs of the process tests.

## Symptom

`test_lua_dissector_decodes_capture` failed once with the expert message "Possible traceroute".

## Cause

A robot's path had got a port that traceroute also uses, on which tshark's UDP dissector remarks.

## Fix

The two tests of a real capture ignore that one message.

## Test

The same tests.

## Cost

None.
