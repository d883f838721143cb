# Bug 35: a relay at one listed address captured honest links

## How it showed

A firm ran a plain TCP relay, with no key, at its own listed address, and pointed it at an honest node. When the relay fell silent, three honest
firms of four closed no ledger for a minute, and would never have.

## The cause

A node took any member's key at any address that it dialled, and a new link replaces an old one. Nothing ended the captured link, since the
relay's kernel went on acknowledging.

## The mend

- At an address of the map, a node takes only a key that the map lists there. It checks that before its hello, so the far node never replaces its own link.
- A seed may have any key. A link through it is not made while that key has a link, and the key's listed address goes on being dialled and replaces it.
- A link ends after three beats of 6 s in which no byte came on the channel for votes. A node that has sent nothing for a beat sends a heartbeat.

## The tests

`no_member_can_come_between_two_others` is the first case, with real processes. `relays_capture_no_link` has one test for each of the three rules,
and one that an idle link lasts. `finished_handshakes_come_first` is the test that the earlier mend of the listener's order (`cf37d7d6`) lacked.
A second reader took the three rules out, and the first case and each rule's test failed.

## What it cost

No format changed. A heartbeat is a `Pong` of zeros, which older nodes ignore, and their pings every 5 s keep a link up. A link through a seed that is
another name for a listed address is replaced once. A frozen peer now loses its links after 18 to 24 s.

## What is left

A proxy on the path to a peer's own address can still drop the lanes alone, or delay everything by less than 18 s. No other member can put one there.
A seed can do the same, but only to a link with a peer whose listed address does not answer.
