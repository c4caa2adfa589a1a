# Splitting the controller, and what its mechanisms gain

## The split

`DelayTarget` had four states, and encoded a fifth in a timestamp. The plan was three limits whose minimum applies: delay, loss and token bucket.
There are two, `QueueLimit` and `TokenBucketLimit`, and they exclude each other as before. That allowed a proof: 497 of 500 random simulations gave identical
reports, and the other three, in which a policer ends, differed by under 0.01 points.

A separate loss limit was not built. Loss lowers the delay's target in a short buffer, and the delay then does most reductions, so that limit would need a copy of the delay's law.
Before the split, one state `recovering` replaced four windows after a limit's end. Equal windows gave identical reports in 200 dips and delay steps.

## The nine mechanisms

Simulated percent missed, on 60 new random scenarios with the conditions that each is for (20 for the blocking limit). *Wasted* is of the transmitted datagrams.

| `--disable` | Conditions | With | Without | Elsewhere, without |
| --- | --- | --- | --- | --- |
| `bucket-prober` | A policer ends | 21.1 | 25.3 | Lasting policers: 0.1 less |
| `recovery-prober` | Dips of a shared hop | 18.5 | 21.3 | No change in lasting overload |
| `competition-detector` | TCP flows | 29.8 | 36.1 | No change |
| `jitter-allowance` | A fault under heavy jitter | 10.0 | 18.9 | Lasting overload: 0.3 more |
| `packet-spacer` | Short buffers, wasted | 3.9 | 4.7 | No change |
| `overflow-detector` | The same | 3.9 | 5.6 | Identical |
| `blocking-limit` | Stops beside long `high` batches | 0.1 | 28.7 | |
| `overtaking-guard` | A short lifetime on a standby | 13.5 | 29.5 | No reorder buffer: 18.8 against 15.7, but control 3.9 against 7.4 |
| `sparse-channel-detector` | Control beside a `high` flood | 0.3 | 24.2 | Identical |

All nine gain something. Two did better in a simpler form, on 80 other short buffers with 8.2% wasted:

- Comparing the losses of small and large packets replaces `OverflowDetector`: 7.7%.
- Spacing every packet replaces `PacketSpacer` and its bound on a burst: 7.4%, for 2 ms more p99 latency.

[The patch](patches/deleted-congestion-rules.patch) restores both, and the rules below, in the commit that deleted them.

## Smaller rules

About 35 were disabled one at a time, on 40 to 150 cases per kind, or against the tests.

| Rule | Without it | Result |
| --- | --- | --- |
| A faster link starts a recovery probe | Dips 0.25 points worse | Deleted |
| A spike from 10 ms instead of 25 makes an onset tentative | Control in lasting overload 2.5 to 2.0; dips 0.3 worse | 25 ms |
| Packets in flight correct a reduction | No change with up to 24 robots | Deleted, **and restored**: with 800 robots, control missed 2.1 instead of 1.3 |
| An abandoned limit starts a competition | No change in 150 random cases | Deleted, **and restored**: 8 robots beside a flow missed 1.5 instead of 0.8 |
| An onset on a link that only seems full | No change in seven kinds; even traffic on a small hop 0.7 to 4.6 | Kept |
| The compensation for `--reorder none` | 15.7 to 30.6 | Not deleted here |

So a few hundred random cases do not prove a rule useless. Of 17 rules in the send path and the path model, nearly each had a test that failed without it.

## The size

The aim was under 8,430 lines in `src/core/{send,path}`, from 9,057. **It is missed.** The deletions saved about 130 lines, and the split and the switches cost as much.
The rest is mechanisms with a measured gain, so the aim could be met only by giving up fixed bugs.

## The remaining misses

- A slow link's buffer no longer passes for a policer: [the fix](bugs/C3-wrong-limits-refuse-large-batches.md).
- `normal` beside large `low` frames misses 4.6%. Always leaving it room in flight gave 3.0%, and exempting it from the limit while `low` is sent 1.5%. Neither reaches 1%, so it stays a bug.
- The onset of a sudden overload, a failover onto a full backhaul, a start on a full buffer, an unknown policer, a policer's end and uneven shares are now
  stated limits. The first two need a round trip of feedback, and a policer shows only by its drops. [Earlier attempts](bugs/C-attempts-that-failed.md), those on
  [short buffers](bugs/C5-short-shared-buffers.md) and on [policers](bugs/C3-policer-outlives-its-end.md), and the rules above each gained at most a few points.
