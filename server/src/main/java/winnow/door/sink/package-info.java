/**
 * What all sinks share: which node runs one, the reading of winners between two watermarks, and the
 * steps that keep a target's position and the ledger's together.
 */
package winnow.door.sink;
