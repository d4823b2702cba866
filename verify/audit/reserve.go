//go:build linux

package main

import (
	"context"
	"database/sql"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/store/postgres/reserve"
)

// A service on the reservation store, or with Replicas on any database, runs as two replicas, whose names have these suffixes.
var replicaSuffixes = []string{"-a", "-b"}

func (s settings) replicated(service string) bool {
	_, onDatabase := databases[s.Stores[service]]
	return s.Stores[service] == "reserve" || s.Replicas && onDatabase
}

func (s settings) processesOf(service string) []string {
	if s.replicated(service) {
		return []string{service + replicaSuffixes[0], service + replicaSuffixes[1]}
	}
	return []string{service}
}

// participants returns the service of each process that serves one.
func (s settings) participants() map[string]string {
	services := map[string]string{}
	for service := range s.Stores {
		if s.replicated(service) {
			services[service+replicaSuffixes[0]], services[service+replicaSuffixes[1]] = service, service
		} else if s.Stores[service] == library {
			services[service+appSuffix] = service
		} else {
			services[service] = service
		}
	}
	return services
}

// A new sailing goes on sale each second, with fewer slots than are wanted.
const (
	sailings  = 600
	slotsEach = 10
)

var (
	slots    = &reserve.Counter{Table: "slots", Column: "free", Key: []string{"sailing"}}
	ledger   = &reserve.Rows{Table: "ledger", Columns: []string{"tx", "payload"}}
	sales    = &reserve.Rows{Table: "sales", Columns: []string{"sailing"}}
	forSales = []string{ // with no constraint, so that only the store keeps a count from going below zero
		"CREATE TABLE slots (sailing int PRIMARY KEY, free int)",
		fmt.Sprintf("INSERT INTO slots SELECT generate_series(0, %d), %d", sailings-1, slotsEach),
		"CREATE TABLE sales (sailing int)",
	}
)

type reserveStore struct {
	*reserve.Store
	source string
}

func openReserve(dir, service string) (store, error) {
	source := databases["reserve"].source(home(dir, service))
	run, _ := readSettings(dir) // a linked replica's folder has none
	changes, own := []reserve.Option{slots, ledger, sales}, (*sql.DB)(nil)
	if run.Habits.Claims {
		changes, own = append(changes, berths, cabins, sale), postgreSQL.connect(home(dir, service))
	}
	s, err := reserve.Open(context.Background(), source, func(ctx context.Context, hold *reserve.Hold, req keelwright.Request) error {
		o := parseOrder(string(req.Payload))
		if o.then != book { // two steps may name one key
			hold.Lock(o.key)
		}
		if o.then == take {
			sellSlot(hold, time.Now().Unix()%sailings, run.Habits.Claims)
		} else if o.then == agree && run.Habits.Claims && rand.N(10) == 0 {
			if err := contend(ctx, hold, own); err != nil {
				return err
			}
		}
		hold.Insert(ledger, req.Tx.String(), entry(req))
		return obey(ctx, o, time.Sleep)
	}, changes...)
	return reserveStore{s, source}, err
}

// reserve is a joined handler's work. It makes the run's entry, and sometimes takes a slot too, or fails after that.
func (a application) reserve(ctx context.Context, run string) error {
	err := reserve.Add(ctx, a.reserves, func(hold *reserve.Hold) { hold.Insert(ledger, keelwright.ID{}.String(), run) })
	if err == nil && rand.N(4) == 0 {
		err = reserve.Add(ctx, a.reserves, func(hold *reserve.Hold) { sellSlot(hold, time.Now().Unix()%sailings, false) })
	}
	if err == nil && a.Halfway && rand.N(10) == 0 {
		a.record.add(event{Kind: halted, Booking: parseRun(run).work, Text: run, Cause: handlerFailed})
		return errors.New("failed on purpose")
	}
	return err
}

func (s reserveStore) entries(each func(keelwright.ID, string)) error {
	return sqlStore{driver: "pgx", from: s.source}.entries(each)
}

// takeStock records how many slots of each sailing were sold, and how many are left.
func (r *rig) takeStock(service, source string) error {
	db, err := sql.Open("pgx", source)
	if err != nil {
		return err
	}
	defer db.Close()
	left := "free"
	if r.Habits.Claims {
		if err := r.countCabins(db); err != nil {
			return err
		}
		left = "free - (SELECT count(*) FROM berths WHERE berths.sailing = slots.sailing)"
	}
	rows, err := db.Query("SELECT sailing, " + left + ", count(sales.*) FROM slots LEFT JOIN sales USING (sailing) GROUP BY slots.sailing")
	if err != nil {
		return err
	}
	defer rows.Close()
	for rows.Next() {
		e := event{Kind: counted, Node: service}
		if err := rows.Scan(&e.Text, &e.Left, &e.Count); err != nil {
			return err
		}
		r.record.add(e)
	}
	return rows.Err()
}

func (r *rig) endServer(service string, d database) {
	if d.driver == "mysql" { // which would take SIGQUIT for a polite request
		r.kill(service + "-server")
	} else {
		r.crash(service + "-server")
	}
}

// crashServer ends a service's database without a checkpoint, and starts it again after meanwhile.
func (r *rig) crashServer(service string, meanwhile func()) {
	since := now()
	r.endServer(service, databases[r.Stores[service]])
	r.record.add(event{Kind: down, Node: service, Since: since})
	meanwhile()
	since = now()
	r.startServer(service, databases[r.Stores[service]])
	r.record.add(event{Kind: up, Node: service, Since: since})
}

// replicasAndServers takes replicas away in each way for longer than P4 allows, also with an acceptor,
// and crashes the database under them.
func replicasAndServers(r *rig) {
	for _, hurt := range []func(...string){r.kill, r.pause, r.isolate, r.kill} {
		victims := []string{r.anyOf(r.acceptors)}[:r.random.IntN(2)]
		for _, service := range r.services() {
			if r.replicated(service) {
				victims = append(victims, service+r.anyOf(replicaSuffixes))
			}
		}
		hurt(victims...)
		r.sleep(6, 7)
		r.crashServer("vessel", func() { r.sleep(0, 2) })
		r.mend()
		r.start(victims...)
		r.resume(victims...)
		r.sleep(2, 3)
	}
	r.crashServer("billing", func() { r.kill(r.everybody()...) })
	r.start(r.everybody()...)
	r.sleep(6, 7)
}
