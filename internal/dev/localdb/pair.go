package localdb

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"time"
)

// A Pair is a primary and a synchronous standby, which in MariaDB and MySQL is called semi-synchronous. They
// have the settings that docs/guides/postgresql.md and docs/guides/mariadb.md ask for.
type Pair struct{ Primary, Standby *Server }

// NewPair starts both. The primary waits for the standby from its first commit.
func NewPair(kind Kind) (*Pair, error) {
	p := &Pair{}
	if err := pick(Address{Kind: kind}, p.startPostgres, func() error { return p.startSemiSynchronous(kind) })(); err != nil {
		return nil, errors.Join(err, p.Close())
	}
	return p, nil
}

func (p *Pair) startPostgres() (err error) {
	if p.Primary, err = New(Postgres); err != nil {
		return err
	}
	p.Standby, err = create(Postgres, func(a Address) []string {
		return []string{"pg_basebackup", "-h", p.Primary.Dir, "-U", "postgres", "-D", a.data(), "--write-recovery-conf", "--checkpoint=fast", "--no-sync"}
	}, nil)
	if err != nil {
		return err
	}
	p.Primary.standby = p.Standby.Dir + ":5432"
	if err := p.Primary.listStandby("public"); err != nil {
		return err
	}
	// The standby has not inherited this, and so can commit by itself once it is promoted.
	if err := p.Primary.do(`ALTER SYSTEM SET synchronous_standby_names = '*'`, `SELECT pg_reload_conf()`); err != nil {
		return err
	}
	for giveUp := time.Now().Add(startLimit); ; time.Sleep(10 * time.Millisecond) {
		if _, err := p.Primary.row(`SELECT pid FROM pg_stat_replication WHERE sync_state = 'sync'`); err == nil || time.Now().After(giveUp) {
			return err
		}
	}
}

func (p *Pair) startSemiSynchronous(kind Kind) error {
	// These servers replicate only over TCP.
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	port := listener.Addr().(*net.TCPAddr).Port
	if err := listener.Close(); err != nil {
		return err
	}
	start := func(settings ...string) (*Server, error) {
		for i := range settings {
			settings[i] = kind.Say(settings[i])
		}
		if kind == MySQL { // with workers, STOP REPLICA waits a minute for the rest of a transaction that was cut short
			settings = append(settings, "replica_parallel_workers=0", "gtid_mode=ON", "enforce_gtid_consistency=ON")
		}
		return New(kind, append(settings, "log_bin=binlog", "sync_binlog=1")...)
	}
	p.Primary, err = start("server_id=1", "skip_networking=0", "bind_address=127.0.0.1", fmt.Sprint("port=", port),
		"rpl_semi_sync_master_enabled=ON", "rpl_semi_sync_master_timeout=4294967295",
		"thread_cache_size=0") // or a test's own query can inherit a closed session's wait for the standby
	if err != nil {
		return err
	}
	p.Standby, err = start("server_id=2", "relay_log=relay", "sync_relay_log=1", "read_only=ON", "rpl_semi_sync_slave_enabled=ON")
	if err != nil {
		return err
	}
	p.Primary.standby = p.Standby.socket()
	change := `CHANGE MASTER TO MASTER_USE_GTID = no`
	if kind == MySQL {
		change = `CHANGE REPLICATION SOURCE TO SOURCE_AUTO_POSITION = 1, SOURCE_SSL = 0`
	}
	return p.Standby.do(fmt.Sprintf(`%s, MASTER_HOST = '127.0.0.1', MASTER_PORT = %d, MASTER_USER = 'root', MASTER_CONNECT_RETRY = 1`, change, port), `START SLAVE`)
}

var mysqlWords = strings.NewReplacer("MASTER", "SOURCE", "Master", "Source", "master", "source", "SLAVE", "REPLICA", "Slave", "Replica", "slave", "replica")

// Say puts a statement or a name that has MariaDB's words for replication into the kind's own.
func (k Kind) Say(text string) string {
	if k == MySQL {
		return mysqlWords.Replace(text)
	}
	return text
}

// Cut keeps the standby from receiving anything more, so that the primary's commits wait.
func (p *Pair) Cut() error {
	if p.Standby.Kind == Postgres {
		p.Standby.Kill()
		return nil
	}
	return p.Standby.do(`STOP SLAVE IO_THREAD`)
}

// Heal ends a cut.
func (p *Pair) Heal() error {
	if p.Standby.Kind == Postgres {
		if p.Standby.process != nil {
			return nil
		}
		return p.Standby.Start()
	}
	return p.Standby.do(`START SLAVE IO_THREAD`)
}

// FailOver crashes the primary, and promotes the standby once it has applied all that it received.
func (p *Pair) FailOver() error {
	p.Primary.Kill()
	return p.Promote()
}

// Promote leaves the old primary as it is.
func (p *Pair) Promote() error {
	if p.Standby.Kind == Postgres {
		if err := p.Heal(); err != nil {
			return err
		}
		return p.promotePostgres()
	}
	if err := p.Cut(); err != nil {
		return err
	}
	// The relay log may end with part of a transaction, which is never applied. Then all that shows is an idle applier.
	lastBusy := time.Now()
	for giveUp := time.Now().Add(startLimit); ; time.Sleep(10 * time.Millisecond) {
		row, err := p.Standby.row(p.Standby.Kind.Say(`SHOW SLAVE STATUS`))
		status := func(name string) string { return row[p.Standby.Kind.Say(name)] }
		if !strings.HasPrefix(status("Slave_SQL_Running_State"), p.Standby.Kind.Say("Slave has read all relay log")) {
			lastBusy = time.Now()
		}
		switch {
		case err != nil:
			return err
		case status("Relay_Master_Log_File") == status("Master_Log_File") && status("Exec_Master_Log_Pos") == status("Read_Master_Log_Pos"),
			time.Since(lastBusy) > 2*time.Second:
			return p.Standby.do(`STOP SLAVE`, `RESET SLAVE ALL`, `SET GLOBAL read_only = OFF`)
		case status("Slave_SQL_Running") != "Yes" || time.Now().After(giveUp):
			return fmt.Errorf("the standby has not applied its relay log: %s %s", status("Slave_SQL_Running_State"), status("Last_SQL_Error"))
		}
	}
}

// Close kills both servers and removes their files.
func (p *Pair) Close() error { return p.CloseOrKeep(false) }

// CloseOrKeep is [Server.CloseOrKeep] for both.
func (p *Pair) CloseOrKeep(failed bool) (err error) {
	for _, s := range []*Server{p.Primary, p.Standby} {
		if s != nil {
			err = errors.Join(err, s.CloseOrKeep(failed))
		}
	}
	return err
}

func (s *Server) do(statements ...string) error {
	for _, statement := range statements {
		if err := s.exec(context.Background(), s.Kind.Say(statement)); err != nil {
			return fmt.Errorf("%s: %w", statement, err)
		}
	}
	return nil
}

// row returns the first row of a query by the names of its columns.
func (s *Server) row(query string) (map[string]string, error) {
	db, err := s.Open("")
	if err != nil {
		return nil, err
	}
	defer db.Close()
	rows, err := db.Query(query)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	names, err := rows.Columns()
	if err != nil || !rows.Next() {
		return nil, errors.Join(fmt.Errorf("%s returned no row", query), err, rows.Err())
	}
	values, targets := make([][]byte, len(names)), make([]any, len(names))
	for i := range values {
		targets[i] = &values[i]
	}
	err = rows.Scan(targets...)
	row := map[string]string{}
	for i, name := range names {
		row[name] = string(values[i])
	}
	return row, err
}

// promotePostgres does not wait inside pg_promote. That statement's snapshot would hold up the replay of a
// vacuum, which the promotion waits for, until the server cancelled it.
func (p *Pair) promotePostgres() error {
	if err := p.Standby.do(`SELECT pg_promote(wait => false)`); err != nil {
		return err
	}
	for giveUp := time.Now().Add(time.Minute); time.Now().Before(giveUp); time.Sleep(10 * time.Millisecond) {
		if status, err := p.Standby.row(`SELECT pg_is_in_recovery()::text AS recovering`); err != nil || status["recovering"] == "false" {
			return err
		}
	}
	return errors.New("the standby was not promoted in a minute")
}
