/**
 * The catalog: tables, views, roles, grants and subscriptions, and what their names have meant.
 *
 * <p>The rules of the {@code Old} classes, which read the catalog of the releases up to 0.5.0, must
 * never change. One node may replay an old entry that another has in a snapshot, and both must come
 * to the same state.
 */
package winnow.cluster.ledger.catalog;
