# 100,000 enrolled keys: one directory for all workers, and an epochs file that grows by appends

## Problem

A review started a gateway with 100,000 keys, 8 workers and no connection. Three costs grew with the fleet instead of with the robots that were there:

- Each worker had a record, a tree node by key and one by name for every key: 355 bytes.
- Each gateway exported `robot_enrolled` for every key, which is 4.8 million series on 48 gateways.
- `robot-epochs` was replaced in each second with a handshake: 5.9 MB/s once all keys were known.

## The keys

| Option | Result |
| --- | --- |
| Give each worker only the keys that steer to it | Not built. An operator's worker looks up any robot's name, and a library's `PeerId` is the index into the whole list |
| One table behind a lock | Not built. A rehash during a reload would stall every worker's handshakes, and library workers with different lists would get gaps in their `PeerId`s |
| An immutable `PeerDirectory`, replaced at each reload | Chosen. A worker keeps one bit per key, and a record only for a robot that it has dealt with |

[Tail latency](gateway-tail-latency.md) had rejected a shared table because each worker has state per robot. That state is needed only for robots that come.
Changes still apply 32 per step. A revocation bars handshakes as soon as the worker adopts the directory, and an authorization waits for its step. Otherwise a name with a new key could connect while the old key's session still held the name's ports.

The rest was the reloader: ordered maps and string sets of the whole file, and three copies of its text. It now uses hash tables of views, and keeps one copy.

| 100,000 keys, 8 workers, -O1, 3 busy cores | Memory, MiB | Start, s | One added key, CPU s | Series |
| --- | --- | --- | --- | --- |
| Before | 404 | 3.4 | 0.8 | 100,112 |
| The directory and the hash tables | 86, and 100 after a reload | 0.27 to 0.37 | 0.3 | 113 |
| One copy of the text, and `malloc_trim` after a reload | 87, and 84 after a reload | 0.29 | 0.35 | 113 |
| A fixed `M_MMAP_THRESHOLD` instead of `malloc_trim` | 59, and 62 after a reload | 0.30 | 0.4 | 119 |

Those runs had no connection. A model that tested the change with a takeover found 50 MiB more: the relay kept a deque by `PeerId`, so one lookup of the last robot cost each worker 6.5 MiB. It is a hash table now.
A revoked key stays in the directory, because its `PeerId` must stay valid. Replacing all 100,000 keys therefore adds about 15 MiB until the next restart.

## The series

`robot:mpdgram_lost` already finds a robot by its own past series. It used `robot_enrolled` only to excuse revoked robots, so a gateway now states `robot_revoked` for those that it has seen in the past hour.
Only a list of all names shows a robot that has never connected. That list is equal on all gateways, so it moved to `/metrics/enrolled`, for one of them to be scraped.
Electing an exporter by the gateway list was not built: the names would vanish with that gateway, and it would have 100,000 series unasked.

## The epochs

The format is unchanged, but a key may be repeated, and its greatest epoch counts. A change appends its line, and the file is replaced when it has doubled.
A power loss can tear the last line. Its digits are then a prefix of the epoch, which is smaller and loses to the earlier line. The hazard is the opposite: a key can start with digits, so an append
after a torn line would multiply that line's epoch, and put the robot ahead of every clock. So a process appends only to a file that it has written itself and that has the expected size. Its first write, and the first after a failure, replace the file.
