package main

import (
	"bytes"
	_ "embed"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"trellis/outside-check/protocol"
)

//go:embed sdk.mjs
var sdkClient string

// withSDK has the SDK verify a trial's receipts, in place of `trellis wallet`.
func withSDK(run func(*trial)) func(*trial) { return func(t *trial) { t.usesSDK = true; run(t) } }

// sdk prepares a run of sdk.mjs against these URLs.
func (t *trial) sdk(urls string, arguments ...string) *exec.Cmd {
	staged(*sdk != "", "it needs -sdk")
	command := exec.Command("node", append([]string{t.write("sdk.mjs", sdkClient), value(filepath.Abs(*sdk)), t.Hash.String(), urls}, arguments...)...)
	command.Dir, command.SysProcAttr = t.dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

// finish gives all that a command printed. It is killed after two minutes.
func finish(command *exec.Cmd, meanwhile func()) (string, error) {
	var said bytes.Buffer
	command.Stdout, command.Stderr = &said, &said
	must(command.Start())
	defer time.AfterFunc(patience, func() { command.Process.Kill() }).Stop()
	meanwhile()
	err := command.Wait()
	return strings.TrimSpace(said.String()), err
}

// A program with 60 orders is killed again and again, and so are its two nodes. In the end it outlives their deaths.
func theSDKPaysEachKeyOnce(t *trial) {
	const orders = 60
	a, b, _, _ := t.begin()
	payer, payee := secretOf(4), public(secretOf(5))
	for range 3 {
		t.pay(a, public(payer), usd, 100_00)
	}
	answers := map[string]string{}
	run := func(meanwhile func(*exec.Cmd)) (string, error) {
		command := t.sdk(url(a)+","+url(b), "pay", hex.EncodeToString(payer.Seed()), protocol.Address(payee), fmt.Sprint(orders))
		said, err := finish(command, func() { meanwhile(command) })
		for line := range strings.Lines(said + "\n") {
			if fields := strings.Fields(line); len(fields) == 3 && len(fields[2]) == 64 {
				require(answers[fields[0]] == "" || answers[fields[0]] == line, "one key got %s and %s", answers[fields[0]], line)
				answers[fields[0]] = line
			}
		}
		return said, err
	}
	// The journal grows when a payment has been signed, or answered.
	journal := filepath.Join(t.dir, hex.EncodeToString(payer.Seed())+".jsonl")
	awaitJournal := func() {
		before := sizeOf(journal)
		within(5*time.Second, func() bool { return sizeOf(journal) > before })
		time.Sleep(rand.N(150 * time.Millisecond))
	}
	for round := range 4 {
		run(func(command *exec.Cmd) {
			if awaitJournal(); round%2 == 0 {
				t.kill(a, b)
				defer t.start(a, b)
			}
			command.Process.Kill()
		})
		t.progress("after its kill", a, b)
	}
	t.note("%d of %d orders had their answers before the last run", len(answers), orders)
	for _, meanwhile := range []func(*exec.Cmd){func(*exec.Cmd) { awaitJournal(); t.kill(a, b); time.Sleep(3 * time.Second); t.start(a, b) }, func(*exec.Cmd) {}} {
		said, err := run(meanwhile)
		require(err == nil && len(answers) == orders, "beside healthy nodes it ended with %v: %s", err, said)
	}
	chain, _ := t.replay(a)
	paid := map[string]string{}
	for id, applied := range chain.Applied {
		for _, output := range applied.Outputs {
			if amount := fmt.Sprint(output.Amount); output.Owner == payee {
				require(paid[amount] == "", "the order of %s was paid twice", amount)
				paid[amount] = fmt.Sprintln(amount, "confirmed", id)
			}
		}
	}
	for amount, answer := range answers {
		require(paid[amount] == answer || paid[amount] == "" && !strings.Contains(answer, "confirmed"), "the SDK said %q, and the ledger has %q", answer, paid[amount])
	}
	staged(len(paid) > 0, "nothing was paid")
}

// A desk makes four crooked offers, and then the sender changes an honest one.
func theSDKSignsOnlyWhatItAskedFor(t *trial) {
	a, _, _, _ := t.begin()
	sender, desk := secretOf(4), secretOf(5)
	arguments := []string{"exchange", hex.EncodeToString(sender.Seed()), hex.EncodeToString(desk.Seed()), protocol.Address(public(thief))}
	for range 10 {
		arguments = append(arguments, fmt.Sprint(t.pay(a, public(sender), usd, 100_00).FirstOutput))
		t.pay(a, public(desk), kes, 100_00)
	}
	said, err := finish(t.sdk(url(a), arguments...), func() {})
	require(!strings.Contains(said, "BROKEN"), "%s", said)
	staged(err == nil && said == "confirmed", "the honest exchange ended with %v: %s", err, said)
}
