// Cuts check/testdata/accounts.jsonl.gz out of the record that its one argument names: the first ledgers, and what clients heard
// of their actions and transfers. README.md says when.
package main

import (
	"fmt"
	"log"
	"os"
	"strings"

	"trellis/outside-check/protocol"
	"trellis/outside-check/record"
)

const ledgers = 500

func isWanted(e record.Exchange) bool {
	var sequence uint64
	if _, err := fmt.Sscanf(e.Path, "/v1/ledgers/%d/raw", &sequence); err == nil {
		return sequence <= ledgers && e.Digest == nil
	}
	if _, query, found := strings.Cut(e.Path, "&ledger="); found && e.Closing {
		fmt.Sscan(query, &sequence)
		return sequence <= ledgers
	}
	if reply, _ := e.Reply(); strings.HasPrefix(e.Path, "/v1/sealed-accounts") {
		return reply.AsOf != nil && *reply.AsOf <= ledgers
	}
	if p, _ := protocol.ParsePayment(e.Sent); p != nil && (p.IsTransfer() || p.Action() != nil) {
		reply, _ := e.Reply()
		return reply.Final() && *reply.AsOf <= ledgers
	}
	return strings.HasPrefix(e.Path, "/v1/genesis")
}

func main() {
	if len(os.Args) != 2 {
		log.Fatal("name one record")
	}
	whole, err := record.Read(os.Args[1])
	if err != nil {
		log.Fatal(err)
	}
	part, err := record.Create("check/testdata/accounts.jsonl.gz")
	if err != nil {
		log.Fatal(err)
	}
	part.Add(record.Entry{Setup: &whole.Setup})
	for _, e := range whole.Exchanges {
		if e.Status == 200 && isWanted(e) {
			part.Add(record.Entry{Exchange: &e})
		}
	}
	if err := part.Close(); err != nil {
		log.Fatal(err)
	}
}
