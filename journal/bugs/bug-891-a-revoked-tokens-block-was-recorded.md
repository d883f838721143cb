# Bug 891: a revoked token's block and limits were recorded

**Who found it.** An independent test of the fix for [bug 421](bug-421-a-restart-forgot-a-block.md).

**How it showed.** A token was revoked at one gateway, and then sent a block with a limit of 999,999 to a copy that lagged. It got `unauthorized`, and both were recorded.

**The cause.** A block is owed before the writer has checked its token, and the writer then recorded it as its own.

**The fix.** An owed block keeps its token's name and secret. It is decided on that authority, and given up once the books show that the token may no longer block.

**The cost.** A block that still waits is also given up if its token is revoked afterwards.

**The test.** `a_block_that_lagging_books_took_from_a_revoked_token_is_given_up`, which fails if the block keeps no token.
