# A read-only file system opened a private client socket to the group

## Found by

A model that tested the storage and the log tools.

## Symptom

With `client_socket` in a directory of mode 0700 on a read-only file system, a member of the daemon's group
attached, read commands and sent datagrams. Separately, a daemon did not start in a directory that was
read-only by its mode.

## Cause

The fallback to the abstract namespace modelled only the socket's own mode, and applied only to `EROFS`.

## Fix

`UnixListener` also checks that the peer can enter each directory of the path, and uses the group of a
set-group-ID directory. It denies other users behind an access control list rather than interpret it. The
fallback also applies to `EACCES` in the daemon's own directory.

## Test

`tests/e2e/test_socket_access.py`.

## Cost

On a read-only file system, a user who has access only through an access control list or a bind mount cannot
attach.
