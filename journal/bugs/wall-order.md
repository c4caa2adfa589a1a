# The wall lists robot-10 before robot-2

## Found by

A model that paged through 60 robots.

## Symptom

The first screen had robot-1, robot-10 to robot-19 and robot-2. The next button wrapped around, and the previous one did nothing on the first screen.

## Cause

The wall kept the console's order, which compares bytes.

## Fix

The wall compares numbers by value, and disables each button at its end.

## Test

`test_wall_pages_through_fleet_in_numeric_order_and_drives_over_tls`
