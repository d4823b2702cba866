package main

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"flag"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// A trial is one system at one or more rates, on new databases and new processes.
type trial struct {
	*world
	settings
	system
	label, name, dir string
	env              []string       // added for each process but the acceptors
	roles            map[int]string // by process id
	undo             []func() error
	ctx              context.Context // ends when a process does
	fail             context.CancelCauseFunc

	used      []*server
	proxies   []*localdb.Proxy
	databases []string // by service, as it reaches them
	addresses []string // by service, if they listen
	cluster   *localcluster.Cluster

	tell    *gob.Encoder
	hear    *gob.Decoder
	plan    []booking
	answers []answer
	score
}

func (w *world) newTrial(label string, s settings) (*trial, error) {
	words := strings.Split(label, "+")
	sys, ok := systems[words[0]]
	if !ok {
		return nil, errors.New("there is no such system: -help lists them")
	}
	t := &trial{world: w, settings: s, system: sys, label: label, name: words[0], roles: map[int]string{os.Getpid(): roleLink}}
	flags := flag.NewFlagSet(label, flag.ContinueOnError)
	t.define(flags)
	for _, word := range words[1:] {
		if word != "" && unicode.IsUpper(rune(word[0])) {
			t.env = append(t.env, word)
		} else if err := flags.Parse([]string{"-" + word}); err != nil {
			return nil, err
		}
	}
	if !ratesPattern.MatchString(t.Rates) {
		return nil, fmt.Errorf("-rate is %q, and must be like 100, 100/200, x16 or x16/up", t.Rates)
	} else if min(t.Items, t.Servers, t.MaxActive) < 1 || t.Servers > services || t.Duration <= 0 {
		return nil, fmt.Errorf("-items, -max-active and -duration must be more than 0, and -servers from 1 to %d", services)
	}
	return t, nil
}

func (t *trial) run() error {
	t.ctx, t.fail = context.WithCancelCause(t.world.ctx)
	defer t.fail(nil)
	t.runs++
	t.dir = filepath.Join(t.scratch, fmt.Sprintf("%02d-%s", t.runs, t.name))
	if err := os.Mkdir(t.dir, 0o755); err != nil {
		return err
	}
	for _, step := range []func() error{t.makeDatabases, t.startServices, t.startClient, t.measure, t.balance} {
		if err := step(); err != nil || t.ctx.Err() != nil {
			return cmp.Or(context.Cause(t.ctx), err)
		}
	}
	return nil
}

func (t *trial) onClose(f func() error) { t.undo = append(t.undo, f) }

func (t *trial) close() (err error) {
	for _, undo := range slices.Backward(t.undo) {
		err = errors.Join(err, undo())
	}
	if t.keep != "" {
		err = errors.Join(err, t.keepLogs())
	}
	return errors.Join(err, os.RemoveAll(t.dir))
}

func (t *trial) keepLogs() error {
	to := filepath.Join(t.keep, filepath.Base(t.dir))
	all := os.MkdirAll(to, 0o755)
	for _, pattern := range []string{"*.log", "*/*.log", "*.pprof"} {
		paths, _ := filepath.Glob(filepath.Join(t.dir, pattern))
		for _, path := range paths {
			content, err := os.ReadFile(path)
			all = errors.Join(all, err, os.WriteFile(filepath.Join(to, filepath.Base(path)), content, 0o644))
		}
	}
	return all
}

// databaseOf returns where a service's data is.
func (t *trial) databaseOf(service int) (*server, string) {
	return t.used[service%t.Servers], fmt.Sprintf("trial%d_%d", t.runs, service)
}

func (t *trial) makeDatabases() error {
	var dirs []string
	for i := range t.Servers {
		s, err := t.server(serverKey{t.engine, i}, t.settings)
		if err != nil {
			return err
		}
		dir, err := t.linkTo(s)
		if err != nil {
			return err
		}
		t.used, dirs, t.roles[s.PID()] = append(t.used, s), append(dirs, dir), roleDatabases
	}
	for i := range services {
		s, name := t.databaseOf(i)
		if err := s.create(s, name, t.settings); err != nil {
			return err
		}
		t.onClose(func() error { return s.drop(s, name) })
		dsn := s.dsn
		if s.serviceDSN != nil {
			dsn = s.serviceDSN
		}
		t.databases = append(t.databases, dsn(dirs[i%t.Servers], name))
	}
	return nil
}

// linkTo returns the folder of the socket through which services reach a server.
func (t *trial) linkTo(s *server) (string, error) {
	dir := s.Dir
	if t.Census {
		proxy, err := localdb.NewProxy(s.Address)
		if err != nil {
			return "", err
		}
		t.onClose(proxy.Close)
		t.proxies, dir = append(t.proxies, proxy), proxy.Dir
	}
	if t.Delay > 0 {
		return t.delayed(dir)
	}
	return dir, nil
}

func (t *trial) startServices() error {
	for i := 0; i < services && t.listens; i++ {
		free, err := localcluster.FreeAddresses(1)
		if err != nil {
			return err
		}
		t.addresses = append(t.addresses, free...)
	}
	if t.setUp != nil {
		if err := t.setUp(t); err != nil {
			return err
		}
	}
	for i := 0; i < services && t.serve != nil; i++ {
		o := order{Service: i}
		if t.cluster != nil {
			o.Profile = t.cluster.Service(serviceName(i))
		}
		if _, _, err := t.startChild(roleServices, serviceName(i), o); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithTimeout(t.ctx, startLimit)
	defer cancel()
	if err := retry(ctx, func() error { return t.serving(ctx) }); err != nil {
		return fmt.Errorf("the services did not start, and -keep would show why: %w", err)
	}
	return nil
}

func (t *trial) serving(ctx context.Context) error {
	for _, address := range t.addresses {
		conn, err := net.Dial("tcp", address)
		if err != nil {
			return err
		}
		conn.Close()
	}
	if t.cluster == nil {
		return nil
	}
	return localcluster.Ready(ctx, t.cluster.Inspector, serviceNames())
}

func (t *trial) startClient() (err error) {
	t.plan = t.drawPrimers()
	o := order{Primers: t.plan}
	if t.cluster != nil {
		o.Profile = t.cluster.Client()
	}
	if t.tell, t.hear, err = t.startChild(roleClient, "client", o); err != nil {
		return err
	}
	return t.hear.Decode(&t.answers)
}

// balance waits for the last outcomes to arrive, and fails if the books are still wrong then.
func (t *trial) balance() error {
	ctx, cancel := context.WithTimeout(t.ctx, t.Settle)
	defer cancel()
	return retry(ctx, func() error {
		all := make([]books, services)
		for i := range all {
			s, name := t.databaseOf(i)
			db, err := s.connect(name)
			if err != nil {
				return err
			}
			all[i], err = readBooks(db)
			if err := errors.Join(err, db.Close()); err != nil {
				return err
			}
		}
		return audit(all, t.plan, t.answers)
	})
}

// retry calls f until it succeeds or the context ends, and returns its last error.
func retry(ctx context.Context, f func() error) error {
	for ; ; time.Sleep(50 * time.Millisecond) {
		if err := f(); err == nil || ctx.Err() != nil {
			return err
		}
	}
}
