package winnow.ingest;

import winnow.host.Host;
import winnow.host.Loop;
import winnow.ledger.Ledger;
import winnow.order.Reports;

/** What the parts of one node's writer share. They all run on its loop. */
record Context(
    Host host,
    Loop loop,
    Ledger ledger,
    Reports reports,
    Limits limits,
    Admission admission,
    HolderChoice holders,
    Waits waits) {}
