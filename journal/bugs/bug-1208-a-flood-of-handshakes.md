# Bug 1208: one address could keep the API's thread busy with handshakes

**Who found it.** An independent reading of the documents and the journal.

**How it showed.** It was found by reading. An address may hold 128 connections, but could open and close any number, and each costs a TLS handshake.

**The cause.** Only open connections were counted.

**The fix.** A connection that ends without having shown credentials counts against its address, or its /64 with IPv6. Beyond 50 a second, after a burst of 500, new ones from there are closed before any handshake. Moving handshakes to another thread was rejected, since new clients would wait behind the flood there.

**What it costs, and what is left.** Clients that share the stranger's address are shut out with it. A flood from hundreds of addresses, or through a proxy on loopback, still takes a firewall.

**The test.** `an_address_that_never_shows_credentials_gets_few_handshakes_and_a_client_gets_all`, in `net`.
