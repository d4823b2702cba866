package booking_test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// The points that a card payment passes. At the last two a service's statement is on its way to the database.
var cardPoints = []string{
	"before /authorize", "after /authorize", "before /capture", "after /capture", "before /void", "after /void",
	"before /slots", "after /slots", "at vessel's PREPARE TRANSACTION", "at checkout's COMMIT PREPARED",
}

// In each round one order waits at every point, and then a process is killed. The customers either repeat their
// orders until they are answered, or leave, and then a second checkout abandons every open payment at once.
func TestACardIsChargedOnceForEachBookingWhoeverIsKilledWherever(t *testing.T) {
	t.Parallel()
	s := startShop(t)
	acceptors := s.victims()[:len(s.cluster.Acceptors)]
	victims := append(s.victims()[len(acceptors):],
		victim{"PostgreSQL", s.servers[0].Kill, func() { do(s.servers[0].Start()) }},
		victim{"the processor", func() {}, func() {}}, // see round
		together("the acceptors", acceptors))
	for _, v := range victims {
		s.round(v, false)
		s.round(v, true)
	}
	for _, query := range []string{"card=expired&limit=999&sailing=1", "card=good&limit=1&sailing=1"} {
		o := &cardOrder{ref: query, query: query}
		s.place(t.Context(), o)
		s.check(o, "with no fault", false)
	}

	// Captures that the processor will never accept must not keep later cards from being charged.
	s.count("checkout", `INSERT INTO payments (ref, request, outcome) SELECT 'lapsed-' || n, '', 'capture' FROM generate_series(1, 150) AS n RETURNING 1`)
	s.place(t.Context(), &cardOrder{ref: "last", query: "card=good&limit=999&sailing=1"})
	s.eventually("the last card is charged", func() bool { return s.processor.payment("last").captured > 0 })
}

// A shop is the checkout, the vessel service and a card processor.
type shop struct {
	*harbor
	processor processor
	stops     stops
	impatient *replica // a checkout that is started when the customers have left
	orders    int
}

type cardOrder struct {
	ref, query string
	possible   bool
	answer     int // a status, or 0 if the customer left without one
}

func startShop(t *testing.T) *shop {
	dir := t.TempDir()
	build(t, ".", dir, "./checkout")
	build(t, ".", dir, "./after/vessel")
	s := &shop{harbor: newHarbor(t), processor: processor{payments: map[string]cardPayment{}}}
	server := get(localdb.New(localdb.Postgres))
	t.Cleanup(func() { do(server.Close()) })
	s.servers = []*localdb.Server{server}
	dsn := map[string]string{"checkout": s.createDatabase(server, "checkout", "checkout"), "vessel": s.createDatabase(server, "vessel", "after/vessel")}
	get(s.dbs["vessel"].Exec(`INSERT INTO sailings SELECT n::text, 1000 FROM generate_series(0, 20) AS n UNION ALL VALUES ('full', 0)`))
	for service := range dsn {
		dsn[service] = strings.Replace(dsn[service], server.Dir, s.tapDatabase(service), 1)
	}
	s.startCluster(dir, "checkout", "vessel")

	addresses := get(localcluster.FreeAddresses(3))
	serve := func(h http.Handler) string {
		server := httptest.NewServer(s.stops.around(h))
		t.Cleanup(server.Close)
		return server.Listener.Addr().String()
	}
	others := []string{"PROCESSOR=" + serve(&s.processor), "VESSEL=" + serve(httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: addresses[1]}))}
	for i, service := range []string{"checkout", "vessel"} {
		r := s.newReplica(dir, service, addresses[i], dsn[service], others...)
		s.start(r)
		s.replicas = append(s.replicas, r)
	}
	s.impatient = s.newReplica(dir, "checkout", addresses[2], dsn["checkout"], append(others, "ABANDON_AFTER=0s")...)
	return s
}

// tapDatabase returns the folder of a socket that leads to PostgreSQL by way of a service's stops.
func (s *shop) tapDatabase(service string) (dir string) {
	const socket = "/.s.PGSQL.5432"
	dir = get(os.MkdirTemp(s.servers[0].Dir, ""))
	dial := func() (net.Conn, error) { return net.Dial("unix", s.servers[0].Dir+socket) }
	relay(s.t, get(net.Listen("unix", dir+socket)), dial, statementStops{&s.stops, service})
	return dir
}

type statementStops struct {
	*stops
	service string
}

func (s statementStops) Write(sent []byte) (int, error) {
	for _, statement := range []string{"PREPARE TRANSACTION", "COMMIT PREPARED"} {
		if strings.Contains(string(sent), statement) {
			s.pass("at " + s.service + "'s " + statement)
		}
	}
	return len(sent), nil
}

func (s *shop) round(v victim, customersLeave bool) {
	do(s.cluster.Await(s.t.Context(), "checkout", "vessel"))
	var customers sync.WaitGroup
	defer customers.Wait()
	ctx, leave := context.WithTimeout(s.t.Context(), 2*waitLimit)
	defer leave()

	orders, stopped := map[string]*cardOrder{}, []stop{}
	for i, point := range cardPoints {
		s.orders++
		o := &cardOrder{ref: fmt.Sprint("order-", s.orders), query: fmt.Sprint("card=good&limit=999&sailing=", i), possible: true}
		if orders[point] = o; strings.HasSuffix(point, "/void") {
			o.query, o.possible = "card=good&limit=999&sailing=full", false
		}
		name := point
		if strings.Contains(point, "/") {
			name = o.ref + point
		}
		at := s.stops.add(name)
		defer close(at.resume)
		stopped = append(stopped, at)
		customers.Go(func() { s.place(ctx, o) })
		s.eventually("an order is "+point, at.reached.Load)
	}

	v.kill()
	if customersLeave {
		leave()
	}
	v.start()
	if customersLeave {
		s.start(s.impatient)
		defer s.impatient.process.Kill()
		s.eventually("a void overtakes its authorization", func() bool { return s.processor.payment(orders["before /authorize"].ref).voided })
	}
	for _, at := range stopped {
		at.resume <- v.name != "the processor"
	}
	customers.Wait()
	for _, point := range cardPoints {
		s.check(orders[point], fmt.Sprintf("with %s killed %s", v.name, point), customersLeave)
	}
}

// place repeats an order until it is answered, or its customer leaves. The checkout goes on with a request that it has.
func (s *shop) place(ctx context.Context, o *cardOrder) {
	for ; o.answer == 0 && ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		request := get(http.NewRequestWithContext(s.t.Context(), "PUT", "http://"+s.replicas[0].address+"/bookings/"+o.ref+"?"+o.query, nil))
		if response, err := http.DefaultClient.Do(request); err == nil {
			if response.Body.Close(); response.StatusCode != http.StatusBadGateway {
				o.answer = response.StatusCode
			}
		}
	}
}

// count tries again after an error, since a crash of the database leaves broken connections in the pool.
func (s *shop) count(service, query string, args ...any) (n int) {
	s.eventually("the database answers", func() bool { return s.dbs[service].QueryRow(query, args...).Scan(&n) == nil })
	return n
}

func (s *shop) check(o *cardOrder, when string, customerLeft bool) {
	s.eventually("every payment is settled "+when, func() bool {
		return s.count("checkout", `SELECT (SELECT count(*) FROM payments WHERE NOT settled) + (SELECT count(*) FROM pg_prepared_xacts)`) == 0
	})
	card := s.processor.payment(o.ref)
	slots := s.count("vessel", `SELECT count(*) FROM slots WHERE booking = $1`, o.ref)
	price := s.count("vessel", `SELECT coalesce(sum(price), 0) FROM slots WHERE booking = $1`, o.ref)
	paid := slots == 1 && card.captured == int64(price) && !card.voided && o.possible
	unpaid := slots == 0 && card.captured == 0 && card.voided && (customerLeft || !o.possible)
	right := map[int]bool{http.StatusOK: paid, http.StatusUnprocessableEntity: unpaid, 0: customerLeft && (paid || unpaid)}
	report := s.t.Logf
	if card.misused || !right[o.answer] {
		report = s.t.Errorf
	}
	report("%s, %s was answered %d, and has %d slots for %d; its card: %+v", when, o.ref, o.answer, slots, price, card)
}
