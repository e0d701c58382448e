/** Projections: aggregates that keepers store by key, as runs that follow their table. */
package winnow.query.projection;
