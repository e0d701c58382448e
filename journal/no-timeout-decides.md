# No timeout decides whether a voter is current

A restarted voter used to wait 8 s for absent voters and then go on. Five nodes, one restored from a copy, two that had
missed the last writes, and two that started half a minute late were enough: the three served for 20 s without 16,000
acknowledged rows. One disk had been restored, which is within F = 2. The timer had counted two slow machines as destroyed.

## What the answers can prove

An entry is on F + 1 of 2F + 1 voters, and F may have forgotten it without knowing. If one voter is absent, the entry may be
on that one and on F that answer and look whole. So an absent voter can be ignored only if F + 1 answering voters *cannot* have
forgotten, and only a process that never stopped is sure of that. `SurveyTest` checks the rule against every mix of five fates
for five voters.

| Other evidence considered | Why not |
|---|---|
| A longer grace period | It moves the fault, and does not remove it. |
| Inode numbers and change times, which a copy alters | A file system's or a virtual machine's snapshot keeps them. |
| A counter in shared memory, which outlives a process but not a boot | A member that ran on another machine in between would find its old counter matching its old folder. [Incarnations later closed that gap](restart-note.md). |
| A mark left by an orderly stop | The copy has the mark too. |
| What non-voters have applied | It can show that a log is old, and is used for that. It cannot show that one is new. |
| An empty node at the voter's address | Sound, since that voter counts among the F. Kept, and now found by asking the address, because an empty node tells only its own `--join` list. |
| The process's memory, after a failed write | Sound. Before, a full disk sent a live voter through the survey, so one dead node and one full disk of three would now have needed an operator. |

## Two smaller holes

A current majority shows what has been *committed*, but not what is about to be.

- An absent leader may hold this voter's acknowledgement of an entry that no other voter has yet. The survey now also waits for
  the majority's leader. That costs nothing, since a majority without a leader elects one.
- A candidate may hold this voter's vote while its other requests are delayed. It now confirms, as each vote arrives, that the
  earlier voters are still the same runs. Three voters never need that, and more need one round trip for each election. Having
  the restarted voter spend the *next* term too was simpler, but deposes the leader at every restart.

Both needed a message delayed for as long as a restart takes, so only a timer had stood against them.

## The founder

A copy of the founder from before it had company looks like a cluster of one, and it used to listen for 1.5 s. No evidence
inside the folder can replace that, so it comes from outside: the `--join` list, and a record beside the secrets. The same goes for an
emptied founder. A token that founding spends was chosen over a mark that it leaves, since secrets from earlier releases have
neither, and must not found again.

## What it costs

| Event | Before | Now |
|---|---|---|
| One voter restarts while a majority of the others runs | At once | At once |
| All restart, and all come back | When the last is back, or after 8 s | When the last is back |
| All restart, and one machine stays dead | 8 s | Until `winnow give-up`, or an empty node at its address |
| F voters are dead, and another restarts | 8 s | The same wait |
| A sole voter restarts while another member is dead | 8 s | The same wait |
| One node restarts alone | 1.5 s | At once |

The third row is the one that will be felt. If each machine fails to come back from a power loss with chance 1%, an operator is needed after
3% of such losses with three voters, and after 9% with nine.

## What Ratis does when a write fails

Read from the source of Ratis 3.3.0, after an election on full disks had kept a cluster down.

| Write | What Ratis does | What is done about it |
|---|---|---|
| The term | It renames its empty draft over the old record. | A second record is made durable before anything is said in a term. |
| The term, as a candidate | The election's thread ends, and the server stays a candidate for ever. | A term that is ahead of its record restarts Ratis. |
| The log | Later appends may never be answered. An unchecked exception makes the writing thread close the server and wait 3 s for itself, still holding the files. | Waits watch for the failure, the hook before a sync returns its error, and a restart waits for the close. |
| A received snapshot | It may stay paused. | Any failure restarts Ratis. |

Checking the files at a restart also rewrote some, so a voter with a full disk could not answer the others. It now reads first, and mends only
when Ratis is about to start. With three nodes on one full file system and the leader killed, service resumed 1.6 s after space was freed,
and at once after a restart of all. Both runs had an emptied record.

## Copies from before the voters changed

A change of voters is on F + 1 of the old ones, with the old F. Once F has risen, that many may come back older within the rule: three voters
become five, one of the three is down meanwhile, and the other two are restored. All three answer, their logs agree, and they served the old
history. The founding record held only the founder back, and the other two elected a leader without it.

| Option | Result |
|---|---|
| Wait for every known member, not only voters | The newer voters are not known, and a cold start of 600 nodes would wait for all. |
| Listen for newer nodes for a while | A timeout again. |
| Record the newer voters' addresses outside the folder | Misses a rise of F among nodes that the copy knows already. |
| **Record the index and members of the change outside the folder** | The voter starts out knowing of a committed entry that no old log has. That is a case that the survey already had, and answers already pass it on. Chosen. |

The logs of a majority of the old voters must be at hand, and a majority took part in the change, so one of those that answer has the record.
It is written when the change is applied, so a voter that dies in those few milliseconds lacks it. An unknown `--join` address is now passed on too.

No rule can cover a restore of whole machines. Such a set is bit for bit a small cluster after a power loss, which has to restart unattended, and while
it is cut off from the newer nodes it sees the same. The alarm is what remains for that.
