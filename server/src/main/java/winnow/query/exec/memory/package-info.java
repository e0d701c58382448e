/** The memory and the disk that each query reserves. */
package winnow.query.exec.memory;
