package winnow.rows.ingest;

import winnow.base.host.Host;
import winnow.base.host.Loop;
import winnow.cluster.ledger.Ledger;
import winnow.verdict.round.Reports;

/** What the parts of one node's writer share. They all run on its loop. */
record WriterContext(
    Host host,
    Loop loop,
    Mailbox mailbox,
    Ledger ledger,
    Reports reports,
    Limits limits,
    Deadlines deadlines,
    Admission admission,
    SlowStart slowStart,
    AdmittedWrites admitted,
    AtomicWrites atomicWrites,
    HolderChoice holders,
    Waits waits,
    FeedMeters feeds) {}
