package winnow.rows.freeze;

import winnow.base.host.Request;

/**
 * Asks a node to make a new segment durable, pulling it from the sender. The node then keeps it for
 * as long as the extent is unfrozen. The answer says whether it was checked against a log.
 *
 * @param index of a ledger state in which the extent is finished
 */
public record Adopt(Built segment, long index, boolean check) implements Request<Boolean> {}
