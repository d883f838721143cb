# Bug 1764: a user who joined the owning role only to upgrade lost the new tables

**Who found it.** An independent test of the mends of bugs 1741 to 1746.

**How it showed.** A user with all privileges joined the role that owns the tables, upgraded, and left it again. The gateway then stopped with "permission denied for table admission".

**The cause.** Since the mend of [bug 1743](bug-1743-the-upgrade-needs-the-tables-owner.md), new tables go to the older ones' owner, and grants are not copied. The changelog said to repeat them only for other roles.

**The fix** is to that step alone, which now covers this user. The manual asks for lasting membership, so the program is unchanged, and there is no test.
