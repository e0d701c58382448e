# Voters with old or damaged disks

Raft assumes that a voter never forgets. A restored disk forgets entries and votes, and looks healthy.

## The floor

Three ways to hold a restarted voter back were considered:

| Option | Why not, or why |
|---|---|
| Start Ratis and filter its traffic while surveying | A sole voter elects itself without sending anything, so a founder restored to its first minute would lead a cluster of its own. Pausing elections leaves Ratis a candidate for ever. |
| Copy the most recent log before starting | A second way to move logs, beside Ratis's own. |
| **Survey first, from the files, then start Ratis** | The term goes into Ratis's metadata with the vote spent, so Ratis enforces that half itself. The filter is one comparison of log ends. Chosen. |

Reading the files ourselves also settled damage: cut from the first bad byte, and what is left *is* an
older disk. Crash, restore, damage, a failed write and promotion now take one road.

Three things were added to the rule after thinking through runs:

- A voter that knows it was cut does not count towards the majority that a floor needs.
- A floor may be an uncommitted entry on a voter that then dies, which would block a healthy majority. So it
  is surveyed again after the grace period. But never below an index that anyone knows to be committed.
- If a majority of the others has stayed current, nobody waits for the absent.

With the comparison and the guard against leading below the floor removed (`lab/planted/restored-voter-votes.patch`), the test's restored voter
elects a leader without the last 20 changes, and the test fails. `vote-below-floor.patch` removes the comparison alone.

## The alarm

Term and index cannot tell two histories apart, since forgetful voters reuse terms. A hash chain can,
but only at equal indexes, which a node that is far behind cannot compare. So each leadership draws a
random id, and the state lists where each one ended. "Is this entry in your history?" is then one
look-up at any distance, and is checked on every entry, snapshot and read, and against the node's disk at start.

## What runs with real processes found

Ledger-only processes read and changed a counter while being killed, paused, wiped, restored and having
bits flipped; a script then looked for stale reads and forked changes. One run of 3 nodes had 20 faults
and 35,065 operations; the last, of 5 nodes, had 25 faults and 118,437. Neither had any. What the runs
found concerned waiting:

- Restarts took 12 to 13 s instead of 4 to 8, because the survey waited out the grace period for voters that
  had been wiped, or replaced long ago. It now waits only for the newest configuration, and a newcomer's
  greeting tells that the member at its address is gone.
- With 5 nodes, two wiped voters were replaced one after the other, each with a cold start of Ratis, and a
  newcomer that died held the change up for 10 s. Further faults fell into that window, exceeded F, and
  the cluster stopped. (A voter's refusal of unknown candidates, found later, may have played a part.) Retired voters now go in one step, and a dead newcomer is dropped after 3 s.
- **The worst bug came from scale, not from faults.** Among 100 starting JVMs the founder needed over 5 s.
  The rule "a node that no longer votes deletes its log" read a state that had no members yet, and deleted
  the only log. Absence from a list is not evidence: it now needs to see itself as a member without a vote.
