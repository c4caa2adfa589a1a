# Large cookies and HEAD failed at the console

## Found by

A model that tried the bug reports of comparable systems.

## Symptom

9 kB of cookies gave an empty response, and `HEAD /` a 405 with a body.

## Cause

The parser had its default limit of 8 KiB, and any of its errors closed the socket. Only `GET` was routed.

## Fix

The limit is 60 KiB, above which the answer is 431. `HEAD` works, and responses have `Allow`.

## Test

`WebServerTest.AcceptsLargeCookiesAndExplainsItsLimit` and `WebServerTest.AnswersHeadWithoutABodyAndNamesTheAllowedMethods`
