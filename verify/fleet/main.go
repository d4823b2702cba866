//go:build linux

// Fleet runs the real acceptors, participants, clients, encoding, link and log in virtual time, with thousands of
// endpoints, 5% loss and Harborline's bookings. It shows what grows with the number of processes. The simulator checks
// answers far more closely, but has room for only a few.
//
//	go run ./verify/fleet -services 400 -replicas 30 -clients 4000 -phases start,idle,load,restart,blackout
//
// Packets and handshakes cost an acceptor fixed times; see cpu.go. With -timed, its state machine also stands still for
// the CPU time that each round really took. Without it, a run does not depend on the machine.
package main

import (
	"flag"
	"fmt"
	"log"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"time"
)

func main() {
	var s shape
	flag.IntVar(&s.acceptors, "acceptors", 3, "members of the one group")
	flag.IntVar(&s.groups, "of-groups", 1, "pace the marks and floors as if the group were one of so many")
	flag.IntVar(&s.scale, "scale", 1, "have each process stand for so many, in what its packets cost")
	flag.IntVar(&s.cores, "cores", 8, "of each acceptor")
	flag.IntVar(&s.services, "services", 400, "names")
	flag.IntVar(&s.replicas, "replicas", 1, "processes of each service")
	flag.IntVar(&s.clients, "clients", 8, "processes, which share one credential")
	flag.Float64Var(&s.rate, "rate", 30000, "bookings a second, in every phase but idle")
	flag.BoolVar(&s.uniform, "uniform", false, "give every service the same share of the bookings, as sharding does")
	flag.BoolVar(&s.sole, "sole", false, "send every booking to the first acceptor that serves, as clients do on crowded machines")
	flag.BoolVar(&s.timed, "timed", true, "measure the state machines' rounds, and charge for them")
	flag.DurationVar(&s.phase, "for", 6*time.Second, "the length of the phases idle and load, and of an absence")
	flag.DurationVar(&s.handshake, "handshake", 700*us, "the CPU time that one takes an acceptor")
	phases := flag.String("phases", "start,idle,load", "start, and then any of idle, load, restart, absence, blackout and release, in order; load@RATE also sets the rate")
	profile := flag.String("profile", "", "a file for a CPU profile of the last phase")
	flag.Parse()

	runtime.LockOSThread()
	debug.SetGCPercent(-1) // it collects between events instead, so that no round is charged for the whole fleet's garbage
	s.collects = true
	w := newWorld(s)
	names := strings.Split(*phases, ",")
	for i, name := range names {
		if *profile != "" && i == len(names)-1 {
			f, err := os.Create(*profile)
			must(err)
			must(pprof.StartCPUProfile(f))
			defer pprof.StopCPUProfile()
		}
		kind, rate, given := strings.Cut(name, "@")
		if given {
			_, err := fmt.Sscan(rate, &w.rate)
			must(err)
		}
		phase := map[string]func(){"start": w.start, "idle": w.idle, "load": w.steady, "restart": w.restart, "absence": w.absence, "blackout": w.blackout, "release": w.release}[kind]
		if phase == nil {
			log.Fatalf("there is no phase %q", name)
		}
		fmt.Print(name, ": ", w.measure(phase))
	}
}

func must(err error) {
	if err != nil {
		log.Panic(err)
	}
}
