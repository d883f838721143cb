// Package testnet founds a network with the commands of docs/operating/founding.md, and does things to its nodes.
package testnet

import (
	"fmt"
	"os"
	"strconv"
	"strings"
)

// File is what the founding needs of a file in networks/.
type File struct {
	Path    string
	Charter map[string]int
	Firms   []*Firm
	// SnapshotEvery is the number of ledgers between snapshots, or 0 for the nodes' default. The caller sets it.
	SnapshotEvery int
}

type Firm struct {
	Name   string
	Trusts []string
	Need   int
	Nodes  []*Node

	validators, watchers int
}

// ReadFile knows just enough TOML for those files: one `key = value` a line.
func ReadFile(path string) (*File, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	file, table, firm := &File{Path: path, Charter: map[string]int{}}, "", &Firm{}
	for line := range strings.Lines(string(text)) {
		line, _, _ = strings.Cut(line, "#")
		line = strings.Join(strings.Fields(strings.ReplaceAll(line, `"`, "")), "")
		key, value, isPair := strings.Cut(line, "=")
		number, _ := strconv.Atoi(value)
		switch {
		case line == "[[firm]]":
			table, firm = line, &Firm{}
			file.Firms = append(file.Firms, firm)
		case strings.HasPrefix(line, "["):
			table = line
		case isPair && table == "[charter]":
			file.Charter[key] = number
		case key == "name":
			firm.Name = value
		case key == "trusts":
			firm.Trusts = strings.Split(strings.Trim(value, "[]"), ",")
		case key == "need":
			firm.Need = number
		case key == "validators":
			firm.validators = number
		case key == "watchers":
			firm.watchers = number
		}
	}
	if len(file.Firms) < 4 {
		return nil, fmt.Errorf("%s has fewer than four firms, so none of them can fail", path)
	}
	return file, nil
}
