# The target fleet on real machines

## Questions

One machine of 32 cores carries about a tenth of the target: 1,200 robots on 36 daemons, each at a tenth of its load. It cannot answer these.

1. Does a gateway carry its share of the target, 333 robots and about 95,000 datagrams per second in and out, on time over a real network? Six gateways and 2,000 robots answer that.
2. Do 12,000 robots, 400 of them driven and observed, stay within 0.2 points of the path loss, with the worst 1% at 99%?
3. At that load, does every driven robot stay under 200 ms when a zone fails, and under 500 ms for a region? Do the survivors keep their own robots on time? How long does a reconnect of all robots take?
4. Where does the time go, and who is last?
