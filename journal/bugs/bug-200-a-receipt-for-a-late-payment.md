# Bug 200: a receipt for a payment that came too late

**How it showed.** By reading. A payment within a firm that is decided just before its request or hold expires, and reaches a ledger just after, moves nothing. Its record is in that ledger all the same.
The gateway gave no receipt for it, but a holder of the view key could make one, and it verified.

**The cause.** Whether the record counted depended on another record, which a receipt does not carry.

**The mend.** A deal now has its own deadline, which posting holds to that of its request or hold. A receipt whose ledger closed later is refused.
`a_capture_that_came_too_late_has_no_receipt_even_with_the_view_key` failed before.
