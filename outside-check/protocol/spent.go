package protocol

import "slices"

// The spent pages of section 8.
const (
	pageBits  = 131072
	bucket    = 65536
	maxListed = 32768
)

// page covers the numbers from `start` up to `end`. A merged one has a bit only for each of `listed`.
type page struct {
	start, end uint64
	merged     bool
	listed     []uint64
}

func (c *Chain) unspentOf(p page) (numbers []uint64) {
	isSpent := func(number uint64) bool { return c.spent.Has(int(number)) }
	if p.merged {
		return slices.DeleteFunc(slices.Clone(p.listed), isSpent)
	}
	for number := p.start; number < p.end; number++ {
		if !isSpent(number) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func (c *Chain) mergePages() {
	for i := 1; i < len(c.pages) && c.pages[i].end <= uint64(len(c.Outputs)); i++ {
		first, second := c.pages[i-1], c.pages[i]
		if unspent := append(c.unspentOf(first), c.unspentOf(second)...); len(unspent) <= maxListed {
			c.pages = slices.Replace(c.pages, i-1, i+1, page{first.start, second.end, true, unspent})
			return
		}
	}
}

func (c *Chain) pageHash(p page) Hash {
	if !p.merged {
		return HashBytes("spent-page", c.spent[p.start/8:p.end/8])
	}
	var ends, lows []uint16
	for end := p.start + bucket; end <= p.end; end += bucket {
		count, _ := slices.BinarySearch(p.listed, end)
		ends = append(ends, uint16(count))
	}
	bits := newBits(len(p.listed))
	for i, number := range p.listed {
		if lows = append(lows, uint16(number)); c.spent.Has(int(number)) {
			bits.Set(i)
		}
	}
	list := HashBytes("spent-list", append(Encode(ends), EndToEnd(lows)...))
	return HashBytes("spent-listed-page", append(list[:], bits...))
}
