# Bug 902: an erasure deletes a note about other people

**Open.** No mend has been tried.

**Who found it.** An independent test of the mends to personal details and pages.

**How it shows.** An erasure takes a note about other customers out of the audit log.

**Who is affected.** A note that has all the words of the erased name, in any places.

**The cause,** by reading: an erasure matches the words of a name at any distance, in anybody's note.

**The test.** `tests/open-bugs/details/bug_902_an_erasure_deletes_a_note_about_other_people.py`, which is expected to fail.
