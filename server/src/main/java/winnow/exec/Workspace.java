package winnow.exec;

import winnow.host.Host;
import winnow.plan.Bindings;

/** A node's memory and scratch disk for queries. */
@SuppressWarnings("DoNotCallSuggester")
public final class Workspace {
  public Workspace(Host host) {}

  /** Starts one query's work on this node. It never blocks. */
  public Execution open(Bindings bindings) {
    throw new UnsupportedOperationException();
  }
}
