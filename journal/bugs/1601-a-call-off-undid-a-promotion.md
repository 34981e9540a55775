# 1601: calling off a move undid a promotion that had been chosen

**Showed.** Found by a second reader of [1592](1592-a-move-that-was-called-off-returns.md), and then in the simulator. A move is interrupted, and the east is cut off. There the move is called off, after a few tries.
The survivors choose a promotion, whose command dies when it has told one node. The cut heals, and the others hear of the east's call-off. They follow the east again, and acknowledge a write that is beyond the chosen cut.

**Cause.** A call-off needs only the primary, so it need not meet a promotion at any node. Yet every node that heard of one with a higher ballot forgot what it had accepted. Likewise a promotion that was called off freed the voters, whom it had never asked.

**Fix.** A node forgets what it has accepted only for a call-off that a node of its own region has accepted. Any other lifts its fence only if it is no voter, and no promotion has fenced it. So a dead target still returns by itself.
To give promotions higher ballots was shorter, but an attempt that has met the survivors can carry such a ballot back to the east.

**Test.** `a_primary_that_calls_off_a_move_alone_does_not_undo_the_survivors_promotion`.
