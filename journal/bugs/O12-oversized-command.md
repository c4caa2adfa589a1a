# A command could exceed the largest message

## Found by
A model that reviewed the [fix of O12](O12-largest-message-not-relayed.md).

## Symptom
An operator's local client could send 262,209 bytes, which is more than a robot's buffer of `MPDGRAM_MAX_PAYLOAD_SIZE` holds.

## Cause
The reserved channel has 64 bytes of room for a relay's header, which takes only about half of them. Neither end of a takeover
checked the payload inside. The receiver already rejected such messages on all other channels.

## Fix
The operator refuses the command as `too_large`, and a takeover message with such a payload is not decoded.

## Test
`test_largest_message_passes_in_both_directions`, `ControlMessageTest.RejectsPayloadAbovePublicLimit`

## Cost
None.
