# Numbered fields: the last break of the wire format

## Problem

Four releases had four wire versions, so each upgrade needed two pools of gateways and two builds of the operator. The Noise payloads had
fixed sizes, control messages rejected trailing bytes, takeover and client messages were positional structs with one exact version, 11 of 16
takeover types were used, and nothing announced what a peer could do. An unknown option also sent its packet through the control plane.

## Options for the encoding

Only the chosen one was built. The others were judged from their documentation and packages.

| Option | For | Against |
| --- | --- | --- |
| Protocol Buffers (`libprotobuf-lite`) | Well known; keeps unknown fields | Generated classes own their strings, so each relayed payload is copied and allocated. A second set of types beside the structs, a code generator for the cross build, and no field that must be understood |
| protozero (Debian 1.7.1, header-only) | No allocation; the protobuf format | It has only a cursor and a writer: the declarations, sizes, enumerations and forwarding, which are most of the work, would remain. It reports malformed input by exceptions. conda-forge has no package for the oldest and newest toolchains. Its key has no spare bit, and a parity rule for critical fields leaves 8 and 7 one-byte numbers, where `LeaseRequest` has 16 fields |
| CBOR through nlohmann-json | Already a dependency of the program | A tree of allocations per message, and a new dependency of the library |
| Positional structs with a length, growing at the end | The smallest change | No critical or retired field, and a sender must write every earlier field |
| **Own keys, `number * 4 + critical * 2 + has_length`, and varints** | 31 one-byte numbers; about 650 lines, which replaced about 500 of hand-written codecs | Our own parser, so it has a fuzzer |

## Decisions

- **An absent field is zero, not its initializer.** Otherwise `software_version = get_software_version()` would be omitted and then read as the
  receiver's own, and editing an initializer would change the protocol.
- **Numbers increase.** Decoding is one pass over the declared fields, and rejects duplicates for free.
- **Each member needs a field,** or the build fails.
- **A relay keeps unknown fields below 64.** Keeping all would let an operator forge, through an old gateway, a field that a newer gateway
  vouches for, as it does for `is_supervisor`. It also keeps the original of an enumerator that it replaced with a fallback.
- **Fallbacks only where they are harmless:** reasons and outcomes. An unknown lease action, phase or priority rejects the message.
- **MP_CONFIRM repeats only the type** of a control message. With the whole option, a message of over 241 bytes could never be confirmed.
- **Path Summaries can exceed an option:** 8 typical paths fit, and 4 with the greatest values. The encoder omits the last paths, which then start
  without inherited estimates. Continuing a message in a second option would not fit the smallest MTU.
- **Data and feedback options keep their fixed layout.** A key per field would add at least 7 bytes to each data packet. They grow by new options and subtypes.
- **The records in shared memory keep the positional format,** because a restarted daemon reads those of its predecessor.

## Costs

| | Before | After |
| --- | --- | --- |
| Data packet, feedback Ack | 96, 92 bytes | The same |
| `wire_overhead_ratio`: steady; sparse commands; driver | 0.14029; 4.767; 0.2328 | 0.14029; 4.757; 0.2327 |
| Encode and decode at `-O2`: offer, send request, reply | 58, 71, 25 ns | 190, 148, 39 ns |
| Gateway with a local client, µs per datagram, 5 alternating runs at `-O1` on a busy host | 13.7 (11.9 to 14.7) | 13.4 (12.9 to 15.1) |
| `search --operators`, 600 seeds | No failure | 1, of the known needless refusal in a move |

Two attempts at the codec's time failed. One-byte fast paths for varints gained under 10 ns. `[[gnu::flatten]]` on the client codec gave 103, 98 and
26 ns, but its file then took 2 minutes to compile with ASan, for under 1% of a datagram's time.

## Seeded tests that changed

Smaller control packets shift every simulation slightly. Four tests flipped, and none shows a change in distribution.

| Test's scenario | Other run seeds | Before | After |
| --- | --- | --- | --- |
| Search seed 96000435: 99% or less in the last second | 200 | 20 | 16 |
| Search seed 52001796: a miss in a planned move | 120 | 14 | 12 |
| Search seed 910904: the same | 120 | 3 | 1 |
| Shared hop: mean on-time ratio of `sensor`; seeds under 98.5% | 800 | 99.956%; 3 | 99.954%; 2 |

The search seeds belong to open issues, and had passed by chance. They are expected failures again. The two ratios are now means over 20 seeds.

## The mixed fleet

`tests/next_release/` specializes the codec's field list through a forced include, so the product has no test switch, and only the modules that use the
codec compile twice. That build creates a file for each kind of message whose extra field it has received. With both far ends upgraded and the gateways
not, those files prove that the relay forwards unknown fields. One simulation cannot mix two builds, so virtual time covers no and all extra fields.
