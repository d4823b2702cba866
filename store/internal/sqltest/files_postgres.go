package sqltest

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/dev/localdb"
)

// EachConnectionReadsItsFilesAgain lists a host that is down, and then one that wants a password and has a certificate.
func (d *Dialect) EachConnectionReadsItsFilesAgain(t *testing.T) {
	t.Parallel()
	db, ctx, dir := d.AsService().Private(t), t.Context(), t.TempDir()
	passwords, roots := filepath.Join(dir, "passwords"), filepath.Join(dir, "roots")
	var certificate atomic.Pointer[tls.Certificate]
	port := serveTLS(t, db.server.Address, &certificate)
	changePassword := func(password string) {
		db.Do(fmt.Sprintf(`ALTER ROLE %s PASSWORD '%s'`, localdb.ServiceUser, password))
		Check(t, os.WriteFile(passwords, fmt.Appendf(nil, "localhost:1:*:*:monday\n127.0.0.1:%d:*:*:%s\n", port, password), 0o600))
	}
	changeAuthority := func() {
		certificate.Store(selfSigned(t))
		Check(t, os.WriteFile(roots, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Load().Certificate[0]}), 0o600))
	}
	changePassword("monday")
	changeAuthority()
	rules := "local all " + localdb.ServiceUser + " scram-sha-256\nlocal all all trust\n"
	Check(t, os.WriteFile(filepath.Join(db.server.DataDir(), "pg_hba.conf"), []byte(rules), 0o600))
	db.Restart()

	var stores []Store
	for _, dsn := range []string{
		"host=%s,127.0.0.1 port=1,%d user=%s dbname=postgres search_path=%s passfile=%s sslrootcert=%s sslmode=verify-ca",
		"postgres:///postgres?host=%s,127.0.0.1&port=1,%d&user=%s&search_path=%s&passfile=%s&sslrootcert=%s&sslmode=verify-full",
	} {
		store, err := d.Open(ctx, fmt.Sprintf(dsn, dir, port, localdb.ServiceUser, db.name, passwords, roots))
		Check(t, err)
		defer store.Close()
		stores = append(stores, store)
	}
	n := uint32(0)
	for _, change := range []struct {
		what string
		make func()
	}{{"nothing", func() {}}, {"the password", func() { changePassword("tuesday") }}, {"the authority", changeAuthority}} {
		change.make()
		db.Restart()
		for _, store := range stores {
			n++
			req := Request(n, fmt.Sprint(n))
			Eventually(t, "a part commits after a change of "+change.what, func() bool {
				time.Sleep(20 * time.Millisecond)
				_, err := store.Identity(ctx, 7)
				return err == nil && store.Prepare(ctx, req) == nil && store.Commit(ctx, req.Part) == nil
			})
		}
	}
	db.WantTotal(int64(n))
}

func selfSigned(t *testing.T) *tls.Certificate {
	public, private, err := ed25519.GenerateKey(nil)
	Check(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, IsCA: true, BasicConstraintsValid: true}
	signed, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	Check(t, err)
	return &tls.Certificate{Certificate: [][]byte{signed}, PrivateKey: private}
}

// serveTLS returns a port that leads to a server's socket, on which PostgreSQL itself takes no TLS.
func serveTLS(t *testing.T, server localdb.Address, certificate *atomic.Pointer[tls.Certificate]) int {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	Check(t, err)
	t.Cleanup(func() { Check(t, listener.Close()) })
	forward := func(plain net.Conn) {
		defer plain.Close()
		_, _ = io.ReadFull(plain, make([]byte, 8)) // the request for TLS; any failure shows in the handshake
		_, _ = plain.Write([]byte{'S'})
		client := tls.Server(plain, &tls.Config{Certificates: []tls.Certificate{*certificate.Load()}})
		behind, err := net.Dial("unix", filepath.Join(server.Dir, ".s.PGSQL.5432"))
		if err != nil {
			return
		}
		go func() {
			defer behind.Close()
			_, _ = io.Copy(behind, client)
		}()
		_, _ = io.Copy(client, behind)
	}
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go forward(conn)
		}
	}()
	return listener.Addr().(*net.TCPAddr).Port
}
