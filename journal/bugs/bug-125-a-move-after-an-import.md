# Bug 125: books that moved just after an import raised a false alarm

**How it showed.** `books that move to PostgreSQL keep their keys and their history…` failed once, since the gateway never became ready on the copy.

**The cause,** by reading. An import's count is unwitnessed until the running gateway takes it on, which it does twice a second. If the books were copied in between, it still did so in the file that they had left.
Its witness was then ahead of the copy, which passed for a backup.

**The fix.** Nothing is taken on in a file that the books have left. It costs nothing.

**The test.** `books_that_move_just_after_an_import_raise_no_false_alarm`.
