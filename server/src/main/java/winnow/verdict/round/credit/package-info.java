/**
 * Flow control. Its one measure is keys that await their verdicts, and its one rule is {@link
 * winnow.verdict.round.credit.Credit}: as many may wait as were just judged in a set time. Credit
 * comes back only with verdicts, so overload makes rows wait before their acknowledgement.
 *
 * <ol>
 *   <li>{@code Accounts}, on each writer: a feed spends its own credit before its rows are
 *       appended. It pays only for old keys, which may have to be read from disk.
 *   <li>{@code Grants}, on the leader: rows are numbered with the credit that the shards' copies
 *       grant. What there is goes to the lightest writers first.
 *   <li>{@code Acknowledgements}: rows are acknowledged once they are readable.
 * </ol>
 *
 * <p>{@code Terms} has all the numbers that follow from the cluster's size.
 */
package winnow.verdict.round.credit;
