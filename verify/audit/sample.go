//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
)

// The sample is what scripts/test runs. Its seed is fixed, so that every run has the same faults.
// Each scenario has a third of its load, so that it takes about one core.
const sampleSeed, sampleShare = 1, 3

// sample has each kind of fault and each kind of store, with the longest scenarios first.
var sample = []string{
	"resumed",                     // an acceptor's memory goes back
	"restored-store",              // a store goes back
	"reserve-unplugged",           // replicas lose their database, with reservations
	"flipped-bit",                 // a disk is damaged unseen
	"vandal",                      // a credential is in hostile hands
	"steps-clocks",                // clocks jump
	"mysql-replicas",              // replicas and database servers crash
	"sql-failover",                // a database fails over
	"sql-hung",                    // handlers hang, in PostgreSQL and MariaDB
	"doubled-store",               // two stores have one name
	"shards-kills",                // processes die while slots move
	"majority",                    // nobody can decide, and then everybody dies
	"full-disks",                  // acceptors cannot write
	"agent-bad-disk-and-blackout", // empty, damaged and old disks, through the agent
	"chaos-and-bad-disks-6",       // the same amid other faults, in an even group
	"queued-restarts",             // everybody restarts again and again, with queued statements
	"joined-clients",              // clients die amid joined calls
	"tcp-connections",             // connections are cut, and stall
	"forged-packets",              // those, amid kills, pauses and cuts
	"replaced",                    // a replaced machine returns
	"steps-groups",                // groups come and go
	"stuck",                       // a store hangs, and the cluster is flooded
	"every-disk-old",              // all disks lose their last writes
}

func scenarioNamed(name string) scenario {
	return scenarios[slices.IndexFunc(scenarios, func(sc scenario) bool { return sc.name == name })]
}

// lack says what a scenario needs that this machine does not have.
func (s settings) lack() error {
	if _, err := os.Stat(filepath.Join(os.Getenv(mysqlPrograms), "mysqld")); s.MySQL && err != nil {
		return fmt.Errorf("it needs MySQL: set %s to what scripts/install-mysql prints", mysqlPrograms)
	}
	if s.Resumable && !mayTrace() {
		return errors.New("it needs amd64, and leave to trace other processes")
	}
	return nil
}

func mayTrace() bool {
	scope, err := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
	if runtime.GOARCH != "amd64" || err == nil && scope[0] != '0' && os.Geteuid() != 0 {
		return false
	}
	probe := exec.Command("true")
	probe.SysProcAttr = &syscall.SysProcAttr{Ptrace: true}
	if probe.Start() != nil {
		return false
	}
	probe.Process.Kill()
	probe.Wait()
	return true
}
