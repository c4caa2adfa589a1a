# A20, A22: a daemon does not exit, or dies of SIGHUP or its thread limit

## Found by

Models that tested membership and the daemons' run-time behaviour.

## Symptom

With a full standard error or a paused reader of the capture, a daemon outlived any number of `SIGTERM`s. `SIGHUP`
killed one that was reading its settings. A gateway at its thread limit aborted at its first handshake.

## Cause

The main thread read the signals, and the exit joined threads that can block without limit. A stalled disk under the log
or the robots file had the same effect. Signals were blocked only after the settings were read. `StateFile` and
`EpochStore` started threads from packet threads, where nothing catches an exception.

## Fix

`ExitGuard` reads the signals on a thread that does nothing else, and ends the process 1 s after a second signal, 20 s
after the start of a shutdown, or 1 s after the daemon has its exit status. A timeout on each join was rejected, since
it covers only the waits that are known. The services now end before the metrics server, which takes up to 2 s.
`StateFile` and the messages start their threads when the daemon opens, and `EpochStore` treats a missing thread as a
failed write.

## Test

`tests/e2e/test_daemon_exit.py`.

## Cost

One more thread per daemon, and each state file's thread exists from the start. A forced exit leaves the log as a crash
does.
