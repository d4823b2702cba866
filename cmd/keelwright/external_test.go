package main

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/dev/issuer"
	"github.com/keelwright/keelwright/internal/ops/credentials"
	"github.com/keelwright/keelwright/internal/pki"
)

const withAuthority = " --authority c/authority.toml"

// An issuance plays cert-manager for the chart's pods, and SPIRE's helper for a service and a client,
// whose files it overwrites in place.
type issuance struct {
	*kubelet
	cluster string
	keys    map[string]crypto.Signer // by URI
	others  []string                 // the holders that are not pods, each with a folder of its name
}

// renew gives everybody a certificate, and returns the keys of those that stay connected.
func (i *issuance) renew(ca *issuer.CA, bundle []byte, newKeys bool, end time.Time) (connected []pki.KeyID) {
	issue := func(uri string) issuer.Files {
		if newKeys {
			i.keys[uri] = issuer.NewKey()
			if strings.Contains(uri, "/service/") {
				i.keys[uri] = must(rsa.GenerateKey(rand.Reader, 2048))
			}
		}
		files := ca.Issue(uri, i.keys[uri], func(c *x509.Certificate) { c.NotAfter = end })
		if files["ca.crt"] = bundle; !strings.Contains(uri, "/admin/") || strings.HasSuffix(uri, "console") {
			connected = append(connected, pki.KeyOf(must(pki.ParseCertificates(files["tls.crt"]))[0]))
		}
		return files
	}
	i.store("corporate-roots", "ca.crt", bundle)
	for _, o := range i.objects {
		if o.Kind == "Certificate" {
			i.stored[o.Spec.SecretName] = issue(strings.Replace(o.Spec.URIs[0], "0123456789abcdef", i.cluster, 1))
			i.sync(o.Metadata.Name)
		}
	}
	for _, holder := range i.others {
		i.write(holder, issue(i.uri(holder)))
	}
	return connected
}

func (i *issuance) uri(holder string) string {
	return "spiffe://example.com/keelwright/" + i.cluster + "/" + holder
}

func (i *issuance) write(folder string, files issuer.Files) {
	if err := files.Write(filepath.Join(i.dir, folder)); err != nil {
		i.Fatal(err)
	}
}

// awaitOnly waits until every session has one of some keys at each end, in a certificate that ends at a given time.
func (i *issuance) awaitOnly(keys []pki.KeyID, end time.Time) {
	i.Helper()
	var ledger credentials.Ledger
	for ; i.ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		ledger = credentials.Ledger{}
		if out, _ := i.command("credentials --json" + withAuthority).Output(); json.Unmarshal(out, &ledger) != nil || !ledger.AllAnswered {
			continue
		}
		ledger.Entries = slices.DeleteFunc(ledger.Entries, func(e credentials.Entry) bool { return !e.InUse })
		outdated := func(e credentials.Entry) bool {
			return e.State != credentials.External || !slices.Contains(keys, e.Key) || e.Expires.Unix() != end.Unix()
		}
		if len(ledger.Entries) == len(keys) && !slices.ContainsFunc(ledger.Entries, outdated) {
			return
		}
	}
	i.Fatalf("the sessions never moved to the keys %s, which end at %v: %+v", keys, end, ledger.Entries)
}

func TestExternalCertificatesAreRenewedAndRevokedUnderLoad(t *testing.T) {
	i := &issuance{kubelet: newKubelet(t, render(t, exampleValues+"--set groups={0}")), keys: map[string]crypto.Signer{}, others: []string{"service/yard", "client/client"}}
	var made listing
	if err := json.Unmarshal([]byte(i.ok("init c --json --services yard --acceptors "+i.group(0, 3))), &made); err != nil {
		t.Fatal(err)
	}
	i.cluster = made.Cluster
	old, next := issuer.New(), issuer.New()
	both := slices.Concat(old.Root, next.Root)
	i.write(".", issuer.Files{"roots.crt": both})
	i.fails("pem-profile c/client.toml -o any.toml"+withAuthority, "run `keelwright trust-issuer` first")
	i.fails("trust-issuer --trust-domain spiffe://example.com --bundle roots.crt"+withAuthority, "without spiffe://")
	i.fails("trust-issuer --trust-domain example.com --bundle c/client.toml"+withAuthority, "the CA bundle")
	i.ok("trust-issuer --trust-domain example.com --bundle roots.crt"+withAuthority, i.uri("ROLE/NAME"))
	i.ok("pem-profile c/services/yard.toml -o any.toml"+withAuthority, i.uri("service/yard")+"\n")
	i.fails("status -p any.toml", "issuer.bundle_file: open ca.crt: no such file")
	for _, folder := range []string{"service/yard", "client/client", "quotes", "thief"} {
		i.write(folder, issuer.Files{"profile.toml": must(os.ReadFile(i.dir + "/any.toml"))})
	}
	i.storeFile("kw-admin", "profile.toml", "any.toml")
	i.storeFile("kw-console", "profile.toml", "any.toml")
	i.store("kw-console", "token", []byte("0123456789abcdef"))
	for id := range 3 {
		i.ok(fmt.Sprintf("pem-profile c/acceptor-%d/acceptor.toml -o %[1]d.toml", id) + withAuthority)
		i.storeFile(fmt.Sprint("kw-acceptor-", id), "profile.toml", fmt.Sprint(id, ".toml"))
	}
	end := time.Now().Add(time.Hour)
	keys := i.renew(old, old.Root, true, end)
	for id := range 3 {
		i.run(fmt.Sprint("kw-acceptor-", id), "acceptor")
	}
	i.run("kw-console", "console")
	defer i.participate("service/yard/profile.toml", nil)()
	i.exec("status", "0, 1, 2")
	i.ok("status -p c/admin.toml", "3 of 3") // the two kinds of credential work together
	client := i.dial("client/client/profile.toml")
	for range 8 {
		defer i.keepCommitting(client)()
	}
	i.awaitOnly(keys, end)

	// The keys stay, and the bundle gains a root. Then everything moves to that root, and the old one goes.
	end = end.Add(time.Hour)
	i.awaitOnly(i.renew(old.Intermediate(), both, false, end), end)
	i.awaitOnly(i.renew(next, both, true, end), end)
	i.write("thief", old.Issue(i.uri("client/thief"), issuer.NewKey()))
	i.write("thief", issuer.Files{"ca.crt": both})
	i.dial("thief/profile.toml").Close()
	end = end.Add(time.Hour)
	i.awaitOnly(i.renew(next, next.Root, false, end), end)
	i.shutOut("thief/profile.toml")
	id := must(client.Commit(i.ctx, op("yard", "")))
	i.askConsole("api/tx/"+id.String(), "committed: every service")

	// Revoking a key lets its holder come back with another. Revoking the holder does not.
	connect := func() *keelwright.Client {
		i.write("quotes", next.Issue(i.uri("client/quotes/yard"), issuer.NewKey()))
		quotes := i.dial("quotes/profile.toml")
		must(quotes.Commit(i.ctx, op("yard", "")))
		i.eventually("credentials"+withAuthority, "client/quotes")
		return quotes
	}
	awaitGone := func() {
		for strings.Contains(i.ok("credentials"+withAuthority), "client/quotes") {
			time.Sleep(50 * time.Millisecond)
		}
	}
	first := connect()
	i.ok("revoke quotes/tls.crt"+withAuthority, "saved by acceptors 0, 1, 2")
	awaitGone()
	i.shutOut("quotes/profile.toml")
	first.Close()
	connect()
	i.ok("revoke client/quotes"+withAuthority, "saved by acceptors 0, 1, 2")
	awaitGone()
	i.write("quotes", next.Issue(i.uri("client/quotes"), issuer.NewKey()))
	i.shutOut("quotes/profile.toml")
	i.fails("revoke client/qoutes"+withAuthority, "check the name and use --force")
	i.fails("rotate quotes/profile.toml"+withAuthority, "which their issuer renews")
}
