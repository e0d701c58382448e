# Small statements: pipelining, and a beat for trickles

A sender that awaits each batch was held to one batch for each trip through the ledger, and 1,000 single rows a second from 200 senders
took about 4 cores on 5 nodes. All runs on real processes below are single, on 22 cores that had 300 to 1,000 runnable threads of other
work, so their times are several times those of a quiet machine. Simulated runs count events, and their times are the simulator's.

## The floor

An acknowledgement needs two syncs in turn, the log's and the ledger's, and six messages: about 1.5 ms at 0.6 ms a sync and 40 µs a message.
A round on 5 nodes takes five syncs and some 50 messages, or about 3 ms of CPU, whatever its rows. So 3 ms at the median, which needs some
400 rounds a second, and 0.7 cores exclude each other for one workload. A profile at 1,000 rows a second was flat: links 30%, logs 10%,
the ledger's threads 16%, judging 10%, the writer 8%, sessions and their sockets 11%. What counts is how many appends and rounds there are.

## Pipelining

A commit no longer blocks its connection if the client has already sent more. Its answer and all after it are held in the outbox. One
connection, COPY, three narrow columns, 5 nodes; every row's `_seq` was in the order of sending:

| Rows in a statement | Awaiting each, rows/s | Up to 1,000 under way |
|---|---|---|
| 10 | not run | 167,000 |
| 200 | 4,500 | 167,000 cold, 451,000 |
| 5,000 | 127,000 | 1,346,000 |

It was not run on separate machines. There 16 MiB under way allow 500,000 rows of 100 bytes a second at 300 ms for each acknowledgement.
A pipelined statement does not renew the [lease](catalog-lease.md), since a read for each would set the rate, and the fence makes that safe.

## Who waits for company

Simulated, 5 nodes, single rows:

| Feeds | Build | Statements/s | Mean ms | Rounds/s | Events/s |
|---|---|---|---|---|---|
| 200 that pause up to 400 ms | before | 943 | 14.0 | 118 | 45,600 |
| | **held for a common beat of 32 ms** | 896 | 23.1 | 67 | 21,700 |
| One that never pauses, beside those | before | 70 | 14.1 | 117 | 46,800 |
| | **it lingers only while an append is being synced** | 169 | 5.9 | 197 | 44,000 |
| 20 that never pause | before | 1,894 | 10.6 | 108 | 42,300 |
| | the shorter linger | 1,886 | 10.6 | 126 | 44,300 |
| | and the leader cuts at its least pace for them | 2,591 | 7.7 | 317 | 72,300 |

With real processes, two clusters side by side at 1,000 rows a second, the beat took 2.59 and 2.65 cores against 3.21 and 2.90, and 11,700 and
13,300 wake-ups a second against 15,400 and 16,700. A starved cluster batches by itself, so a quiet one should gain more. That was not
measured, and 0.7 cores was not reached.

The last row was built and left out. With real processes it gave 198 and 231 statements a second against 190 and 264, which shows nothing, and it
costs a fifth more work for each row. It deserves a run on a quiet machine.

## Fewer wake-ups

A COPY of 180 rows cost the door about ten wake-ups and 580 µs on a busy machine, of which its rows were a tenth.

| Change | By itself |
|---|---|
| One alarm for all of a connection's waits, since a timed park wakes the scheduler's timer thread twice; and no wake-up until an announced message is whole | 7,014 to 4,931 switches a second on the sessions' threads at 1,080 COPYs a second, and 381 to 317 ms of CPU. One run each. |
| `Mailbox`: held writes, all holders' answers but the last, and entries that an idle writer has no use for wait until something else wakes it | By count, one wake-up for each held write, two for each append and one for each entry. Not timed. |
| A statement of a few rows lingers only while an append is being synced | Simulated beside batches: 10.7 ms, against 14.8 for one of 50 rows |
| So does one of any size whose sender came back at once | Up to the linger, 8 ms, for awaited batches of 1,000 to 10,000 rows. Not timed. |
| [No read before a write](catalog-lease.md#a-recent-stamp-stands-for-the-read) | Not timed |

Running a session on its socket's thread would save four more. It needs the JDK's private scheduler interface, and one long statement
would stop all other connections of that thread, so it was not built. Neither 3 ms nor 0.7 cores was reached.
