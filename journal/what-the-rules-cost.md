# What the rules cost for a deal

**The problem.** One thread is to own a gateway's books. A prototype spent 26 µs of that thread on deciding and posting each deal, which would stop it near 40,000 a second.

`cargo bench -p trellis-books --bench rules` decides, reads and posts 240,000 deals of a firm with 100,000 customers, all in memory. The builds below ran in turn, six times each, on three cores of a machine with a load above 100. **The figures are rough,** and differences under 2 µs may be noise.

| µs a deal, each row on top of the last | Median | Best | Worst |
| --- | --- | --- | --- |
| Version 2 of the records | 23.1 | 22.2 | 25.3 |
| Texts of up to 23 bytes held in place | 21.9 | 19.8 | 25.1 |
| An append's leaves hashed sixteen at a time | 17.8 | 16.5 | 20.4 |
| One buffer for those leaves, and no pass over all partners' shares for each transfer | 18.5 | 18.0 | 19.5 |

The last row gains nothing here. Its pass grows with the number of partners, of which this benchmark has one. Of the 18.5 µs, deciding takes 8.7, reading 1.8 and posting 7.9. Reading needs no books, and so can run on another thread.

## What stands in the way

The profile is now flat, and most of it waits for memory.

| Share | Of |
| --- | --- |
| 25% | Finding customers and balances, which are large rows in hash tables, and copying them before a change |
| 12% | Committing rows, half of it growing tables that this benchmark never empties |
| 10% | Adding up and taking out what appends in flight reserve |
| 9% | Reading |
| 8% | Encoding, encrypting and signing |

Halving it would take smaller rows, and reservations that are kept with a customer's balance in place of tables of their own. Neither was tried.
