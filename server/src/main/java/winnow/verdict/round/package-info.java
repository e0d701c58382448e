/**
 * The leader's part in judging: it cuts rounds, compares the copies' verdicts and moves the
 * watermark.
 */
package winnow.verdict.round;
