# A robot did not start without a route to `forward`

## Found by

A model that tested deployments.

## Symptom

The robot exited with status 1 if its links were not yet up.

## Cause

A failed `connect` was fatal at the start.

## Fix

The socket stays open, and connects once the route exists.

## Test

`test_robot_starts_without_route_and_follows_new_address`.

## Cost

None.
