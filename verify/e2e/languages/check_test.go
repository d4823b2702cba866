package languages

import (
	"errors"
	"fmt"
	"strings"
	"testing"
)

var everywhere = counts{1, 1, 1, 1}

// judge compares what a booking's clients were told with its rows, once everything has settled.
func judge(b *booking, rows counts) error {
	applied := rows == everywhere
	if !applied && rows != (counts{}) {
		return errors.New("it was not applied once everywhere, or nowhere")
	} else if applied && b.doomed {
		return errors.New("it was applied although a service said no")
	}
	var success *answer // the first
	mayHaveCommitted := false
	for _, t := range b.tries {
		a := t.Answer
		switch a.Error.Kind {
		case "", "unapplied":
			switch {
			case !applied:
				return errors.New("a client was told that it committed")
			case a.Repeated && !mayHaveCommitted:
				return errors.New("a try was called a repeat, and no earlier one can have committed")
			case success != nil && (!a.Repeated || a.Tx != success.Tx && a.Error.Tx != success.Tx):
				return errors.New("a key committed as two transactions")
			case t.Visible != nil && *t.Visible != everywhere:
				return errors.New("a client could not read its writes")
			case a.Error.Kind == "" && !rightResults(b, a):
				return errors.New("its results are wrong")
			case a.Error.Kind == "" && success == nil:
				success = &a
			}
			mayHaveCommitted = true
		case "aborted", "refused":
			if success != nil {
				return errors.New("a client was told that nothing was applied, after its key had committed")
			}
		case "unknown":
			if want := map[bool]string{true: "committed", false: "aborted"}[applied]; b.order.Key == nil && t.Lookup != want {
				return fmt.Errorf("its lookup should have given %s", want)
			}
			mayHaveCommitted = true
		case noAnswer:
			mayHaveCommitted = true
		default:
			return errors.New("an error is of a kind that no fault explains")
		}
	}
	if applied && !mayHaveCommitted {
		return errors.New("every client was told that nothing was applied")
	}
	return nil
}

// rightResults reports whether each service returned 1 for the booking's own row. A voyage's count follows that.
func rightResults(b *booking, a answer) bool {
	output := a.Values["output"]
	switch b.style {
	case "commit":
		return true
	case "exec":
		output = ""
		for _, language := range languages {
			output += a.Values[language] + " "
		}
	}
	words, each := strings.Fields(output), 1
	if b.voyage != "" {
		each = 2
	}
	for i := 0; i < len(words); i += each {
		if words[i] != "1" {
			return false
		}
	}
	return len(words) == each*len(languages)
}

func TestTheJudgeFindsEachKindOfWrongAnswer(t *testing.T) {
	results := map[string]string{"output": "1 1 1 1"}
	failed := func(kind string) try { return try{Answer: answer{Error: failure{Kind: kind}}} }
	committed := try{Answer: answer{Tx: "a", Values: results}}
	repeat := func(tx string) try { return try{Answer: answer{Tx: tx, Values: results, Repeated: true}} }
	for _, c := range []struct {
		want   string // in the error, or empty for none
		rows   counts
		doomed bool
		tries  []try
	}{
		{"", everywhere, false, []try{failed("aborted"), failed(noAnswer), repeat("a"), repeat("a")}},
		{"everywhere", counts{1, 1, 0, 1}, false, []try{failed(noAnswer)}},
		{"everywhere", counts{2, 2, 2, 2}, false, []try{committed}},
		{"said no", everywhere, true, []try{committed}},
		{"told that it committed", counts{}, false, []try{failed("unapplied")}},
		{"every client", everywhere, false, []try{failed("refused"), failed("aborted")}},
		{"after its key", everywhere, false, []try{committed, failed("refused")}},
		{"a repeat", everywhere, false, []try{failed("aborted"), repeat("a")}},
		{"two transactions", everywhere, false, []try{committed, committed}},
		{"two transactions", everywhere, false, []try{committed, repeat("b")}},
		{"its writes", everywhere, false, []try{{Answer: committed.Answer, Visible: &counts{1, 1, 1, 0}}}},
		{"results", everywhere, false, []try{{Answer: answer{Values: map[string]string{"output": "1 2 1 1"}}}}},
		{"results", everywhere, false, []try{{}}},
		{"lookup", everywhere, false, []try{{Answer: failed("unknown").Answer, Lookup: "aborted"}}},
		{"no fault explains", counts{}, false, []try{failed("invalid")}},
	} {
		err := judge(&booking{style: "steps", doomed: c.doomed, tries: c.tries}, c.rows)
		if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
			t.Errorf("%s with the rows %v: got %v, want %q", encode(c.tries), c.rows, err, c.want)
		}
	}
}
