# Balance moved robots to a gateway whose application had not started

## Found by

A model that checked histories of requests against the promises.

## Symptom

A gateway's daemon started 25 s before its application. 3 of 12 healthy robots moved there, and each delivered nothing for 1.1 to 2.3 s.

## Cause

An offer for balance was declined only for a suspect service, and a service became suspect only by failing a robot. The daemon's readiness was ignored.

## Fix

A channel that works at the offering gateway, and is neither ready nor working here, counts as worse. No robot tries it in the daemon's first 60 s.
Later the usual trials apply. Without them, a gateway whose clients each read one robot would never be balanced, because those are never ready.

## Test

`NewGatewayTest`

## Cost

A restarted daemon whose clients read only single robots gets none for balance or overload for 60 s, unless one arrives for another reason.
An application that is absent for longer still costs one robot 1 to 2 s every 15 s. A gateway on the library has no readiness, and is unchanged.
