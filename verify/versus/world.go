package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// A world is what outlasts a trial: the keelwright program, and the database servers, which start when first needed.
type world struct {
	ctx      context.Context
	out      io.Writer
	keep     string
	profiles bool

	scratch, keelwright string
	servers             map[serverKey]*server
	runs                int
}

// An engine is a make of database server, with its dialect. Each has a file named engine_*.go.
type engine struct {
	driver       string // of database/sql
	socket       string // its name in a server's folder
	take, record string // the two statements of a part
	flushes      string // counts the flushes of the server's log
	statements   string // counts the server's statements, if a [localdb.Proxy] cannot
	waits        string // counts the server's sessions by what they wait for, if it can

	start func(settings) (*localdb.Server, error)
	dsn   func(dir, database string) string
	// serviceDSN, if there is one, is for a user who has only the guide's grants.
	serviceDSN func(dir, database string) string
	// create makes a database with the job's tables, full of stock, and with the unrelated tables.
	create func(s *server, database string, with settings) error
	// drop removes it, though its services have been killed.
	drop func(s *server, database string) error
}

// A server is private to a world, and flushes at each commit.
type server struct {
	*localdb.Server
	*engine
	admin *sql.DB
}

type serverKey struct {
	engine *engine
	number int
}

func (w *world) open() (err error) {
	if runtime.GOOS != "linux" {
		return errors.New("this needs Linux, from whose /proc it reads the CPU that each process has used")
	}
	w.servers = map[serverKey]*server{}
	if w.scratch, err = os.MkdirTemp("", "keelwright-versus-"); err != nil {
		return err
	}
	w.keelwright, err = localcluster.Build(w.scratch)
	return err
}

func (w *world) close() (err error) {
	for _, s := range w.servers {
		err = errors.Join(err, s.admin.Close(), s.Close())
	}
	return errors.Join(err, os.RemoveAll(w.scratch))
}

func (w *world) server(key serverKey, with settings) (_ *server, err error) {
	if s := w.servers[key]; s != nil {
		return s, nil
	}
	s := &server{engine: key.engine}
	if s.Server, err = s.start(with); err != nil {
		return nil, err
	}
	if s.admin, err = s.connect(""); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	w.servers[key] = s
	return s, nil
}

func (s *server) connect(database string) (*sql.DB, error) {
	return sql.Open(s.driver, s.dsn(s.Dir, database))
}

// run sends statements to a database, or with "" to the server's own, in one session.
func (s *server) run(database string, statements ...string) error {
	db, err := s.connect(database)
	if err != nil {
		return err
	}
	defer db.Close()
	for _, statement := range statements {
		if _, err := db.Exec(statement); err != nil {
			return fmt.Errorf("%.60s: %w", statement, err)
		}
	}
	return nil
}

// unrelatedTables returns statements that make n tables, whose first column has the given type.
func unrelatedTables(n int, serial string) (statements []string) {
	for i := range n {
		statements = append(statements, fmt.Sprintf(`CREATE TABLE other%d (id %s PRIMARY KEY, parent bigint, made timestamp DEFAULT now(),
			n int DEFAULT 0 CHECK (n >= 0), note varchar(100), FOREIGN KEY (parent) REFERENCES other%d (id) ON DELETE CASCADE)`, i, serial, i/10))
	}
	return statements
}
