package node

import (
	"fmt"
	"os"
	"reflect"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/keelwright/keelwright/internal/knob"
	"github.com/keelwright/keelwright/internal/protocol"
)

// This file is scaffolding. It logs collections and closings, for verify/lab/waits to compare with the slowest bookings.
var censusFile, _ = os.OpenFile(os.Getenv("KW_CENSUS"), os.O_WRONLY|os.O_APPEND, 0)

func logEvent(what string) {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t)
	who := os.Args[1]
	if who != "acceptor-0" {
		who = who[:1]
	}
	fmt.Fprintln(censusFile, t.Nano(), strings.Replace(who, "acceptor-0", "L", 1)+what)
}

func census(m protocol.Message, _ bool) {
	switch m.(type) {
	case protocol.Close1b, protocol.Close2a, protocol.Closed:
		if censusFile != nil {
			logEvent(reflect.TypeOf(m).Name())
		}
	}
}

func init() {
	if censusFile == nil || len(os.Args) < 2 || os.Args[1] == "run" {
		return
	}
	var again func(int)
	again = func(int) {
		logEvent("GC")
		runtime.AddCleanup(new([32]*int), again, 0)
	}
	runtime.AddCleanup(new([32]*int), again, 0)
	if os.Args[1][0] == 'a' {
		go func() {
			for all := runtime.GOMAXPROCS(0); ; time.Sleep(30 * time.Millisecond) {
				if want := knob.PROCS.Int(all); want != runtime.GOMAXPROCS(0) {
					runtime.GOMAXPROCS(want)
				}
			}
		}()
	}
}
