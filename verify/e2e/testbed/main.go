// Testbed runs a command against a real cluster, for the tests of the libraries in other languages.
//
//	testbed KEELWRIGHT COMMAND [ARGUMENT...]
//
// The command finds the agent of the service vessel in KEELWRIGHT_AGENT, that of billing in BILLING_AGENT,
// and the empty database that they share in DATABASE_URL. Both agents also submit transactions.
package main

import (
	"context"
	"errors"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"time"

	_ "github.com/jackc/pgx/v5/stdlib"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: testbed KEELWRIGHT COMMAND [ARGUMENT...]")
	}
	if err := run(os.Args[1], os.Args[2:]); err != nil {
		log.Fatal(err)
	}
}

func run(binary string, command []string) (err error) {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, 5*time.Minute) // so that a test that hangs fails
	defer cancel()
	dir, err := os.MkdirTemp("", "keelwright-testbed-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	server, err := localdb.New(localdb.Postgres, "max_connections=200", "max_prepared_transactions=200")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, server.Close()) }()
	cluster, err := localcluster.Start(ctx, localcluster.Config{Binary: binary, Dir: dir, Services: []string{"vessel", "billing"}})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.Stop()) }()

	url := strings.Replace(server.DSN(""), "&search_path=public", "", 1) // libpq does not know that parameter
	env := append(os.Environ(), "DATABASE_URL="+url)
	for service, variable := range map[string]string{"vessel": "KEELWRIGHT_AGENT", "billing": "BILLING_AGENT"} {
		socket := cluster.Join(service + ".sock")
		env = append(env, variable+"="+socket)
		if _, err := cluster.Spawn("agent-"+service, "agent", "--socket", socket, "--client", cluster.Client(),
			"--service", cluster.Service(service), "--postgres", url); err != nil {
			return err
		}
		if err := cluster.Await(ctx, service); err != nil {
			return err
		}
	}
	cmd := exec.CommandContext(ctx, command[0], command[1:]...)
	cmd.Env, cmd.Stdout, cmd.Stderr = env, os.Stdout, os.Stderr
	return cmd.Run()
}
