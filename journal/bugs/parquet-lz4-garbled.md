# A sound Parquet file in LZ4 loaded with wrong numbers

**Found by** the tester of clients and connectors (a model). 0.4.0 has it.

**How it showed.** A file with Spark's `compression=lz4` loaded with exit 0, and half of its rows had another price, as 110.51074218843155 for 110.5. Of 200 small files, 9 were read wrongly.
Others were refused. `LZ4_RAW`, as DuckDB and newer Arrow write it, was not affected.

**Cause.** The Parquet library takes a block whose packed length equals its plain length for one that is stored plain. Hadoop's frames have no such blocks. Dictionaries of a few
values often pack to their own length, and the page's checksum covers only the packed bytes.

**Fix.** `ParquetCodec` unpacks that codec. It also reads pages of several blocks, which the library refused. The library has no setting for a codec, so a private field is set.

**Not chosen.** Refusing the codec would break what the manual promises. Changing the bytes on their way to the library fails its checksums. No later release of it was at hand.

**Test.** `ParquetLz4Test`, which also fails if a new release of the library drops the field.

**Cost.** That codec is unpacked in Java, not by the native library.
