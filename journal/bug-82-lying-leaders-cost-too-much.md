# Bug 82: lying leaders cost more than is promised

**Still open. No fix has been tried in the project yet.**

**How it shows.** A batch for each leader alone holds a slot for up to 3.5 s, two lying leaders hold one for up to 2.2 s, and a leader that lists only its own lane takes the
p99 from 69 to 107 ms on short links. The bounds are 2 s, 2 s and one and a half times. The three tests are back in their first forms, in `strict_forms_hold.rs`, and are expected to fail.

**The cause** is not traced. The first became worse with `f229219` and the commits that were merged with it. The last is put down to a firm's turns in a row, which the draw could forbid.
