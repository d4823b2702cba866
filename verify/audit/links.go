//go:build linux

package main

import (
	"net"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"
)

// reconnectTime is how long a replica is given to work off the calls that waited for its database.
const reconnectTime = 2 * time.Second

// A link carries one replica's connections to its database, so that the rig can take away that alone.
type link struct {
	silent, refusing atomic.Bool

	mu    sync.Mutex
	conns []net.Conn
}

// addLink listens where the replica will look for its server, which is in a folder of the replica's name.
func (r *rig) addLink(replica, service string) {
	socket := databases[r.Stores[service]].socket
	dir := home(filepath.Join(r.dir, replica), service)
	must(os.MkdirAll(dir, 0o777))
	ln, err := net.Listen("unix", filepath.Join(dir, socket))
	must(err)
	r.proxy.keep(ln)
	l := new(link)
	r.links[replica] = l
	go func() {
		for {
			in, err := ln.Accept()
			if err != nil {
				return
			}
			out, err := net.Dial("unix", filepath.Join(home(r.dir, service), socket))
			if err != nil {
				in.Close()
				continue
			}
			l.mu.Lock()
			l.conns = append(l.conns, in, out)
			l.mu.Unlock()
			go l.carry(in, out)
			go l.carry(out, in)
		}
	}()
}

func (l *link) carry(from, to net.Conn) {
	defer to.Close()
	buf := make([]byte, 1<<15)
	for err := error(nil); err == nil && !l.refusing.Load(); {
		var n int
		n, err = from.Read(buf)
		for l.silent.Load() { // not even a close gets through
			time.Sleep(20 * time.Millisecond)
		}
		to.Write(buf[:n]) // the other direction sees the error
	}
}

// unplug keeps a replica from its database until the function that it returns is called. The connections either
// break at once or fall silent. The replica still reaches the acceptors, but the record counts it as down.
func (r *rig) unplug(replica string, silently bool) (plugIn func()) {
	l, since := r.links[replica], now()
	l.silent.Store(silently)
	l.refusing.Store(!silently)
	if !silently {
		l.mu.Lock()
		for _, conn := range l.conns {
			conn.Close()
		}
		l.conns = nil
		l.mu.Unlock()
	}
	r.record.add(event{Kind: down, Node: replica, Since: since})
	return func() {
		since := now()
		l.silent.Store(false)
		l.refusing.Store(false)
		r.record.add(event{Kind: up, Node: replica, Since: since, At: since + reconnectTime})
	}
}

// replicasLoseDatabases unplugs one replica of each service, in both ways, for longer than P4 allows anybody to wait.
func replicasLoseDatabases(r *rig) {
	for round := range 4 {
		var plugs []func()
		for _, service := range r.services() {
			if r.replicated(service) {
				plugs = append(plugs, r.unplug(r.anyOf(r.processesOf(service)), round%2 == 1))
			}
		}
		victims := []string{r.anyOf(r.acceptors)}[:round/2]
		r.kill(victims...)
		r.sleep(9, 10)
		for _, plugIn := range plugs {
			plugIn()
		}
		r.start(victims...)
		r.sleep(5, 6)
	}
}
