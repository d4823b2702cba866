// Command versus gives each of Keelwright's SQL interfaces, and a bare driver, the same bookings on the same
// databases. It prints a line for each rate, and ends with a table. README.md says how to run it and read that.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A system is one way to make a booking. Each file named side_*.go adds some to [systems].
type system struct {
	engine  *engine
	floor   string             // the system beside which the table shows it, if any
	setUp   func(*trial) error // starts its acceptors, and any services that are not written in Go
	serve   func(order) error  // is the process of a service in Go
	listens bool               // each service has a port
	dial    func(order) (booker, error)
}

var systems = map[string]system{}

// settings are those of one trial. The flags give the defaults, and a trial's name may change them.
type settings struct {
	Rates                                                string
	Warmup, Duration, Settle                             time.Duration
	Delay, LockTimeout                                   time.Duration
	Skew                                                 float64
	Items, Servers, Handlers, MaxActive, Tables, Clients int
	LogSize                                              int
	Seed                                                 uint64
	Census, Sample                                       bool
}

var defaults = settings{Rates: "x16/up", Warmup: 500 * time.Millisecond, Duration: 2 * time.Second, Settle: 30 * time.Second,
	Items: 100_000, Servers: 1, MaxActive: 1000, LogSize: 768, Seed: 1}

func (s *settings) define(f *flag.FlagSet) {
	f.StringVar(&s.Rates, "rate", s.Rates, "bookings a second, separated by /; xN is N callers that never pause; a last item of 'up' seeks the highest rate that is held")
	f.DurationVar(&s.Warmup, "warmup", s.Warmup, "load at each rate that is not measured")
	f.DurationVar(&s.Duration, "duration", s.Duration, "load at each rate that is measured")
	f.DurationVar(&s.Settle, "settle", s.Settle, "longest wait for the books to balance after the last answer")
	f.DurationVar(&s.Delay, "delay", s.Delay, "time added to each round trip to a database")
	f.DurationVar(&s.LockTimeout, "lock-timeout", s.LockTimeout, "longest wait for a row (default: the interface's own)")
	f.Float64Var(&s.Skew, "skew", s.Skew, "Zipf exponent of the rows; 0 is uniform")
	f.IntVar(&s.Clients, "clients", s.Clients, "Keelwright clients over which the bookings are spread (default 1)")
	f.IntVar(&s.Items, "items", s.Items, "rows of stock at each service")
	f.IntVar(&s.Servers, "servers", s.Servers, "servers over which the services' databases are spread")
	f.IntVar(&s.Handlers, "handlers", s.Handlers, "a service's connections for new work (default: the interface's own)")
	f.IntVar(&s.MaxActive, "max-active", s.MaxActive, "bookings that the client has under way at once")
	f.IntVar(&s.Tables, "tables", s.Tables, "unrelated tables in each database, each with defaults, a check and a foreign key")
	f.IntVar(&s.LogSize, "log-size", s.LogSize, "megabytes of log files that the PostgreSQL servers make beforehand, in all")
	f.Uint64Var(&s.Seed, "seed", s.Seed, "fixes the bookings and their times")
	f.BoolVar(&s.Census, "census", s.Census, "count statements, round trips and flushes for each part, which spoils the timings")
	f.BoolVar(&s.Sample, "sample", s.Sample, "show what PostgreSQL's sessions were waiting for")
}

func main() {
	log.SetFlags(0)
	if len(os.Args) == 2 && os.Args[1] == childArgument {
		log.Fatal(child())
	}
	signal.Ignore(syscall.SIGPIPE) // or a reader that went away would leave the servers' files behind
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := compare(ctx, os.Args[1:], os.Stdout)
	if stop(); err != nil && !errors.Is(err, flag.ErrHelp) {
		log.Fatal("versus: ", err)
	}
}

// compare runs the trials that the arguments name. One that fails does not stop the others.
func compare(ctx context.Context, args []string, out io.Writer) (err error) {
	s, w, flags := defaults, &world{ctx: ctx, out: out}, flag.NewFlagSet("versus", flag.ContinueOnError)
	flags.StringVar(&w.keep, "keep", "", "a folder in which to keep every process's log")
	flags.BoolVar(&w.profiles, "profile", false, "also keep a CPU profile of the client, and of each service in Go")
	s.define(flags)
	flags.Usage = func() {
		log.Printf("usage: versus [flags] SYSTEM[+flag=value][+VARIABLE=value]...\nsystems: %s", strings.Join(slices.Sorted(maps.Keys(systems)), " "))
		flags.PrintDefaults()
	}
	if err := flags.Parse(args); err != nil {
		return err
	} else if flags.NArg() == 0 {
		return errors.New("name the systems to compare: -help lists them")
	} else if w.profiles && w.keep == "" {
		return errors.New("-profile needs -keep, which says where the profiles go")
	}
	var trials []*trial
	for _, label := range flags.Args() {
		t, err := w.newTrial(label, s)
		if err != nil {
			return fmt.Errorf("%s: %w", label, err)
		}
		trials = append(trials, t)
	}
	defer func() { err = errors.Join(err, w.close()) }()
	if err := w.open(); err != nil {
		return err
	}
	fmt.Fprintln(out, header)
	var sound []*trial
	for _, t := range trials {
		if failure := errors.Join(t.run(), t.close()); failure != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", t.label, failure))
		} else {
			sound = append(sound, t)
		}
		if ctx.Err() != nil {
			err = errors.Join(err, context.Cause(ctx))
			break
		}
	}
	printTable(out, sound)
	return err
}
