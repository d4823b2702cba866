package server_test

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/admin"
	"github.com/keelwright/keelwright/store/embedded"
)

func TestANewServiceSaysWhichAcceptorItWaitsForAndWaitsOnlyOnce(t *testing.T) {
	t.Parallel()
	const reason = "takes no work until 1 more of the acceptors [2] can save its name"
	g := found(t)
	g.start(0)
	g.start(1)
	agree := func(context.Context, *embedded.Tx, keelwright.Request) error { return nil }
	db := must(embedded.Open(g.Join("store"), agree))
	defer func() { check(db.Close()) }()
	var log logBuffer
	stop := g.serve(db, keelwright.WithLogger(slog.New(slog.NewTextHandler(&log, nil))))
	trouble := func() string {
		for _, s := range admin.SummariseServices(g.inspector.Status(g.Context())) {
			return s.Trouble
		}
		return "no acceptor answers"
	}
	g.await("the log to say why", func() bool { return strings.Contains(log.String(), reason) })
	g.await("the status to say why", func() bool { return strings.Contains(trouble(), reason) })
	client := must(keelwright.Dial(g.within(patience), g.Client()))
	defer client.Close()
	commit := func() error {
		_, err := client.Commit(g.within(settleLimit), keelwright.Op{Service: "yard"})
		return err
	}
	g.await("a refusal that says why", func() bool {
		err := commit()
		if err == nil {
			t.Fatal("a bare majority has let it begin work")
		}
		return errors.Is(err, keelwright.ErrRefused) && strings.Contains(err.Error(), reason)
	})

	g.start(2)
	g.await("a commit", func() bool { return commit() == nil })
	g.await("the status to say nothing", func() bool { return trouble() == "" })
	stop()
	g.members[0].stop()
	defer g.serve(db)()
	g.await("a commit beside a bare majority", func() bool { return commit() == nil })
}
