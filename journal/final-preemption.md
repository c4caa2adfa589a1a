# Making a preemption final

## Problem

In 0.2.0 a preempted operator gave up only if it heard of the preemption. One whose link was down kept asking for the
lease, and drove again once the supervisor had left. A restart of the robot's daemon forgot the holder, so the lease
went to whoever asked first, and until then the robot obeyed the gateway's applications.
[The search](simulated-takeover.md) finds all three.

## Options

| Option | Result |
| --- | --- |
| Remember the preempted sessions (not built) | An unbounded list, which a restart loses |
| Grant nothing for one lease duration after a start (not built) | No storage, but every start delays takeovers, and a preempted operator still returns |
| Store the grant in the state directory (not built) | A takeover then depends on a disk that may be full, slow or read-only |
| **Separate acquiring from renewing, and keep the latest grant in shared memory** | Chosen, in 0c256cf |

An operator acquires once, and then only renews. The robot renews only the session of its latest grant, so it needs
no list. An acquisition names the number of grants so far, so a delayed one cannot undo a later grant.

Shared memory survives the daemon but not the machine. After a reboot nobody can renew, and the operator exits with
that reason. `RemoveIPC=yes` would delete the record at each restart, so the systemd unit no longer has it.

An outage that is longer than the lease would still let a waiting operator overtake the holder by a few
milliseconds. So for 1 s after a reconnect the lease is reserved for the latest holder, except against a supervisor who may preempt it.

## Results

Of seeds 1 to 2,000 of `mpdgram search --operators`, 255 had a second driver or an undone preemption at d626f89,
and none with this change alone.
