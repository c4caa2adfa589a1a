# A refused renewal ended the takeover at the next restart of a gateway

## Found by

A model that recorded histories with grants, and one that used them as a platform would.

## Symptom

1. After a renewal with a future `nbf` or another `aud`, open connections kept the previous grant. Restarting the gateways then ended the takeover, in 2 of 2 trials.
2. After a renewal for other robots, the holder got the robot's statuses for 2 s, and its observation became `active` four times.
3. If only one gateway refused a grant, the operator logged that it "does not list this key".

## Cause

1. Handshakes used the latest credential at once.
2. The gateway cancelled the request as an operator would, and a cancelled request still gets statuses until it expires.
3. The log and the status ignored the rejection's `grant_error`.

## Fix

1. The previous credential stays until a gateway accepts the new one. Handshakes use it while the new one is refused. It cannot stay longer, because a renewal may shorten a grant.
2. The gateway's own cancellation removed the request. [That was not enough](holder-read-outside-grant.md).
3. Both name the error.

## Test

`HandshakesUsePreviousCredentialWhileGatewaysRefuseLatestOne`, `test_rights_follow_the_latest_grant`, `RenewalForOtherRobotsEndsActiveAndParkedSubscriptions` and `test_operator_names_cause_at_the_one_gateway_that_refuses`.

## Cost

While issuers are rotated, a restarted gateway that lacks the new one refuses the operator as soon as another has accepted it.
