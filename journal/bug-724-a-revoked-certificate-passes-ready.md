# Bug 724: a revoked certificate passes ready

**Open.** No mend has been tried.

**Who found it.** An independent test of faults that readers of the code had suspected.

**How it shows.** All remittances stop, while `/ready` passes.

**Who is affected.** A firm that has replaced its admin key.

**The cause,** by reading: `/ready` does not ask whether the certificate's signer is still the firm's admin.

**The test.** `tests/open-bugs/suspects/bug_724_a_revoked_certificate_passes_ready.py`, which is expected to fail.
