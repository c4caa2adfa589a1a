# A receipt at the data port became a payload

## Found by

A model that tested receipts as a user.

## Symptom

An application that answered with `sendto(receipt, source)`, and not to the receipt port, sent 18 bytes of token to the robot as a command.

## Fix

A channel with receipts ignores a well-formed receipt whose token has its worker's 32-bit secret, and warns once. Any other reply of that format
stays a payload, so a real one is taken for a receipt with a probability of 2^-32 per token.

Accepting it as a receipt was rejected by reasoning. The data socket's arrival times err towards earlier, which is safe for an age, but could confirm a late read.

## Test

`ReceiptTest.ReceiptAtDataPortIsIgnoredButReplyOfItsFormatIsPayload`.
