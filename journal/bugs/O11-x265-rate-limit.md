# A higher bit rate of x265enc had no effect

## Found by

A model that tested the clients and connectors.

## Symptom

After `bitrate` was raised from 300 to 1,500 kbit/s, the stream kept 300.

## Cause

The sink's default `option-string` contains `vbv-maxrate`. At the next start, the sink took that string for the user's.

## Fix

The sink recognizes its own values, so a restart applies the new rate. The element accepts `option-string` only in READY, so a change while playing stayed open at first.

We had guessed that x265 has no buffer limit without `vbv-maxrate`. In fact it then takes the bit rate for it, at each restart of the encoder. So the sink sets only `vbv-bufsize`.
After a change from 500 to 1,500 kbit/s the stream has 1,428 instead of 524, and lower rates and their largest frames are unchanged. The buffer keeps its initial size.

## Test

`test_x265_starts_again_with_a_higher_bit_rate`, and `test_x265_follows_a_higher_bit_rate_while_playing`.

## Cost

None.
