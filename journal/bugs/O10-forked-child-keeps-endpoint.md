# A forked child kept a closed endpoint's lock, port or attachment

## Found by

Models that tested the client libraries and the storage.

## Symptom

After a child had closed its copy, the parent could not open its endpoint again. A closed client stayed
attached while a child lived.

## Cause

A child cannot run the endpoint's destructor, so it leaked every descriptor. A client only closed its sockets,
of which the child had copies.

## Fix

When a child destroys its copy, the driver closes the sockets and the lock and nothing else. The process that
opened a client shuts its sockets down.

## Test

`test_forked_child_that_closed_its_copies_holds_no_lock_or_port` and
`test_client_detaches_although_a_forked_child_has_its_sockets`.

## Cost

A child that goes on using a client after its parent has destroyed it gets `daemon_lost`, and attaches again.
A child that never closes a robot or a gateway still holds its lock and port.
