# Racks

**Problem.** Placement asked only for distinct machines. On the planner's layout for 500 nodes, 20 random nodes down left some volume
unreadable in 20 draws of 20, 12 volumes on average. A rack is about 20 nodes, and a switch or a power feed takes them all.

**The rule.** No rack has more disks of a site than the site has parity. A site that breaks the rule is *exposed*. A replica set must keep a majority without any one rack.

## Decisions

**At most the parity in a rack, not one block.** One block a rack needs 14 racks for 10+4. The parity needs 4, and with 25 racks random choice
gives one or two nearly always. The price: a site with four blocks in a lost rack has no margin left until it is rebuilt. The planner rebuilds those first.

**The planner keeps the rule, and the catalog does not.** Refusing an exposed site in apply would be simpler to trust. But with three racks and one lost,
nothing could then be rebuilt, and the promise about two further failures matters more. So there are three grades of move:

| Move | If no suitable rack has a disk for it |
|---|---|
| rebalancing, shedding from a crowded disk, a new coded site | waits. Racks that are silent still count, so a reboot moves nothing |
| a drain | is refused at the start if it would leave too few racks, or too little room in them. Later it waits for its turn, but not for room |
| a repair, a new site of copies | goes anywhere. Writers have nothing to fall back on but copies |

**The code follows the racks.** With three racks 10+4 cannot be spread and 4+2 can, at 1.5 bytes a byte against 1.4. Old 10+4 volumes stay exposed, since
nothing recodes a volume, and `status` goes on saying that a fourth rack is needed. `opening` had to learn this too: it offered the widest code that had any open volume.

**Exposure is not an index in the catalog.** An earlier draft (in `journal/shelved/`) kept one, and redid it in apply for each node whose rack changed. That is 3,440 volumes a node, and all
154,000 when a fleet names its racks together, under the lock that saves wait for. Now the first plan or survey after a new map makes it, on a snapshot, and later ones follow the catalog's changes.

**A node names its own rack.** An `admin` command would have been a second place for the same fact. Each new map goes to every client, so the leader gathers names, and
changes the map once a second at most. A storage node in the wrong hands can lie about its rack, and so cause moves and a new map each second, until it is revoked.

**Replica sets are not moved automatically.** `init` deals metadata nodes across racks, and `status` prints the `admin place` command if one would do. With one set there is nothing to
reshuffle, and with several a move copies whole shards, which an operator should time.

## What had to be found out

- **The look-ahead for two dead machines fought the racks.** With racks of 3, 3 and 2, every 4+2 site needs both machines of the small rack. The planner would open a volume without them,
  which is exposed, and then move it back. It now looks only for machines that a proper site could avoid. Large files are written as copies while such a machine is down.
- **The densest disk may have nothing to give.** In a small rack the disks are densest, and no site can do without them, so a new disk elsewhere would never get its share. A taker now tries
  the densest disk of its own rack next. The disks of a large rack may stay short for good, so a plan gives up after 128 vain searches.
- **Wrong guess:** that four equal racks of four need no move. They need none for 10+4, but three copies can land in one rack.

## Tests

`registry/tests/racks.rs` has tables on the real planner: the code for seven shapes, no exposure after any single step of repair, growth, crowding and drain, spreading an old cluster,
a lost rack and its return, refused drains, and the reserved disk. The simulator's `keeper/racks.rs` names racks under load, and then destroys the rack of the registry's leader.
The part "Racks" of `docs/running/operations.md` runs on real processes under load. `scripts/bench-fleet` loses 20 nodes of 625.

**Not done.** The simulator's random seeds and the fault runner know no racks. There is one level only, so no rows or rooms. No metric or console view has the exposed volumes.
