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

## Other releases of ipsec-mb

0.1.0 linked ipsec-mb and reserved the 1,024 bytes of 1.3's `gcm_key_data`. From 1.4 the structure has
1,280 bytes under the same soname, so an upgrade of the package overran the stack, and no other release's
header compiled.

| Option | Why not |
| --- | --- |
| Accept only the version of the build | The loader fails first if a release drops a symbol, and other versions lose the speed |
| Link the static archive | The build still depends on one header, and security fixes need a rebuild |
| `IMB_MGR` | Its layout also varies, and it adds 3 MiB to the resident set |

The library is now opened with `dlopen`. The three functions of an instruction set are used if they seal and
open a packet as OpenSSL does, without writing past 1,280 bytes of key or 512 of context into a 32 KiB guard.
Sealing costs the same: 45 to 47 ns against 44 to 47, with 1,000 keys. Only 1.3 was available; the tests stand in for other
releases with libraries that fill larger structures.

## Contexts belong to keys

The shared OpenSSL contexts were `thread_local`. They were destroyed before a static endpoint sealed its
last Reset, and they kept the latest key. Never freeing them would have leaked one per thread and kept the
key. OpenSSL's own exit handler also precedes the destructor of a static object that is older than the first use of OpenSSL,
which may be the application's; so the library opts out of it when it is loaded.

Each key now owns its context, and an HMAC copies a context with a placeholder key. CPU ns, range of 3
alternating runs on a loaded machine:

| OpenSSL | Shared context | Context per key |
| --- | --- | --- |
| AES-GCM, 0 B, 1 key | 391-549 | 194-295 |
| 0 B, 1,000 keys | 374-532 | 321-332 |
| 0 B, 12,000 keys | 409-639 | 876-1,441 |
| 1,200 B, 1,000 keys | 679-1,012 | 530-914 |
| 1,200 B, 12,000 keys | 860-1,156 | 1,316-1,923 |
| A forged generation (one HMAC) | 751-951 | 979-1,676 |

Robots and gateways with 250 robots lose nothing. One worker with 3,000 robots and no ipsec-mb pays about
twice as much, and an HMAC costs about 0.5 µs more.
