# Where two histories look the same, refuse

**Problem.** Over four rounds of mending, the count of open bugs went 74, 36, 45, 47. About a third of the new finds were caused by fixes.
A review of ec2acdd3 sorted the 47: 22 lost data, gave a wrong answer or leaked, 23 were stalls or loud errors, and two only cost.

**Why it did not converge.** Most of their pages prove that no answer satisfies two promises at once, such as "reads go on in a cut" and "a lock excludes". They then kept the silent outcome, and looked for a narrower guess. Each guess had a case of its own.

**Options.**

| | What it gives | Why not |
|---|---|---|
| Go on refining guesses | Service in more cases | Four rounds showed no end to it |
| An option for each case | Both behaviours | The default still has to be one of them |
| **Rank the promises** | No lost data, then no wrong answer, then nobody let in, then service, then speed | Chosen |

**The rule.** Where two histories look the same, the call is refused. The refusal must be true, reach the program, and be as narrow as we can make it. It is then a *limit*: it stands in docs/limits.md, and its test demands it.
Where Linux never asks the mount, no code can answer rightly. That stays a known issue, with its proof and a test that is expected to fail.

**What it costs.** Some calls that used to work nearly always now fail always. The changelog lists them.

**Left as it is.** 1940 only costs, and the review would have made it a limit too. But no bound on its bytes holds on a loaded machine, where reads are hedged, so a test could demand nothing.
