package library

import (
	"bufio"
	"context"
	"io"
	"log"
	"log/slog"
	"net"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/agent/conform"
	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/localcluster"
)

// The roles in which the test binary stands in for a test application.
const (
	sound  = "sound-application"
	flawed = "flawed-application"
)

func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != sound && os.Args[1] != flawed {
		os.Exit(m.Run())
	}
	socket := os.Args[2]
	if os.Args[1] == flawed {
		socket = spoil(socket)
	}
	log.Fatal(reference.RunTestApplication(context.Background(), socket, os.Args[3]))
}

func runSuite(t *testing.T, role string, only *regexp.Regexp, report func(conform.Result)) (logs string) {
	binary, err := localcluster.Build(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	logs, err = Run(t.Context(), Config{Binary: binary, Command: []string{os.Args[0], role}, Only: only, Logger: slog.New(slog.DiscardHandler)}, report)
	if err != nil {
		t.Fatalf("%v; the logs are in %s", err, logs)
	}
	return logs
}

func TestTheReferenceLibraryConforms(t *testing.T) {
	t.Parallel()
	logs := runSuite(t, sound, nil, func(r conform.Result) {
		if len(r.Failures) > 0 {
			t.Errorf("%s: %s", r.Case, strings.Join(r.Failures, "\n"))
		}
	})
	if logs != "" {
		t.Log("the logs are in", logs)
	}
}

// Each flaw changes what the reference library sends, and only the case that it names is run to catch it.
var flaws = []struct{ pattern, replacement, caughtBy string }{
	{`,"key":\{[^}]*\}`, ``, "a key commits once"},
	{`,"traceparent":"[^"]*"`, ``, "its trace context reaches"},
	{`,"announce":true`, ``, "a client that loses its agent"},
	{`,"error":\{"reason":"changed its mind"\}`, ``, "a function that fails commits nothing"},
	{`"error":\{"message":"sold out","cause":"declined"`, `"error":{"message":"sold out"`, "it can decline"},
	{`%20`, `+`, "a caller in Go reaches the library"},
	{`,"refusal":"elsewhere"`, ``, "calls find the replica"},
}

func TestEachFlawIsCaught(t *testing.T) {
	t.Parallel()
	var names []string
	for _, f := range flaws {
		names = append(names, f.caughtBy)
	}
	caught := 0
	logs := runSuite(t, flawed, regexp.MustCompile(strings.Join(names, "|")), func(r conform.Result) {
		if t.Log(r); len(r.Failures) > 0 {
			caught++
		}
	})
	if err := os.RemoveAll(logs); caught != len(flaws) || err != nil {
		t.Errorf("%d flaws of %d were caught, and removing the logs gave %v", caught, len(flaws), err)
	}
}

// spoil returns a socket that leads to the agent's, with the flaws in between.
func spoil(agent string) string {
	ln, err := net.Listen("unix", agent+".flawed")
	if err != nil {
		log.Fatal(err)
	}
	relay := func(library net.Conn) {
		defer library.Close()
		onward, err := net.Dial("unix", agent)
		if err != nil {
			return
		}
		go func() {
			defer onward.Close()
			for lines := bufio.NewScanner(library); lines.Scan(); {
				line := lines.Text()
				for _, f := range flaws {
					line = regexp.MustCompile(f.pattern).ReplaceAllString(line, f.replacement)
				}
				_, _ = io.WriteString(onward, line+"\n") // if it fails, so does the copy
			}
		}()
		_, _ = io.Copy(library, onward)
	}
	go func() {
		for library, err := ln.Accept(); err == nil; library, err = ln.Accept() {
			go relay(library)
		}
	}()
	return ln.Addr().String()
}
