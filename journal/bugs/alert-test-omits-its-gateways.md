# The alert test's gateway list omitted its gateways

## Found by

CI under TSan.

## Symptom

`GatewayUnreachable` fired in the test's rolling restart.

## Cause

The test's list named only an unused gateway, so no robot returned to the gateway that restarted last. The alert is meant to fire for that.
The test usually looked a second before it did. A first guess, that the balance was only slower than the accelerated rules, was wrong:
no robot came within 30 s.

## Fix

None in the product. The list names both gateways during the rolling restart, and the assertion is unchanged.

## Test

`test_each_alert_fires_for_its_fault_and_none_in_a_rolling_restart`.

## Cost

None.
