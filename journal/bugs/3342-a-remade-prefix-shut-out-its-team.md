# 3342: a prefix that a save made again shut out its team

**Found by** a tester of the clients and connectors. It came from the fix of 3030.

**Showed.** A writer made a team's pruned prefix again, and was killed. The directory stayed his own, with mode 700, and every put of the team below it got 403. With no kill that lasted for a round trip.

**Cause.** The directory was made in one write, and got its group and mode in a second.

**Fix.** The request that makes a directory can carry that change, which is judged like any `chown` and `chmod`.

**Cost.** It needs `finalize`.

**Test.** `3342-remade-prefix-shuts-its-team-out-for-a-while.py`.
