package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/embedded"
)

// A database's error quotes the value that it has refused. The client that sent it may hear that, and nobody else.
func TestAnErrorTakesNoPayloadToAnAcceptorsDiskOrToAnOperator(t *testing.T) {
	const card = "4111-1111-1111-1111"
	s := newShell(t)
	s.found(1)
	metrics := freeAddress()
	acceptor := s.start("serve -p c/acceptor-0/acceptor.toml --metrics "+metrics, nil)
	failures := map[string]error{"fail": errors.New("duplicate entry"), "conflict": keelwright.ErrConflict, "crowd": keelwright.ErrNoRoom}
	store := must(embedded.Open(s.TempDir(), func(_ context.Context, _ *embedded.Tx, req keelwright.Request) error {
		switch how, _, _ := strings.Cut(string(req.Payload), " "); how {
		case "decline":
			return keelwright.Decline("the yard is full")
		case "panic":
			panic(string(req.Payload))
		default:
			return fmt.Errorf("%s: %w", req.Payload, failures[how])
		}
	}))
	defer store.Close()
	defer must(keelwright.Start(s.ctx, filepath.Join(s.dir, "c/services/yard.toml"), store, keelwright.WithLogger(slog.New(slog.DiscardHandler)))).Close()
	for s.ctx.Err() == nil && s.command("status -p c/admin.toml yard").Run() != nil {
		time.Sleep(50 * time.Millisecond)
	}

	client, seen := s.dial("c/client.toml"), map[string]string{}
	for _, how := range []string{"decline", "fail", "panic", "conflict", "crowd"} {
		id, err := client.Commit(s.ctx, op("yard", how+" "+card))
		if err == nil || how == "fail" && !strings.Contains(err.Error(), card) {
			t.Errorf("the client of %q is told %v", how, err)
		}
		seen["tx of "+how] = s.ok("tx --json -p c/admin.toml " + id.String())
		_, _ = client.Run(s.ctx, inSteps(op("yard", how+" "+card)))
	}
	_, _ = client.Run(s.ctx, func(context.Context) error { return errors.New(card) }, keelwright.Key("yard", "last"))
	s.why("--key last")
	seen["why"] = s.ok("why -n 100 --json -p c/admin.toml", "the yard is full")
	seen["the metrics"] = s.get("http://"+metrics+"/metrics", http.StatusOK)
	s.terminate(acceptor)
	seen["the log"] = fmt.Sprint(acceptor.Stderr)
	disk := os.DirFS(filepath.Join(s.dir, "c/acceptor-0"))
	if err := fs.WalkDir(disk, ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			seen["the disk"] += string(must(fs.ReadFile(disk, path)))
		}
		return err
	}); err != nil || !strings.Contains(seen["the disk"], "the yard is full") {
		t.Errorf("a decline's reason was not found on the disk: %v", err)
	}
	for where, text := range seen {
		if strings.Contains(text, card) {
			t.Errorf("%s has the payload", where)
		}
	}
}
