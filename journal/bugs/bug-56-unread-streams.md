# Bug 56: streams that were never read took memory without bound

## How it showed

A client opened 2,000 streams of ledgers, offered a large window, and never read. The node grew by 1,170 MB.

## The cause

A reply was charged by its length, which a stream lacks, and the HTTP library read 400 KB ahead of each.

## The mend

Each chunk of a stream of ledgers holds its bytes of the client's and the node's budgets until it has left, and the stream ends if there is no room. A submission
takes 256 bytes for each payment before it begins, and gives them back as its lines leave. The library reads 16 KiB ahead. A stream's reads count
among its client's threads, and are charged to it.

## The tests

`streams_that_a_client_has_room_for_and_never_reads_take_little_memory` failed before, and passes.
`submissions_whose_replies_are_never_read_use_up_only_their_clients_half` fails if a submission takes no room.

## What it cost

A client whose long replies are used up loses its streams, and must open them again. A stream that catches up pays for its processor time.
