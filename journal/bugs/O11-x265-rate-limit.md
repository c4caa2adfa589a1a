# A higher bit rate of x265enc had no effect

## Found by

A model that tested the clients and connectors.

## Symptom

After `bitrate` was raised from 300 to 1,500 kbit/s, the stream kept 300.

## Cause

The sink's default `option-string` contains `vbv-maxrate`. At the next start, the sink took that string for the user's.

## Fix

The sink recognizes its own values, so a restart applies the new rate. A change while playing stays open: the element accepts `option-string` only in
READY, and without `vbv-maxrate` it has no buffer limit, which keeps frames within their lifetime.

## Test

`test_x265_starts_again_with_a_higher_bit_rate`, and the expected failure `test_x265_follows_a_higher_bit_rate_while_playing`.

## Cost

None.
