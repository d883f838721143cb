# Fresh seeds at `303143b2`

Of the 4,750 seeds from 2701100000 to 2701104749, one failed. None broke a promise of safety. The aim was 12,000, but the same four cores also had to build and test.

| Seed | What the trace shows | State |
| --- | --- | --- |
| 2701103149 | Many links are cut for good. Ledgers close, but one validator's batches are no longer listed, so a payment stays pending | Open: [bug 1591](../bugs/bug-1591-a-payment-stays-pending-behind-cut-links.md) |

With the [8,000 at `b1076c98`](seeds-and-the-lab-at-b1076c98.md), that is 12,750 of the 20,000 that were asked for, on two builds.
