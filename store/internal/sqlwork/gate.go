package sqlwork

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Mentions reports whether SQL has any of some words, which are in lower case. It saves scanning most statements.
func Mentions(sql string, words ...string) bool {
	sql = strings.ToLower(sql)
	return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(sql, word) })
}

// Refusals has the reason why a joined call may not use a routine, by the routine's name.
type Refusals map[string]error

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

// Names lists the routines.
func (r Refusals) Names() []string { return slices.Collect(maps.Keys(r)) }

// Of returns the first such routine that some SQL calls, and the reason.
func (r Refusals) Of(t Tokens) (routine string, _ error) {
	for i, name := range t {
		before := t.At(i - 1)
		if before == "." {
			before = t.At(i - 3)
		}
		if err := r[name]; err != nil && (before == "call" || t.At(i+1) == "(" && before != "into") {
			return name, err
		}
	}
	return "", nil
}

// A Gate is what a store refuses in a joined call, because it would not mean there what it means in a database of its own.
type Gate struct {
	Syntax
	Words []string // one of which is in all that Judge refuses
	Judge func(Tokens) error
}

// Check judges a statement, and the routines that it calls.
func (g Gate) Check(query string, routines Refusals) error {
	if !Mentions(query, g.Words...) && !Mentions(query, routines.Names()...) {
		return nil
	}
	tokens := g.Scan(query)
	if name, err := routines.Of(tokens); err != nil {
		return fmt.Errorf("the routine %s: %w", name, err)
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
