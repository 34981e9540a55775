# 4100: a list of short conditions could take far more memory than its call was charged

**Showed.** By reading, minutes after [the list of conditions](../one-write-request.md) was made. No release had it.

**Cause.** Since [931](931-calls-swell-in-memory.md), a user's message is charged twenty times its length. `Condition::NotSymlink` is one byte on the wire, and in memory as large as the largest condition.
The check that allows only three such conditions runs after the whole list is decoded.

**Fix.** Decoding stops at the seventeenth condition that is no detour. A detour is long enough on the wire.

**Options that lost.** A bound on the whole list would turn "name too long", for a path with very many detours, into a malformed message. Boxing every large variant would cost an allocation for each, and the next variant could undo it.

**Test.** `many_short_conditions_do_not_swell_a_request_in_memory`.

**Remains.** Nothing checks the factor of twenty for a new type in a user's call.
