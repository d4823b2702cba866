//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/keelwright/keelwright"
)

// A stray is a process of a second cluster, which by mistake opens one of the first cluster's stores. It finds its
// store through a link in a folder of its own name. The second cluster has no clients, so every part is the first's.
const (
	straySuffix   = "-astray"
	secondCluster = "second"
	straysRefused = "processes of another cluster refused"
)

// otherCluster has a stray open each store while that holds parts which have committed. On a database
// a stray is then served from a server of its own, until its address comes to lead to the other.
func otherCluster(r *rig) {
	s := r.shuffled(r.services())
	for i, service := range s {
		r.killHolding(service, s[(i+1)%len(s)])
		r.linkStray(service, r.storeFiles(service))
		r.awaitStray(r.launchStray(service))
		r.start(service)
		r.sleep(3, 4)

		if d, ok := databases[r.Stores[service]]; ok {
			own := service + "-" + secondCluster
			r.startDatabase(own, d)
			r.linkStray(service, home(r.dir, own))
			stray := r.launchStray(service)
			r.sleep(3, 4)
			if stray.exited() {
				panic(abandon{fmt.Errorf("%s stopped on its own store: %v", stray.name, stray.err)})
			}
			r.killHolding(service, s[(i+1)%len(s)])
			r.linkStray(service, r.storeFiles(service))
			r.endServer(own, d)
			r.awaitStray(stray)
			r.start(service)
			r.sleep(3, 4)
		}
	}
}

// launchStray makes the second cluster anew, so that it knows no store by the service's name.
func (r *rig) launchStray(service string) *process {
	must(os.RemoveAll(filepath.Join(r.dir, secondCluster)))
	r.mustRun("init", secondCluster, "--acceptors", r.newAddresses(1)[0], "--services", strings.Join(r.services(), ","))
	r.spawn(secondCluster, false, exec.Command(r.binary, "serve", "--profile", filepath.Join(secondCluster, acceptorName(0, 0), "acceptor.toml")))
	return r.launch(service+straySuffix, true)
}

func (r *rig) linkStray(service, store string) {
	dir := filepath.Join(r.dir, service+straySuffix)
	must(errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o777), os.Symlink(store, filepath.Join(dir, filepath.Base(r.storeFiles(service))))))
}

func (r *rig) awaitStray(p *process) {
	defer r.kill(p.name, secondCluster)
	r.await(p.name+" to be refused", p.exited)
	if p.err != nil {
		panic(abandon{fmt.Errorf("%s stopped for another reason than its store: %v", p.name, p.err)})
	}
}

// serveAstray is a stray's process. It serves the other services too, from empty stores, so that the second
// cluster can decide. It ends well only if it is refused.
func serveAstray(ctx context.Context, s settings, service string, record *recorder) error {
	profile := func(service string) string { return filepath.Join(secondCluster, "services", service+".toml") }
	for _, other := range s.services() {
		if other != service {
			empty, err := openPlain(secondCluster, other)
			must(err)
			go keelwright.Serve(ctx, profile(other), empty)
		}
	}
	st, err := stores[s.Stores[service]](record.node, service)
	if err != nil {
		return err
	}
	defer st.Close()
	err = keelwright.Serve(ctx, profile(service), strayStore{st, record})
	if !errors.Is(err, keelwright.ErrWrongStore) {
		return fmt.Errorf("it was not refused: %v", err)
	}
	record.add(event{Kind: reached, Text: straysRefused, Count: 1})
	return nil
}

// A strayStore records each part that it discards.
type strayStore struct {
	keelwright.Store
	record *recorder
}

func (s strayStore) Abort(ctx context.Context, part keelwright.Part) error {
	err := s.Store.Abort(ctx, part)
	if err == nil {
		s.record.add(event{Kind: meddled, Text: part.Tx.String(), Result: aborted})
	}
	return err
}
