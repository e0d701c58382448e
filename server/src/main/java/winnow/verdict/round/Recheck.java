package winnow.verdict.round;

import winnow.base.host.Request;

/**
 * Asks a copy to judge an uncovered round a second time, by other means, since no sibling confirms
 * its verdict. The answer says whether the same rows lose. It fails if the copy cannot tell now.
 */
public record Recheck(Report.Verdict verdict) implements Request<Boolean> {}
