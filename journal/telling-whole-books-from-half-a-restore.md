# Telling whole books from half a restore

**The problem.** One row, the head, vouched for the whole database. Independent tests restored a table at a time, or copied an SQLite backup beside a newer log. Keys paid twice, and verdicts and captures were lost (bugs 301 to 304).

It takes two things: a cheap sign that the database has been replaced, and a way to find out whether it is whole.

## Whether it is whole

| Option | Outcome |
| --- | --- |
| Wait until the restore seems over | A restore can pause for any time, or fail half way |
| Check what tables imply of each other | A hold or a refusal leaves no trace elsewhere. It is all that books of 0.2.0 allow, so they get this once |
| Each save adds up what it writes | Posting often does not know the row that it replaces, and a dozen other places write too |
| Triggers keep a count and a sum of hashes | Chosen. `rebuild`, `move` and the upgrade needed no code for it |

In PostgreSQL, each server process has its own part of a tally, so no writer waits for another. SQLite has no hash function, and one of ours would break `sqlite3`. So its triggers leave the texts in a table, which each save adds up.

The tallies are against accidents. A row that is changed by hand is counted like any other, and reconciliation and the audit chain remain the checks for that.

## Whether it has been replaced

File nodes alone were our first guess for PostgreSQL. They miss tables that are emptied by `DELETE`, and a load with `--disable-triggers`. So the mark also has the transaction that wrote it and those that last changed the triggers, and a `DELETE` with no `WHERE` removes it.

For SQLite we first meant to check at every start. That would make each command read the whole file, and miss a copy over the file of a running gateway. The inodes, and a counter in the header that is read past the log, catch both at the cost of a few system calls.

## What it costs

Each statement that writes runs a trigger, and each transaction looks for the mark. SQLite writes each hashed row once more. All tables are read once at the upgrade and after a restore, and nothing is written meanwhile. We have not timed any of this.
