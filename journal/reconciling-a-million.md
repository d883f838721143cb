# Reconciling a million customers

`reconcile` took [16 s for 100,000 customers](posting-in-memory.md), since each took a request to a node. Deposits are swept, so nearly every answer was "nothing".

Now `POST /v1/holders` says which of 1,000 addresses have unspent outputs, and eight such pages are checked at once. Only those customers, and those whom the books give unswept deposits, are asked about one by one.
A million customers without payments took 21.6, 19.0 and 18.3 s, on six busy cores with five nodes and PostgreSQL, in an incremental build. The old code was not run beside it.

The command itself used 29 to 36 s of processor time, which was not profiled. Stored addresses would save deriving the keys, but the check would then take the books' word for where to look.

It no longer reports money that the books had missed, if that has left its address since the books' last ledger. Any later run would not have seen it either.
