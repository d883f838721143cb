package protocol

import "testing"

func TestWidePaymentsGetHalfOfABucketAndItDrains(t *testing.T) {
	rules, all := JunkRules{GrowthPerS: 10, GrowthBurst: 300}, buckets{}
	admits := func(firm string, outputs int) bool {
		return all.admit(rules, firm, &Payment{Inputs: []uint64{0}, Outputs: make([]Output, outputs)})
	}
	if !admits("north", 251) || admits("north", 251) || !admits("north", 2) || !admits("east", 251) {
		t.Fatal(all)
	}
	if all.drain(rules, 20_099); admits("north", 251) {
		t.Fatal(all)
	}
	if all.drain(rules, 1); !admits("north", 251) {
		t.Fatal(all)
	}
}
