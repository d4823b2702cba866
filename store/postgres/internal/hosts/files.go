package hosts

import (
	"context"
	"crypto/tls"
	"fmt"
	"maps"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// The files that a connection string names can be replaced under a running store, so each connection reads them again. A file
// that cannot be read, as while it is being replaced, leaves what was first read, which may still be good.

// Connect makes a connection, with the certificates as they are now.
func Connect(ctx context.Context, config *pgx.ConnConfig) (*pgx.Conn, error) {
	config = config.Copy()
	RenewCertificates(&config.Config, config.ConnString())
	return pgx.ConnectConfig(ctx, config)
}

// BeforeConnect does the same for a pool's.
func BeforeConnect(_ context.Context, own *pgx.ConnConfig) error {
	*own = *own.Copy() // package stdlib shares what is behind the pointers
	RenewCertificates(&own.Config, own.ConnString())
	return nil
}

// RenewCertificates changes one connection's own copy of its configuration. That may be for a host which the string does not list.
func RenewCertificates(own *pgconn.Config, connString string) {
	stale := tlsOf(own)
	if len(stale) == 0 {
		return
	}
	now, err := pgconn.ParseConfig(connString)
	if err != nil || len(tlsOf(now)) == 0 {
		return
	}
	fresh := tlsOf(now)[0]
	for _, config := range stale {
		if config.RootCAs != nil && fresh.RootCAs != nil {
			config.RootCAs = fresh.RootCAs
			if fresh.VerifyPeerCertificate != nil { // verify-ca has the authorities in here
				config.VerifyPeerCertificate = fresh.VerifyPeerCertificate
			}
		}
		if len(fresh.Certificates) > 0 {
			config.Certificates = fresh.Certificates
		}
	}
}

func tlsOf(config *pgconn.Config) (all []*tls.Config) {
	for _, host := range hostsOf(config) {
		if host.TLSConfig != nil {
			all = append(all, host.TLSConfig)
		}
	}
	return all
}

func hostsOf(config *pgconn.Config) []*pgconn.FallbackConfig {
	return append([]*pgconn.FallbackConfig{{Host: config.Host, Port: config.Port, TLSConfig: config.TLSConfig}}, config.Fallbacks...)
}

// RenewPassword has each connection ask for its password, so that a store outlasts a rotation. With no function to ask,
// it reads the connection string again, and so any password file. The driver must be given a copy of the
// configuration for each connection that may be made beside another, as it takes for itself in all but pgconn.
func RenewPassword(config *pgconn.Config, connString string, ask func(context.Context) (string, error)) {
	config.AfterNetConnect = func(ctx context.Context, own *pgconn.Config, conn net.Conn) (net.Conn, error) {
		if ask != nil {
			password, err := ask(ctx)
			if err != nil {
				return nil, fmt.Errorf("asking for the database's password: %w", err)
			}
			own.Password = password
			return conn, nil
		}
		// The driver looks only for the first host's line, which also serves a host that has none.
		host := dialled(ctx, own, conn.RemoteAddr())
		forHost := With(connString, map[string]string{"host": host.Host, "port": strconv.Itoa(int(host.Port))})
		for _, text := range []string{forHost, connString} {
			if now, err := pgconn.ParseConfig(text); err == nil && now.Password != "" {
				own.Password = now.Password
				break
			}
		}
		return conn, nil
	}
}

// dialled returns the host that has an address. The driver does not say which it is trying.
func dialled(ctx context.Context, config *pgconn.Config, address net.Addr) *pgconn.FallbackConfig {
	all := slices.CompactFunc(hostsOf(config), func(a, b *pgconn.FallbackConfig) bool { return a.Host == b.Host && a.Port == b.Port })
	if len(all) == 1 || address == nil {
		return all[0]
	}
	for _, host := range all {
		names := []string{host.Host}
		if tcp, ok := address.(*net.TCPAddr); ok && tcp.Port == int(host.Port) && !strings.HasPrefix(host.Host, "/") {
			names, _ = config.LookupFunc(ctx, host.Host) // if this fails, it is not the one
		}
		for _, name := range names {
			if _, listed := pgconn.NetworkAddress(name, host.Port); listed == address.String() {
				return host
			}
		}
	}
	return all[0]
}

// With returns a connection string in which some keywords have other values.
func With(connString string, values map[string]string) string {
	isURL := strings.HasPrefix(connString, "postgres://") || strings.HasPrefix(connString, "postgresql://")
	for _, key := range slices.Sorted(maps.Keys(values)) { // the last value of a keyword counts
		if !isURL {
			if strings.HasSuffix(strings.TrimSpace(connString), "=") && endsWithKeyword(connString) {
				connString += "''"
			}
			connString += " " + key + "='" + strings.NewReplacer(`\`, `\\`, `'`, `\'`).Replace(values[key]) + "'"
			continue
		}
		if !strings.Contains(connString, "?") {
			connString += "?"
		} else if !strings.HasSuffix(connString, "?") && !strings.HasSuffix(connString, "&") {
			connString += "&"
		}
		connString += key + "=" + strings.ReplaceAll(url.QueryEscape(values[key]), "+", "%20")
	}
	return connString
}

// endsWithKeyword tells an empty last value, which would swallow what follows, from one that ends with an equals sign.
func endsWithKeyword(connString string) bool {
	fields := strings.Fields(connString)
	return strings.Count(fields[len(fields)-1], "=") == 1
}
