/** Statements that change the catalog: tables, views, roles, subscriptions, expiry and closing. */
package winnow.door.definition;
