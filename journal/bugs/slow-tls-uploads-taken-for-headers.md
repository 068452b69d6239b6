# Slow uploads over TLS were taken for endless headers

**Found by** a tester (a model). Of 500 uploads at 10 KB/s that began within a second, 311 were reset.

**Cause.** [The bound on unfinished headers](headers-that-took-memory.md) counts bytes under TLS, which yields nothing until a record is whole. A header that shares its record with 16 KiB of body held a part of the store for as long as that took to come.

**Fix.** The meter follows the records' framing, and a record is paid for just before its last byte is read. Only then can it be parsed.

**Cost.** Each connection can hold one record more, as it could before the bound.

**Test.** `TestSlowTLSRecordsTakeNothingFromTheStore`, `TestEndlessHeadersInTLSRecordsArePaidFor`
