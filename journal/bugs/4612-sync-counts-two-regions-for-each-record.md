# 4612: `sync --contents` counted two regions for each record, not for the file

**Found by** the audit, on seed 436268.

**Showed.** A directory's policy named the east. The west wrote a file there, and the north appended to it. `sync --contents` of the file exited with 0, and `stat` then named only the east (J4).

**Cause.** The wait asked of each record by itself whether two regions have it. The body was in the west and the east, and the append in the north and the east. That needs no policy.

**Fix.** A file of several records has a goal for each pair of regions that includes the named ones, and must reach one goal with all its records. The servers are asked as before, so it works during an upgrade.

**Not chosen.** To demand every region that the entry wants. The command would then wait for a third region that is away, though two have the file.

**Cost.** With three regions, up to three questions for each record of an appended or joined file.

**Test.** The regression script 4612, in which a backlog each way makes the race certain.
