# 4550: a write whose packet was lost was waited for as long as its node was crowded

**Found by** [the second run on 84 machines](../where-the-time-goes.md). After a leader's power cut some twenty calls waited 17 to 35 s, and nine writes ended as unknown.
All were writes of clients in the primary, and nearly all had begun in the second of the cut. Those that ended did so as the other two voters of the set got their reads under 30 ms again.

**Showed.** In the simulator, a write whose datagram is lost at a node that stays crowded ends after 35 s, with the same message as on those machines.

**Cause.** An attempt's timeout ran from when its node had last said that it is crowded. That is right for a read, which its channel repeats. A write's datagram is never repeated, and each reply to the client's reads put the timeout off again.

**Fix.** A write's timeout runs from its sending. At a crowded node it is 5 s.

**What is inferred.** No record shows that those writes had lost a packet, though the bare echo beside them lost some. Nor does this say why none of those that ended was a move.

**Since then** the probe that watches a write's node [recalls a write that has not come](../stalls-that-grow.md), so that loss costs 200 ms. The timeout is left for a lost reply.

**Test.** `a_write_whose_packet_is_lost_is_repeated_though_its_node_stays_crowded`.
