package main

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/keelwright/keelwright"
)

// ingress ends TLS, and passes on what is under a path, with the browser's host in X-Forwarded-Host.
func (s shell) ingress(prefix, backend string) (address string) {
	proxy := &httputil.ReverseProxy{Rewrite: func(r *httputil.ProxyRequest) {
		r.SetURL(&url.URL{Scheme: "http", Host: backend})
		r.SetXForwarded()
		r.Out.Host = "console.keelwright.svc"
	}}
	mux := http.NewServeMux()
	mux.Handle(prefix, proxy)
	mux.Handle(prefix+"/", proxy)
	server := httptest.NewTLSServer(mux)
	s.Cleanup(server.Close)
	return server.URL + prefix
}

// filter fills in the form, and waits until the recent transactions are as many as wanted and have each of wants.
func (b browser) filter(service, outcome, key string, rows int, wants ...string) {
	b.Helper()
	must(b.evaluate(`{
		const form = document.getElementById("filter");
		[form.service.value, form.outcome.value, form.key.value] = [%q, %q, %q];
		form.requestSubmit();
	}; ""`, service, outcome, key))
	for text := ""; ; time.Sleep(25 * time.Millisecond) {
		latest, err := b.evaluate(`document.getElementById("recent").innerText`)
		if err != nil {
			b.Fatalf("the filter %q, %q, %q never showed %d rows with %q (%v):\n%s", service, outcome, key, rows, wants, err, text)
		}
		text = regexp.MustCompile(` [\d.]+ m?s\b`).ReplaceAllString(latest, "") // each service is followed by its time
		ok := strings.Count(text, "…") == rows
		for _, want := range wants {
			ok = ok && strings.Contains(text, want)
		}
		if ok {
			return
		}
	}
}

func TestConsoleFiltersBehindAnIngress(t *testing.T) {
	program := needs(t, "chromium", "chromium-browser", "google-chrome")
	s := newShell(t)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute) // a browser starts slowly
	t.Cleanup(cancel)
	s.ctx = ctx
	var dev listing
	s.start("dev --json", &dev)
	for _, profile := range dev.Services {
		defer s.participate(profile, nil)()
	}
	setToken := func(token string) {
		if err := os.WriteFile(filepath.Join(s.dir, "token"), []byte(token), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	setToken("the-first-long-token")
	backend := freeAddress()
	public := s.ingress("/ops/keelwright", backend)
	var console struct{ URL string }
	s.start("console --json --token-file token --listen "+backend+" --url "+public, &console)
	if console.URL != public+"/" {
		t.Errorf("the console printed %s, want %s/", console.URL, public)
	}

	b := s.browse(program, public)
	b.see("health", "Enter the console's token")
	b.do(chromedp.SendKeys(chromedp.CSS("#sign-in input"), "the-first-long-token\r"))
	b.see("health", "Healthy")

	client := s.dial(dev.Client)
	keyed := func(key string, ops ...keelwright.Op) error {
		_, err := client.Exec(s.ctx, ops, keelwright.Key("billing", key))
		return err
	}
	must(client.Commit(s.ctx, op("vessel", ""), op("yard", "")))
	if err := keyed("order <b>1</b>&", op("yard", "no")); !errors.Is(err, keelwright.ErrAborted) {
		t.Fatal(err)
	}
	if err := errors.Join(keyed("order <b>1</b>&", op("yard", "")), keyed("order 2", op("vessel", ""))); err != nil {
		t.Fatal(err)
	}
	b.filter("", "", "", 4)
	b.filter("vessel", "", "", 2, "vessel, yard", "order 2")
	b.filter("", "aborted", "", 1, "yard: declined: the reefers are full")
	b.filter("", "", "order <b>1</b>&", 2, "committed", "aborted", "order <b>1</b>&")
	b.filter("yard", "committed", "order <b>1</b>&", 1, "committed")
	b.filter("", "", "order", 0, "No recent transaction matches")
	b.filter("no such", "", "", 0, `the service name "no such" is not`)

	stop := s.repeat(client, 3, 0, op("vessel", ""), op("customs", "wait"))
	b.filter("customs", "committed", "", 0)
	b.see("in-doubt", "customs to vote")
	b.filter("yard", "committed", "", 2)
	b.see("in-doubt", "has a transaction in doubt for yard")
	stop()

	if address := must(b.evaluate("location.href")); address != public+"/#service=yard&outcome=committed" {
		t.Errorf("the link to share is %s", address)
	}
	setToken("the-second-long-token")
	b.see("health", "Enter the console's token")
}
