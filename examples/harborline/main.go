// Command harborline runs one booking across four services in three languages, each with a
// database of its own, and then leaves them running for you to try. See README.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	pb "github.com/keelwright/keelwright/api/keelwright/v1"
)

func main() {
	socket := flag.String("socket", "harborline.sock", "the `path` of the API's Unix socket")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := run(ctx, *socket); err != nil {
		fmt.Fprintln(os.Stderr, "harborline:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, socket string) (err error) {
	dir, err := os.MkdirTemp("", "harborline-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	fmt.Println("Building the services...")
	programs, err := build(ctx, filepath.Join(dir, "programs"))
	if err != nil {
		return err
	}
	fmt.Println("Starting PostgreSQL, MariaDB, three acceptors, four services and three agents...")
	h, err := open(ctx, programs, dir, socket)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.close()) }()
	if _, err := h.tour(ctx, os.Stdout); err != nil {
		return err
	}
	fmt.Printf(`
The API is at unix:%s, and docs/guides/agent-http.md shows how to book with curl. To look inside:

  %s status --profile %s

Ctrl-C stops everything, and removes its files.
`, socket, programs.path("keelwright"), h.cluster.Admin())
	<-ctx.Done()
	return nil
}

// tour makes one booking that all four services accept, and then one for each to decline.
// Those share no row, since an abort is told before every service has released its locks.
func (h *harbor) tour(ctx context.Context, w io.Writer) (committed []string, err error) {
	fmt.Fprintln(w)
	for _, b := range []booking{
		{"HL-1", "rotterdam", 2, "acme", 1800, "coffee", "A1"},
		{"HL-2", "atlantis", 2, "birch", 1800, "coffee", "A2"},
		{"HL-3", "santos", 2, "cedar", 99000000, "tractors", "A3"},
		{"HL-4", "singapore", 1, "dune", 900, "fireworks", "A4"},
		{"HL-5", "valencia", 1, "ember", 900, "cheese", "A1"},
	} {
		id, err := h.begin(ctx, b, services)
		if err != nil {
			return nil, err
		}
		r, err := h.submit(ctx, id)
		switch {
		case err != nil:
			return nil, err
		case r.Answer == pb.Answer_ANSWER_COMMITTED:
			committed = append(committed, b.Name)
			fmt.Fprintf(w, "  %s  committed\n", b.Name)
		case r.Cause == pb.Cause_CAUSE_DECLINED:
			fmt.Fprintf(w, "  %s  aborted by %s: %s\n", b.Name, r.Service, r.Reason)
		default:
			fmt.Fprintf(w, "  %s  %s\n", b.Name, r.Message)
		}
		if err := h.audit(ctx, committed); err != nil {
			return nil, err
		}
	}
	fmt.Fprintf(w, "\nPostgreSQL, MariaDB, the customs file and SQLite each have exactly %v, and hold no locks.\n", committed)
	return committed, nil
}
