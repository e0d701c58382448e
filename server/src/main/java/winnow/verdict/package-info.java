/** Which rows win: rounds number the rows, and key shards judge them against the key index. */
package winnow.verdict;
