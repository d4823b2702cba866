// Package sqltest holds the tests that the two SQL stores share, beyond the public suite: those
// that need a statement to be delayed or its answer lost.
package sqltest

import (
	"context"
	"database/sql"
	"encoding/binary"
	"errors"
	"fmt"
	"log"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/localdb"
	"github.com/keelwright/keelwright/internal/dev/notrun"
	"github.com/keelwright/keelwright/store/storetest"
)

// A Store is one of the SQL stores.
type Store interface {
	keelwright.Store
	keelwright.Evictor
	Close() error
}

// A Dialect is what differs between them.
type Dialect struct {
	Kind localdb.Kind
	// Open returns a store whose handler adds one to the row of counts that [Row] names, and then
	// returns [storetest.Verdict]. In between it runs any [Hang], heeding neither its context nor an error.
	Open            func(ctx context.Context, dsn string) (Store, error)
	Prepare, Commit string // how those statements begin
	// Stall is for a store that sends a part's fence row and its Prepare together, so that a proxy cannot come
	// between them. It stops the next part there by other means, and returns once that has stopped.
	Stall func(db *Database, prepare func()) (resume func())

	server    func() (*localdb.Server, error)
	asService bool
	pooled    func(at localdb.Address, database string) string // see [Dialect.ThroughPgBouncer]
}

// AsService returns a dialect whose stores connect as the guides' user, and not as the server's administrator.
// A test's own statements still run as the administrator.
func (d *Dialect) AsService() *Dialect {
	copied := *d
	copied.asService = true
	return &copied
}

// dsn is the connection string of a store.
func (d *Dialect) dsn(at localdb.Address, database string) string {
	if d.asService {
		at = at.AsService()
	}
	if d.pooled != nil {
		return d.pooled(at, database)
	}
	return at.DSN(database)
}

// databases numbers those of all tests, some of which are parallel.
var databases atomic.Int64

// Main runs a package's tests, which share one server and so must not be parallel.
func (d *Dialect) Main(m *testing.M) {
	var started *localdb.Server
	d.server = sync.OnceValues(func() (_ *localdb.Server, err error) {
		started, err = localdb.New(d.Kind)
		return started, err
	})
	code := m.Run()
	if started != nil {
		if err := started.CloseOrKeep(code != 0); err != nil {
			log.Fatal(err)
		}
	}
	os.Exit(code)
}

// Apart makes a test parallel, and gives it a dialect whose server no other test shares, and has any further settings.
func (d *Dialect) Apart(t *testing.T, settings ...string) *Dialect {
	return d.apart(t, "", settings...)
}

// OfVersion is Apart, with another version that scripts/test installs.
func (d *Dialect) OfVersion(t *testing.T, version string) *Dialect {
	variable := strings.ToUpper(fmt.Sprintf("KEELWRIGHT_TEST_%s_%s", d.Kind, version))
	programs := os.Getenv(variable)
	if _, err := os.Stat(programs); err != nil {
		notrun.SkipIf(t, fmt.Errorf("that version is not installed: run scripts/test, or set %s to a directory with the server's programs", variable))
	}
	return d.apart(t, programs)
}

func (d *Dialect) apart(t *testing.T, programs string, settings ...string) *Dialect {
	t.Parallel()
	return &Dialect{Kind: d.Kind, Open: d.Open, Prepare: d.Prepare, Commit: d.Commit, Stall: d.Stall,
		asService: d.asService,
		server: sync.OnceValues(func() (*localdb.Server, error) {
			server, err := localdb.NewFrom(programs, d.Kind, settings...)
			if err == nil {
				t.Cleanup(func() { Check(t, server.CloseOrKeep(t.Failed())) })
			}
			return server, err
		})}
}

type hangKey struct{}

// Hang returns a statement for the handler to hang in, if the test wants that.
func Hang(ctx context.Context) (statement string, ok bool) {
	statement, ok = ctx.Value(hangKey{}).(string)
	return statement, ok
}

// Row is the key of the row that a request counts in.
func Row(req keelwright.Request) string { return req.Service + "/" + string(req.Payload) }

// Request returns a request for a key, in epoch 5 of series 1.
func Request(n uint32, key string) keelwright.Request {
	id := keelwright.ID{7: 1, 11: 5}
	binary.BigEndian.PutUint32(id[24:], n)
	return keelwright.Request{Part: keelwright.Part{Tx: id, Service: "yard"}, Payload: []byte(key)}
}

// Above is the lowest floor that is above every [Request].
var Above = []keelwright.Epoch{{Series: 1, Number: 6}}

// A Database is one test's, with a pool for the test's own statements.
type Database struct {
	*sql.DB
	DSN string

	t       *testing.T
	dialect *Dialect
	server  *localdb.Server
	name    string

	readings int // see traffic
}

const countsTable = `CREATE TABLE counts (k VARCHAR(200) PRIMARY KEY, n BIGINT NOT NULL)`

// Database makes one with an empty table of counts.
func (d *Dialect) Database(t *testing.T) *Database {
	server, err := d.server()
	Check(t, err)
	return d.databaseOn(t, server)
}

func (d *Dialect) databaseOn(t *testing.T, server *localdb.Server) *Database {
	db := &Database{t: t, dialect: d, server: server, name: fmt.Sprint("test", databases.Add(1))}
	create := server.Create
	if d.asService {
		create = server.CreateForService
	}
	Check(t, create(db.name))
	db.DSN = d.dsn(server.Address, db.name)
	var err error
	db.DB, err = server.Open(db.name)
	Check(t, err)
	db.SetMaxIdleConns(0) // a crash would break them
	t.Cleanup(func() { Check(t, db.Close()) })
	db.Do(countsTable)
	if d.asService && d.Kind == localdb.Postgres { // the reservation store adds triggers to it
		db.Do(`ALTER TABLE counts OWNER TO ` + localdb.ServiceUser)
	}
	return db
}

// Do runs statements that must succeed.
func (db *Database) Do(statements ...string) {
	db.t.Helper()
	for _, statement := range statements {
		_, err := db.Exec(statement)
		Check(db.t, err)
	}
}

// Number returns the result of a query.
func (db *Database) Number(query string) (n int64) {
	db.t.Helper()
	Check(db.t, db.QueryRow(query).Scan(&n))
	return n
}

// WantTotal checks the sum of the committed counts.
func (db *Database) WantTotal(want int64) {
	db.t.Helper()
	if got := db.Number(`SELECT COALESCE(SUM(n), 0) FROM counts`); got != want {
		db.t.Fatalf("%d changes were applied, want %d", got, want)
	}
}

// Store opens a replica, until the test ends.
func (db *Database) Store() storetest.Shared {
	db.awaitPooler()
	return db.open(db.DSN)
}

// Proxied opens a replica whose statements the test can catch.
func (db *Database) Proxied() (storetest.Shared, *localdb.Proxy) {
	proxy, dsn := db.Proxy()
	return db.open(dsn), proxy
}

// Proxy starts one, and returns the connection string that leads through it to the database.
func (db *Database) Proxy() (_ *localdb.Proxy, dsn string) {
	proxy, err := localdb.NewProxy(db.server.Address)
	Check(db.t, err)
	db.t.Cleanup(func() { Check(db.t, proxy.Close()) })
	return proxy, db.dialect.dsn(proxy.Address, db.name)
}

func (db *Database) open(dsn string) storetest.Shared {
	store, err := db.dialect.Open(db.t.Context(), dsn)
	Check(db.t, err)
	db.t.Cleanup(func() { Check(db.t, store.Close()) })
	if works, ok := store.(workMethods); ok {
		if async, ok := store.(asyncMethods); ok {
			return asyncSubject{workSubject{subject{store, db}, works}, async}
		}
		return workSubject{subject{store, db}, works}
	}
	return subject{store, db}
}

// A workSubject lets the suite see that its store is a [keelwright.WorkStore].
type workSubject struct {
	subject
	workMethods
}

type workMethods interface {
	Begin(context.Context, string, keelwright.WorkInfo) (keelwright.Work, error)
	ExpireClaims(context.Context, time.Duration) error
}

// An asyncSubject is a [keelwright.AsyncStore] too.
type asyncSubject struct {
	workSubject
	asyncMethods
}

type asyncMethods interface {
	StartPrepare(context.Context, keelwright.Request, func(error))
	StartCommit(context.Context, keelwright.Part, func(error))
	StartAbort(context.Context, keelwright.Part, func(error))
}

type subject struct {
	Store
	db *Database
}

func (s subject) Count(service, key string) (n int64, err error) {
	err = s.db.QueryRow(fmt.Sprintf(`SELECT COALESCE(SUM(n), 0) FROM counts WHERE k = '%s/%s'`, service, key)).Scan(&n)
	return n, err
}

func (s subject) Crash() (storetest.Subject, error) {
	s.db.server.Kill()
	if err := errors.Join(s.Close(), s.db.server.Start()); err != nil {
		return nil, err
	}
	return s.db.Store(), nil
}

func (s subject) Replica() (storetest.Shared, error) { return s.db.Store(), nil }

// Check fails the test on an error.
func Check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Eventually fails the test if the condition does not come to hold.
func Eventually(t *testing.T, what string, ok func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(30 * time.Second); !ok(); time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}

// Holds reports whether the store lists the part.
func Holds(t *testing.T, store keelwright.Store, part keelwright.Part) bool {
	t.Helper()
	held, err := store.Held(t.Context())
	Check(t, err)
	return slices.Contains(held, part)
}

// WantRecoveryBeside checks that the store can report a held part, and veto a new one.
func WantRecoveryBeside(t *testing.T, store Store, held keelwright.Part) {
	t.Helper()
	for part, want := range map[keelwright.Part]keelwright.PartState{held: keelwright.PartHeld, Request(99, "").Part: keelwright.PartVetoed} {
		if got, err := store.Recover(t.Context(), part, ballot); err != nil || got.State != want {
			t.Fatalf("Recover = %+v, %v, want the state %d", got, err, want)
		}
	}
}

// Go runs f in the background.
func Go(f func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- f() }()
	return result
}

// Took returns how long the condition took to hold, or about the limit. It asks as often as a participant would.
func Took(limit time.Duration, ok func() bool) time.Duration {
	began := time.Now()
	for !ok() && time.Since(began) < limit {
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(began).Round(100 * time.Millisecond)
}

// Name is that of the database, or in PostgreSQL of the schema.
func (db *Database) Name() string { return db.name }

// Restart crashes the database's server, and starts it with some further settings.
func (db *Database) Restart(settings ...string) {
	db.server.Kill()
	Check(db.t, db.server.Start(settings...))
}

// RestartAfter crashes the server, and calls a function before it starts that again.
func (db *Database) RestartAfter(outage func()) {
	db.server.Kill()
	outage()
	Check(db.t, db.server.Start())
}

// Address is the server's own.
func (db *Database) Address() localdb.Address { return db.server.Address }

// Private is like [Dialect.Database], on a server that the test has to itself.
func (d *Dialect) Private(t *testing.T) *Database {
	server, err := localdb.New(d.Kind)
	Check(t, err)
	t.Cleanup(func() { Check(t, server.CloseOrKeep(t.Failed())) })
	return d.databaseOn(t, server)
}

// Either chooses by the kind of server.
func (d *Dialect) Either(postgres, mariaDB string) string {
	if d.Kind == localdb.Postgres {
		return postgres
	}
	return mariaDB
}

// Among is Either, for what differs between MariaDB and MySQL too.
func (d *Dialect) Among(postgres, mariaDB, mySQL string) string {
	if d.Kind == localdb.MySQL {
		return mySQL
	}
	return d.Either(postgres, mariaDB)
}

// Status returns one of the counters of a MariaDB or MySQL server.
func (db *Database) Status(name string) (n int64) {
	Check(db.t, db.QueryRow(`SHOW GLOBAL STATUS LIKE '`+name+`'`).Scan(new(string), &n))
	return n
}

// Maintainer is a query for the id of a MariaDB or MySQL session that is waiting to optimize a table, or 0.
func (d *Dialect) Maintainer(table string) string {
	return `SELECT COALESCE(MAX(id), 0) FROM information_schema.processlist WHERE db = DATABASE() AND info = 'OPTIMIZE TABLE ` + table + `' AND ` +
		d.Among("", `time_ms > 300`, `state LIKE '%metadata lock'`)
}
