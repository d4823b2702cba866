package sqlwork

import (
	"fmt"
	"iter"
	"slices"
	"strings"
)

// Mentions reports whether SQL has any of some words, which are in lower case. It saves scanning most statements.
func Mentions(sql string, words ...string) bool {
	sql = strings.ToLower(sql)
	return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(sql, word) })
}

// Trusted, in a comment, is the author's word that some SQL which the store cannot read does nothing that it would refuse.
const Trusted = "keelwright:trusted"

// Refusals has the reason why a joined call may not use a routine, by the routine's name. A table's triggers count as one
// routine, whose name is [TriggersOf] and then the table's. So does a view, after [View].
type Refusals map[string]error

// These begin such names.
const (
	TriggersOf = "triggers of "
	View       = "the view "
)

// writing has the words that can come before the name of a table that is being written.
var writing = []string{"insert", "replace", "into", "update", "truncate", "copy", "ignore", "low_priority", "high_priority", "delayed"}

// JudgeRoutines finds the routines whose own statements would be refused, and those that call them.
func JudgeRoutines(bodies map[string]Tokens, judge func(Tokens) error) Refusals {
	refusals := Refusals{}
	for name, body := range bodies {
		if err := judge(body); err != nil {
			refusals[name] = err
		}
	}
	for found := 0; found < len(refusals); {
		found = len(refusals)
		for name, body := range bodies {
			if _, err := refusals.Of(body); err != nil && refusals[name] == nil {
				refusals[name] = err
			}
		}
	}
	return refusals
}

// words lists the names of the routines and tables.
func (r Refusals) words() (words []string) {
	for name := range r {
		words = append(words, strings.TrimPrefix(strings.TrimPrefix(name, TriggersOf), View))
	}
	return words
}

// Of returns the first such routine that some SQL calls, and the reason.
func (r Refusals) Of(t Tokens) (routine string, _ error) {
	for name := range t.Uses() {
		if err := r[name]; err != nil {
			return name, err
		}
	}
	return "", nil
}

// Uses lists whatever some SQL may run, named as in [Refusals].
func (t Tokens) Uses() iter.Seq[string] {
	return func(yield func(string) bool) {
		for i, name := range t {
			at := i - 1
			if t.At(at) == "." {
				at -= 2
			}
			for t.At(at) == "only" || t.At(at) == "table" {
				at--
			}
			if !yield(View + name) {
				return
			}
			switch before := t.At(at); {
			case slices.Contains(writing, before), before == "from" && t.At(at-1) == "delete":
				name = TriggersOf + name
			case before != "call" && t.At(i+1) != "(":
				continue
			}
			if !yield(name) {
				return
			}
		}
	}
}

// A Gate is what a store refuses in a joined call, because it would not mean there what it means in a database of its own.
type Gate struct {
	Syntax
	Words []string // one of which is in all that Judge refuses
	Judge func(Tokens) error
}

// Check judges a statement, and the routines that it calls.
func (g Gate) Check(query string, routines Refusals) error {
	if !Mentions(query, g.Words...) && !Mentions(query, routines.words()...) {
		return nil
	}
	tokens := g.ScanCode(query)
	if name, err := routines.Of(tokens); err != nil {
		return fmt.Errorf("in %s: %w", name, err)
	}
	return g.Judge(tokens)
}

// CheckIsolation takes the level that the application's own connections get by default, or "" if none was chosen.
func CheckIsolation(level string) error {
	if level == "" || strings.HasPrefix(strings.ToLower(level), "read") {
		return nil
	}
	return fmt.Errorf("the work of a Keelwright transaction runs at READ COMMITTED, and the connection string, the role or the server asks for the isolation level %s: "+
		"lock the rows that you read, and then ask for READ COMMITTED in the connection string", level)
}
