# Bug 159: a liar's seal on a rival header kept a new validator out

**Mended.** It is a last way to the harm of [bug 38](bug-38-a-withheld-seal.md).

**How it showed.** Seven firms each need five, and two lie. The one honest holder of a change's certificate is lost. The liars give the others their seals and no attestation, so
the proof that those keep rests on a liar's seal. Clients could follow it. But the liars sent the new validator their seals on a made-up header first, and its seal book holds one seal
for each signer. It took the true ones only as evidence, and stayed before the change for as long as the liars went on.

| Option | |
| --- | --- |
| Keep every seal of a signer | A liar could fill the book |
| Let the later seal replace the earlier | The liar would send the rival again |
| Count no seals beside attestations | A laggard would depend on a certificate again |
| **Replace it if more have sealed the new header** | Chosen, for a header after the tip that names another map. The honest part of a quorum outnumbers the liars, so the true header wins and stays |

The new seal is verified first, and the pair is still kept as evidence. No rule of agreement changes, since a liar could always have sent that seal first.

**The test.** `a_newcomer_counts_a_liars_true_seal_though_it_got_a_rival_first` left the newcomer 22 ledgers short after a minute. Its control, without rivals, passed before too.
