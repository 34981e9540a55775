# 3485: a move that the old primary has accepted cannot be called off

**Found by.** The review of f470ff93. It was a part of [2123](2123-a-walk-a-move-and-a-rejoin.md).

**Showed.** East has accepted a move to west, the command dies, and west stops answering. `move-primary east` is refused, and no region takes writes.

**Given up.** No fix is possible. Take two runs. In one, west lost power just before it was asked to accept. In the other, west accepted, was told that the move was chosen, and was cut off before east heard anything more. East has received the same messages in both, so it must act alike. In the second, west is the primary, and with two regions confirms writes that a call-off would lose. This is the blocking of two-phase commit, and asking west first only moves it to the other side.

**How to avoid it.** Bring west back, and run the command again. Or give west up with `promote east --lost west`, which works since [3484](3484-a-move-to-a-region-that-is-lost-stopped-the-cluster.md).

**Test.** `an_accepted_move_can_be_called_off_without_giving_up_the_successor` is expected to fail.

**Now a limit.** It gives no wrong answer, and the argument above holds. So it is in [limits.md](../../docs/limits.md), and its test demands what that page says ([why](../refusing.md)).
