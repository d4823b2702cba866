package agent

import (
	"os"
	"path/filepath"
	"testing"
)

func TestThePasswordIsWhatItsProgramPrintsEachTime(t *testing.T) {
	program := filepath.Join(t.TempDir(), "token")
	if err := os.WriteFile(program, []byte("#!/bin/sh\ncat \"$0.now\"\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	ask := passwordFrom(program)
	if password, err := ask(t.Context()); err == nil {
		t.Errorf("a program that failed gave %q", password)
	}
	for _, want := range []string{"monday", " two words "} {
		if err := os.WriteFile(program+".now", []byte(want+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if password, err := ask(t.Context()); password != want || err != nil {
			t.Errorf("the password is %q, %v, want %q", password, err, want)
		}
	}
}
