package protocol

import (
	"maps"
	"slices"
)

// lane remembers which of a validator's batch numbers can no longer be taken (section 4).
type lane struct {
	Key   Key
	Floor uint64
	Above []uint64
}

type lanes map[Key]lane

func (all lanes) stale(key Key, number uint64) bool {
	return number <= all[key].Floor || slices.Contains(all[key].Above, number)
}

func (all lanes) take(key Key, number, window uint64) {
	l := all[key]
	l.Key, l.Above = key, append(l.Above, number)
	if slices.Sort(l.Above); uint64(len(l.Above)) > window-1 {
		l.Floor, l.Above = l.Above[0], l.Above[1:]
	}
	all[key] = l
}

func (all lanes) inOrder() []lane {
	return slices.SortedFunc(maps.Values(all), func(a, b lane) int { return compareKeys(a.Key, b.Key) })
}
