/** Years of a large cluster's life, on the real ledger state and one real holder. */
package winnow.sim.age;
