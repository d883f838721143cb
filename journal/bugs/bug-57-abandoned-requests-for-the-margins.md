# Bug 57: abandoned requests for the margins piled up

## How it showed

After 30 s of requests that were given up, the node had grown by 475 MB, and another client got no margins.

## The cause

Each request spawned a task that outlived it, queued for one lock, and asked the replica while it held that.

## The mend

The request itself asks the replica, and then waits for the lock, for 10 s at most. Only the one that holds the lock has a task of its own.

## The tests

`abandoned_requests_for_the_margins_take_no_memory_and_hold_up_no_other_client` failed before, and passes.

## What it cost

Nothing.
