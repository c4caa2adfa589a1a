# `AsyncDriver` kept a future for each cancelled wait of an idle client

## Found by

A model that tested the clients and connectors.

## Symptom

`asyncio.wait_for(driver.receive(), timeout)` in a loop, on a client without traffic, left 8,001 futures and 1.2 MB after 8,000 timeouts.

## Cause

A waiter left the driver's list only when the descriptor was next readable.

## Fix

A cancelled wait removes its waiter.

## Test

`test_cancelled_receive_leaves_no_future`.

## Cost

None.
