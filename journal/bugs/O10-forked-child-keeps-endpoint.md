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

The process that opened a client shuts its sockets down. UDP sockets and the lock are replaced in the child by a handler of
`pthread_atfork`, for which the parent waits. At first a child closed them only when it destroyed its copy, which most never do.

A testing model then found three faults in Python. A child freed a client that a thread of the parent was changing (4 of 1,476 children aborted),
so it now abandons an endpoint that was in a call. The exit hook detached the client of a daemonized child, and wrote to a descriptor that a
child had reused, so it now leaves clients and inherited endpoints to the kernel.

## Test

`test_forked_child_that_*_its_copies_holds_no_lock_or_port`, `test_client_detaches_although_a_forked_child_has_its_sockets` and
`tests/e2e/test_client_fork.py`.

## Cost

`fork` waits until the child runs. The shutdown in the destructor was [a regression](parent-exit-detached-childs-client.md).
