# 2315: tests that fail now and then

**Found by** CI, and listed by the review of f470ff93. It stays open for the cases at the end.

## The crowd after a leader's death

**Showed.** `they_get_over_it_under_a_fifth_more_load` passed narrowly, and `four_thousand_quieter_ones_get_over_a_leaders_death` failed once other fixes had shifted its random numbers.
The crowd got over the death itself. It collapsed 8 to 15 s after the node's *return*, on two seeds of three.

**Cause.** Three kinds of optional packet grew with the queue. A voter repeated its ask for a read's confirmation after at most 20 ms, however long the round trip.
A client probed the node that it had left, which takes a dial, before its own call and whatever that met. And its routine greeting waited only once reads took 100 ms, which is too late.

**What each change gained**, by the switches of 9ef9db71. A seed counts as collapsed if some second serves under 90%.

| Change | 1,000 calls a second | 1,200 |
|---|---|---|
| none | 2 of 3 seeds collapse | |
| a: no greeting while datagrams show no news | 2 of 3 | |
| c: no repeat of an ask before 80 ms | 2 of 7 | 3 of 3 |
| p: probe only after a quick answer | | 2 of 2 |
| d: "quick" is 20 ms | | 2 of 2 |
| p and d | 0 of 4 | 2 of 2 |
| **c, p and d** | **0 of 4** | **0 of 3**, with 100% in every second |
| a, c, p and d | | 0 of 3 |

Those builds also repeated asks more often than f470ff93 does, which dff7e88a has undone.

**Fix.** The period of repeats follows the round trip up to 100 ms, which is c without its cost on a quick network. Probes and routine greetings follow only a read that was within 20 ms of the client's quickest. The switch a was dropped.

**Wrong guess.** That reads which wait for an election, since 2406, fed the collapse.

**Cost.** A client whose reads are always slow asks for the map once a minute, and stays with its second node.

## The light user in a flood

`a_flood_of_reads_keeps_to_datagrams…` had one wait of 22 ms against a limit of 20. By reading, a deferred packet counted as one call toward a round however full it was. It now counts its calls.

## Three scripts

That of 513 counted a disk's free inodes and then made as many files, and once got `ENOSPC` before the last. It now makes files until `ENOSPC`.

That of 2419 once could not tell, since too little had been copied in its two seconds. It now waits again, up to ten times, until it can.

That of 112 failed twice. It mounts an empty `/dev/shm` for its node, and those two runs had the cluster or the binary there. It now keeps the node's messages.

## The scripts of 3302, 1822 and 3182

Those had causes of their own: [4260](4260-get-r-blocked-the-runtime-on-a-slow-disk.md), [4261](4261-a-slow-move-into-a-quota-was-confirmed-uncounted.md) and [4262](4262-a-test-of-read-ahead-counted-the-scrub.md).

## The script of 1012

Its `rmtree` once gave `ENOENT` in the west, and changed nothing. The east publishes by `mv d published; mkdir d`, and on a busy machine the west can have the first step without the second.
`rmtree` begins with an `lstat`, which is a read, so that answer is right (P7). Half a second between the two steps showed it. The test was wrong, and now takes that answer from those first two calls alone, as it does `ESTALE`.

## The scripts of 523 and 524

Each gives a voter a set time to take in about a million files. At a load of 150 to 200 on 32 cores both ran out of it, in memory too, so the disk is not the cause.
The voter of 524 was still writing. That of 523 was up, and had not been restarted. Their limits are unchanged, and each now reserves six cores from the runner. In a run of all scripts, at a load of about 100, they then passed in 203 and 144 s. That does not help against others' load: at 160 and more, 524 failed in three runs of three and 523 in two.

## Not explained

Each of these failed only at a load average of about 300 on 32 cores.

- `a_drain_waits_until_the_last_copies…` and `two_rotten_disks_are_survived…`, once each. The runs were stopped before they printed why.
- A writer of `racing_replacements_never_mix` got `ESTALE`, probably by [3420](3420-a-new-mounts-first-release-was-overtaken.md). Since that fix its workload has run 432 times at a load of 200, and 1,578 times in a shorter form with four in ten of the mounts' threads at the lowest priority.
  That was on over 900 new pairs of mounts, and no call failed. By reading, a lookup still does not wait for a thread that sleeps in a page fault with a release in hand.

Both scripts of 125 held at a load of about 200, and are unchanged. [Their page](125-saved-onto-disks-that-were-given-up.md) says how they can fail on a starved machine.
