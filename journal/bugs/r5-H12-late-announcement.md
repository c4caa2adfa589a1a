# A wrapped program got no commands, or late ones, if it had not bound its socket itself

A model that tested the fix of H12 found these. ../safe-channel-default.md has the design.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With an inherited or unbound socket, a program in `select` got 0 of 100 commands. Without the key, it read 8 up to 1.3 s late | The library announced such a socket only at a read or once it was readable, and the daemon waited for that | It announces a socket as soon as the process has it | `UnboundSocketIsAnnouncedAfterManyOthers`, `test_inherited_socket_is_announced_before_its_first_use` |
| The same after closing all other descriptors, or the original of a duplicate | That closed or ended the announcement | Closing skips announcements, `dup2` renews one, and a duplicate inherits its original's class | The other cases of `AnnouncementTest` |
| A plain successor on a supervisor's socket got a header in 75 of 75 reads | The daemon kept a positive answer forever | It asks again: 0 headers with `exec`, and 1 without the key | `ExecModeSendsNothingAfterAnnouncementHasEnded`, `AutomaticModeSendsHeadersUntilSocketIsReadWithoutAnnouncement` |
