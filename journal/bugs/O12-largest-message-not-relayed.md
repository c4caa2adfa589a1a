# The largest message did not pass a relay

## Found by
Models that tested takeovers and the bindings.

## Symptom
Messages of 262,208 bytes were accepted, and never reached the other end of a takeover.

## Cause
The public limit included the room that was meant for the relay's header.

## Fix
Payloads on the reserved channel may be 64 bytes larger, also in a batch. Lowering the public limit would have broken programs.

## Test
`test_largest_message_passes_in_both_directions`

## Cost
None.
