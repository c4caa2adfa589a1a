# F1: a truncated DNS answer was final

## Found by

A model that compared the code's assumptions with its dependencies.

## Symptom

A first start behind a dead default route never connected if the name server answered over UDP with the TC bit and no records, as under
response rate limiting.

## Cause

`LinkResolver` set `ARES_FLAG_IGNTC`, assuming that a truncated answer has enough addresses, and polled its sockets only for input.

## Fix

c-ares repeats the query over TCP, with the same device and source address. The poller reports the socket when it is connected.

## Test

`test_first_start_repeats_truncated_answer_over_tcp`, and `test_lookups_continue_after_refused_tcp_connection` for a closed port.

## Cost

The records of a truncated answer are no longer used if TCP is blocked. The system's resolver behaves the same.
