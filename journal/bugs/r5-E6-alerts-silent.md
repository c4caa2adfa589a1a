# E6: `RobotsLost` and `GatewayListBehind` stayed silent

## Found by

A model that tested the administration.

## Symptom

After one gateway's robots file had lost seven robots, which continued on another, their later outage fired nothing. A gateway with a revoked authority's version 1000
listed robots with the revoking version 8 as having an older list.

## Cause

The rules took every scrape of any gateway's `mpdgram_robot_revoked` for a close. The status compared version numbers instead of the order of lists.

## Fix

A revocation counts as a close only at the gateway that heard the robot last. That needs no new metric, so it also works with gateways of 0.5.0. The status uses `FleetIdentity::is_newer`.

## Test

`test_revocation_at_another_gateway_hides_no_later_outage` and `test_gateway_with_list_of_revoked_authority_is_behind`.
