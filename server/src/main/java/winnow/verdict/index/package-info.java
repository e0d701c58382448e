/** One copy's keys on disk: a log, sorted runs, and the filters over them. */
package winnow.verdict.index;
