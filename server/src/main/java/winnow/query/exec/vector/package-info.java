/** Work on whole columns that the operators share: hashing, gathering, sorting and partitioning. */
package winnow.query.exec.vector;
