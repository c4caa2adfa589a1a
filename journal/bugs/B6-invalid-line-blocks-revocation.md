# B6: an invalid line blocked every revocation

## Found by

A model that tried the product as a teleoperation platform would.

## Symptom

One edit removed a driving operator and added `bob+night@example.com`. The name was invalid, so the operator kept driving.

## Cause

A reload was all or nothing, across both files. An unreadable or empty robots file, or a list that exceeded the descriptor limit, blocked
removals in the same way.

## Fix

`update_peers` applies each valid line. An invalid line keeps the previous entry that has its name, or whose key is anywhere in it, which
covers a mistyped name, a mistyped key, commas and two joined lines. Each file fails by itself, and a list that is too large still removes.

The all-or-nothing rule had also protected against truncated files, so those are now recognized explicitly.

| Option for an invalid last line | Result |
| --- | --- |
| Treat it as any other line | A full disk or a generator's error message revokes the rest of the fleet |
| Never remove | New lines are appended, so the commonest mistake still blocks revocations |
| Keep the peers that followed it in the previous order | A generator that changes its order revokes the fleet |
| Chosen: never remove if the line lacks a newline and is the start of a valid line, or if no line has a key or a known name. If only the last line has neither, allow a quarter of the peers, from 1 to 8 | A shortened key on an unterminated last line still blocks removals, because it is exactly what truncation leaves. The error says so |

Symbols such as `=` are valid only before an `@`, so that a private key in the name's field is still rejected, and never becomes a label.

## Test

`InvalidPeerFileTest`, `PeerReloaderTest.RemovesPeersIfValidatorFails`, and `test_invalid_line_blocks_neither_revocation_nor_new_operator`.
