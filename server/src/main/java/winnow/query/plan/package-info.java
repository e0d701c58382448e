/** Plans and expressions, as they travel between nodes. */
package winnow.query.plan;
