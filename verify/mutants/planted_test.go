package main

import (
	"strings"
	"testing"
)

// A change to the product must not retire a planted bug unnoticed.
func TestEveryBugStillApplies(t *testing.T) {
	root, err := moduleRoot()
	if err != nil {
		t.Fatal(err)
	}
	for _, b := range bugs {
		if _, err := b.apply(root); err != nil {
			t.Error(err)
		}
	}
	for old, want := range map[string]string{"no such text": "0 times", "return nil": "times"} {
		stale := bug{name: "stale", edits: []edit{{protocol, old, ""}}}
		if _, err := stale.apply(root); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("replacing %q: %v", old, err)
		}
	}
}
