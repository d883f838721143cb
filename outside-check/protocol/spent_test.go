package protocol

import "testing"

// The ledger crate pins the same hash for the same steps.
func TestAMergedPageHashesAsTheNodesDo(t *testing.T) {
	c := &Chain{spentIn: map[uint64]uint64{}, unspent: map[uint16]uint64{}}
	c.create(make([]Output, 3*pageBits+5))
	for number := range uint64(3 * pageBits) {
		if number%20_000 != 0 {
			c.spend(number, 1)
		}
	}
	c.mergePages()
	c.spend(20_000, 2)
	c.mergePages()
	c.spend(140_000, 3)
	var pages []Hash
	for _, p := range c.pages {
		pages = append(pages, c.pageHash(p))
	}
	if got := HashBytes("spent", EndToEnd(pages)).String(); got != "533f9cdc0ca7723f46e1a31c21bb70d239b4bd49454699d956a6417ab5926a9c" {
		t.Fatal(got)
	}
}
