# Packet protection

## Problem

Every packet is sealed once and opened once, and there are up to two feedback packets, with empty
payloads, per datagram. A gateway with 250 two-path robots has 1,000 keys and one with 3,000 has 12,000.
The simulator pays for both ends.

## Options

`build/tests/crypto/crypto_benchmark` (target `crypto_benchmark`), AMD EPYC with VAES in a shared KVM
guest. Sealing with a 52-byte header, keys in scattered order; CPU ns, median (range) of 3 interleaved runs.

| Implementation | 0 B, 1,000 keys | 0 B, 12,000 keys | 1,200 B, 1,000 keys | 1,200 B, 12,000 keys | Expanded key |
| --- | --- | --- | --- | --- | --- |
| OpenSSL 3.0 AES-256-GCM, one context, key set per packet | 405 (401-407) | 400 (384-410) | 815 (723-876) | 739 (734-798) | none |
| ipsec-mb 1.3 AES-256-GCM | 39 (39-40) | 46 (45-49) | 140 (132-142) | 520 (492-527) | 1 KiB |
| OpenSSL 3.0 ChaCha20-Poly1305 (1 key) | 511 (465-537) | | 1,127 (1,103-1,231) | | none |

An OpenSSL context per key was not built: an earlier measurement had it twice as slow as the shared
context at 9,000 keys.

## Choice

ipsec-mb on amd64, OpenSSL elsewhere (`MPDGRAM_USE_IPSEC_MB`); a test checks that they agree on every
payload size. By itself it saves 360 ns per feedback packet and 220 to 680 ns per data packet. It costs
2 KiB per subflow, and at 12,000 keys cache misses on the GHASH tables take most of the gain on data.

Keys rotate by sequence number, `number >> 22`, instead of by a key-phase bit as in QUIC. There is no
update state to lose or reorder. Each generation derives directly from the subflow's secret; a hash
chain would have given forward secrecy within a connection, but lets a forged number demand up to 2^26
steps, and the connection's secret has to stay in memory for later joins anyway. A forged generation
costs 701 ns (694-767) and changes no state.
