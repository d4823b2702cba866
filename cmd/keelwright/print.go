package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/ops/provision"
)

func printJSON(w io.Writer, v any) error {
	encoder := json.NewEncoder(w)
	encoder.SetIndent("", "  ")
	return encoder.Encode(v)
}

// A table aligns its rows when it is flushed.
type table struct{ *tabwriter.Writer }

func newTable(w io.Writer) table { return table{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)} }

func (t table) row(cells ...any) {
	for i, cell := range cells {
		if i > 0 {
			fmt.Fprint(t, "\t")
		}
		if cell == "" {
			cell = "-"
		}
		fmt.Fprint(t, cell)
	}
	fmt.Fprintln(t)
}

// printSilent says why each acceptor without a view has none.
func printSilent[T any](w io.Writer, answers []admin.Answer[T]) {
	gap := "\n"
	for _, a := range admin.Silent(answers) {
		fmt.Fprintf(w, "%sAcceptor %d did not answer: %s\n", gap, a.Acceptor, a.Error)
		gap = ""
	}
}

func list[T any](items []T) string {
	words := make([]string, len(items))
	for i, item := range items {
		words[i] = fmt.Sprint(item)
	}
	return strings.Join(words, ", ")
}

// A listing is what init and dev print as JSON: where the cluster's files are.
type listing struct {
	Cluster   string            `json:"cluster"`
	Authority string            `json:"authority"`
	Admin     string            `json:"admin"`
	Client    string            `json:"client"`
	Services  map[string]string `json:"services"`
	Acceptors []listedAcceptor  `json:"acceptors"`
	Spares    []listedSpare     `json:"spares,omitempty"`
}

type listedAcceptor struct {
	ID      uint16 `json:"id"`
	Address string `json:"address"`
	Profile string `json:"profile"`
	PID     int    `json:"pid,omitempty"`
}

func newListing(f provision.Folder, authority *config.Authority, services []string) listing {
	l := listing{Cluster: authority.Cluster, Authority: f.Authority(), Admin: f.Admin(), Client: f.Client(), Services: map[string]string{}}
	for _, name := range services {
		l.Services[name] = f.Service(name)
	}
	for _, a := range authority.Acceptors {
		l.Acceptors = append(l.Acceptors, listedAcceptor{ID: a.ID, Address: a.Address, Profile: f.Machine(a)})
	}
	return l
}
