package check

import (
	"testing"

	"trellis/outside-check/record"
)

// withMishaps adds to the specimen what the second schedule would have recorded, with a close time that has leapt.
func withMishaps(t *testing.T) specimen {
	s := load(t)
	s.Setup.Mishaps = true
	s.Outcomes = []record.Outcome{
		{Of: record.OfFullDisk, Code: 1, Said: "error: the disk is full (writing log-00000002)"},
		{Of: record.OfWrongFolder, Code: 1, Said: "error: the data folder belongs to the node with the key"},
		{Of: record.OfSoundArchive}, {Of: record.OfDamagedArchive, Code: 1}, {Of: record.OfRestore}, {Of: record.OfEmptyArchive},
	}
	first, line := s.Faults[0], s.last("/stream", "header")
	line.Ended -= 60_000 * millisecond
	s.Faults = append(s.Faults, record.Fault{Kind: record.Rot + "flip", Nodes: first.Nodes, From: first.From},
		record.Fault{Kind: record.Leap, Nodes: first.Nodes, Began: line.Ended - 1})
	return s
}

func TestEachMishapThatEndsBadlyBreaksItsPromise(t *testing.T) {
	sound := Judge(withMishaps(t).Record)
	for what, d := range map[string]struct {
		promise Promise
		doctor  func(specimen)
	}{
		"a node stops without saying why":    {FullDisks, func(s specimen) { s.Outcomes[0].Said = "" }},
		"a node runs on another's folder":    {Mistakes, func(s specimen) { s.Outcomes[1].Code = -1 }},
		"an archive fails its audit":         {Archives, func(s specimen) { s.Outcomes[2].Code = 1 }},
		"an audit misses damage":             {Archives, func(s specimen) { s.Outcomes[3].Code = 0 }},
		"a restore fails":                    {Archives, func(s specimen) { s.Outcomes[4].Code = 1 }},
		"a node writes where it has no mark": {Archives, func(s specimen) { s.Outcomes[5].Said = "README.txt" }},
		"a node ends without cause":          {Damage, func(s specimen) { s.Outcomes[0].Of = record.OfNoCause }},
		"a damaged node never serves again":  {Damage, func(s specimen) { s.Faults[len(s.Faults)-2].Nodes = []string{"silent"} }},
		"close times leap too soon":          {Clocks, func(s specimen) { s.Faults[len(s.Faults)-1].Began = record.Now() * 2 }},
	} {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			s := withMishaps(t)
			d.doctor(s)
			if report := Judge(s.Record); sound.Tested[d.promise] == 0 || sound.Broken[d.promise] != nil || report.Broken[d.promise] == nil {
				t.Fatal(sound, report)
			}
		})
	}
}
