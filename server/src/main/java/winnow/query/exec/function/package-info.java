/** Compiles expressions, and holds the scalar functions and casts. */
package winnow.query.exec.function;
