# O7: a bad path delays a failover beside working ones

## Found by

A model that tested deployment on Linux networking.

## Symptom

An unused device that flapped every 0.3 s delayed a failover to 4.2 s. A fast path that passed only a flow's first packet delayed it to 1.1 to 1.7 s, and a start to 2.3 s.

## Cause

A change of any path restarted the wait for the old connection's joins. The first Response selected the first subflow, and nothing replaced that.

## Fix

The wait applies only if every path that brought the evidence has changed. A path is suspect if it did not work for the old connection, or left a handshake's
Ack unanswered, and its Responses then yield to those of the other paths for 150 ms. Moving the first subflow to another path was rejected: if only the answer
was lost, the gateway has already opened it with the first path's name and priority.

## Test

`BadPathTest` in `tests/endpoint/bad_path_test.cpp`.

## Cost

If only a suspect path works, the handshake takes one or two more rounds of Requests. A gateway that stalls for over 250 ms before an Ack gets that handshake
again, at most once per further path.
