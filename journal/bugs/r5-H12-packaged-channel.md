# With the packaged configuration, a paused program read old commands

A model that followed the manual found it: after a pause of 0.6 s, a program under `mpdgram exec` read commands that were that old.

The channel sent deadlines only with `receipts = true`, which was off, because a plain program would execute the header. The daemon could not tell
the two kinds of program apart. Now `exec` announces its sockets, a channel without the key follows that, and the packaged command channel sends
to no other socket (../safe-channel-default.md).

Tests: `ReceiptModeTest`, `test_packaged_and_default_channels_protect_wrapped_program` and
`test_packaged_channel_sends_nothing_to_plain_socket_and_says_why`.
