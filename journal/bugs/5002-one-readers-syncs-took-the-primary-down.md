# 5002: one reader's calls of `sync` took the primary down

**Found by** the review of b8b6e82a.

**Showed.** With 16,000 `sync()` open in the west, six of seven `mkdir` in the primary ended as unknown, and the voters grew from 0.1 GB to over 2 GB (Q2). A read-only credential was enough.

**Cause.** Each `CatchUp` had a voter ask every replica set to confirm all of its groups, which costs as much as 18 lookups. Nothing was shared, and nothing bounded those questions. Beyond a second of queue all failed, and each was then tried at every node of the set, for every voter.

**Fix.** A node has one such question under way, in a task of its own. Its answer serves those who came before it left, and all who come later share the next. So the primary's work depends on the number of nodes, and not on their callers.

**Not chosen.** "Bound the questions about the primary's time that a node has under way" allowed eight, and had one of the callers ask. That caller's timeout or its user's turn would then hold up all the others. Eight also leave together under load, so they shorten the wait little.

**Cost.** A caller that comes while a question is under way waits for the rest of it first. From another region that is up to one more round trip, and half of one on average, for `sync`, S3's puts and a mount's refusals, whenever another caller of the same node has one under way. A lone caller waits as before.
Letting a question leave every 20 ms while the last is only on the wire would win that back, at eight times the questions. It was not built.

**Test.** `callers_who_catch_up_all_the_time_cost_the_primary_one_question_in_a_round_trip` in the simulator, which also checks that no answer is older than its caller, and the row `syncs` of `scripts/bench-trouble`. In one run of the row no `mkdir` failed, and no voter took over 144 MB.
