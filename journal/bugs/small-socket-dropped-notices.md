# A small socket dropped gap notices

## Found by

A model that tested the fixes of the UDP channels.

## Symptom

Without `udp_diag`, up to 10 of 3,600 datagrams were neither read nor in a gap notice.

## Cause

`/proc/net/udp` lacks the size of a buffer, so notices waited only for a socket of the default size. Nothing checked whether one had entered.

## Fix

A notice to a socket that can overflow has readings of UDP's `InErrors` around it, within the rate of checked sends. If that and the socket's drop count have
risen, it stays in the queue. Eight runs then had no unreported datagram, and six of seven earlier ones had 1 to 4. If another sender overflows the socket at
the same time, a notice can arrive twice.

## Test

`WithoutUdpDiagTest.NoticeThatSmallSocketDropsIsSentAgain`.
