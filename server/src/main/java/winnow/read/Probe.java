package winnow.read;

import winnow.host.Request;

/** Asks whether a holder whose page is slow to come is running at all. */
record Probe() implements Request<Boolean> {}
