# A21: a private key's text stays in memory, or is printed

## Found by

Models that tested storage and membership.

## Symptom

Three copies of the text stayed on the stack after `load_private_key`. A key that was pasted into `--gateway`, or into
`--key` with its newline, appeared in the error.

## Cause

The text passed through a stack buffer and the stream's buffer. Only one option checked for a pasted key, by its last
character.

## Fix

The file is read without buffers into the string that is wiped, also after an error. `redact_private_keys` is applied to
quoted input, to the errors of `load_private_key`, and to every error that the program prints.

## Test

`tests/python/test_key_erasure.py` and `tests/e2e/test_key_secrecy.py`.

## Cost

None.
