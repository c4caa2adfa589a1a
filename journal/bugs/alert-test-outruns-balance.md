# The alert test's rules ran faster than the balance

## Found by

CI under TSan.

## Symptom

`GatewayUnreachable` fired in the test's rolling restart.

## Cause

The test runs the rules 20 times faster, so the alert's 3 minutes are 9 s. The daemons run in real time, and the balance may take 30 s to
return a robot to the gateway that restarted last. It had taken over 10 s.

## Fix

None in the product. The test requires that this alert has ended within those 30 s, and that no other has fired.

## Test

`test_each_alert_fires_for_its_fault_and_none_in_a_rolling_restart`.

## Cost

None.
