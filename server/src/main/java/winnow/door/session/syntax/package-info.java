/** Parses scripts into statements. The query inside one is left to the planner. */
package winnow.door.session.syntax;
