/** Questions about plans and rewrites of them, which need no running query. */
package winnow.query.rewrite;
