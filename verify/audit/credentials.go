//go:build linux

package main

import (
	"errors"
	"os"
	"path/filepath"
)

// withAuthority runs a command that needs the CA's key, for as long as it refuses. Those that shut
// out old keys do, until every process has picked up its new one.
func (r *rig) withAuthority(args ...string) {
	r.await("keelwright "+args[0]+" to succeed", func() bool {
		_, err := r.run(append(args, "--authority", "cluster/authority.toml")...)
		if err != nil {
			r.record.add(event{Kind: noted, Text: err.Error()})
		}
		return err == nil
	})
}

// rotate gives everybody a new key, calls shutOut, and expects an old key to be turned away.
func (r *rig) rotate(shutOut func()) {
	old, err := os.ReadFile(filepath.Join(r.dir, "cluster", "admin.toml"))
	must(err)
	must(os.WriteFile(filepath.Join(r.dir, "old-admin.toml"), old, 0o600))
	args := []string{"rotate", "--authority", "cluster/authority.toml", "cluster/admin.toml", "cluster/client.toml"}
	for _, service := range r.services() {
		args = append(args, serviceProfile(service))
	}
	for _, name := range r.acceptors {
		args = append(args, r.profiles[name])
	}
	if r.Interrupted {
		r.interrupt(0.1, args...)
	}
	r.mustRun(args...)
	shutOut()
	r.sleep(1, 2)
	r.mustRun("status", "--profile", "cluster/admin.toml")
	if _, err := r.run("status", "--profile", "old-admin.toml", "--timeout", "1s"); err == nil {
		panic(abandon{errors.New("a key that was shut out still works")})
	}
}

// rotation exchanges every key, and then the CA with an acceptor dead. The record does not show
// a rotation as a fault, so it excuses no refusal and no wait.
func rotation(r *rig) {
	r.sleep(3, 4)
	for range 2 {
		r.rotate(func() { r.withAuthority("revoke", "--replaced") })
	}
	r.withAuthority("rotate-ca")
	r.rotate(func() {
		dead := r.anyOf(r.acceptors)
		r.kill(dead)
		r.sleep(7, 8)
		r.start(dead)
		r.withAuthority("rotate-ca", "--finish")
	})
	r.kill(r.anyOf(r.acceptors))
	r.sleep(7, 8)
}
