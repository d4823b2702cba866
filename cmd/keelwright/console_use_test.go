package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/keelwright/keelwright"
)

// until waits for an expression of the page's to be true.
func (b browser) until(what, format string, args ...any) {
	b.Helper()
	for began := time.Now(); must(b.evaluate("String(Boolean("+format+"))", args...)) != "true"; time.Sleep(25 * time.Millisecond) {
		if time.Since(began) > 30*time.Second {
			b.Fatalf("it is still not true that %s:\n%s", what, must(b.evaluate("document.body.innerText")))
		}
	}
}

func (b browser) find(text string) {
	b.do(chromedp.SendKeys(chromedp.CSS("#find input"), text+"\r"))
	b.until("the search has begun", `new URLSearchParams(location.hash.slice(1)).get("tx") === %q && !document.querySelector("#find input").value`, text)
}

// figure is an expression for one of the rates.
func figure(name string) string {
	return fmt.Sprintf(`Number([...document.querySelectorAll("#rates div")].find(d => d.firstChild.innerText === %q)?.lastChild.innerText)`, name)
}

func TestTheConsoleServesSomebodyWhoIsLookingIntoABooking(t *testing.T) {
	program := needs(t, "chromium", "chromium-browser", "google-chrome")
	s := newShell(t)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute) // a browser starts slowly
	t.Cleanup(cancel)
	s.ctx = ctx
	var dev listing
	var console struct{ URL string }
	s.start("dev --json", &dev)
	s.start("console --json", &console)
	release := make(chan struct{})
	for _, profile := range dev.Services {
		defer s.participate(profile, release)()
	}
	address := must(url.Parse(console.URL))
	var signedOut, searchesHang atomic.Bool
	pass := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: address.Host})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for searchesHang.Load() && r.URL.Path == "/api/find" && r.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		if signedOut.Load() {
			fmt.Fprint(w, "<html>Sign in</html>")
		} else {
			pass.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(proxy.Close)
	b := s.browse(program, proxy.URL+"/#"+address.Fragment)
	b.see("health", "Healthy")
	client := s.dial(dev.Client)
	s.eventually("status vessel yard billing customs", "3 of 3")
	step := func(service, payload string) func(context.Context) error {
		return func(ctx context.Context) error {
			_, err := keelwright.Step(ctx, service, []byte(payload))
			return err
		}
	}
	want := func(err, target error) {
		if t.Helper(); !errors.Is(err, target) {
			t.Fatalf("got %v, want %v", err, target)
		}
	}

	// One booking shows for ten seconds, and so does the time of its step.
	booked := must(client.Run(s.ctx, step("billing", "slow"), keelwright.Key("vessel", "order-1")))
	b.until("a lone booking has a rate", "%[1]s > 0 && %[1]s < 1", figure("committed"))
	b.see("waits", " ms")
	b.until("the slow step counts", `/^billing\t.*\t([89]\d\d ms|[\d.]+ s)\t/.test(document.querySelectorAll("#services tr")[1].innerText.replace(/\n/g, ""))`)

	// A decline is no fault, whether or not it was submitted.
	declined, err := client.Commit(s.ctx, op("vessel", "wait"), op("yard", "never"))
	want(err, keelwright.ErrAborted)
	_, err = client.Run(s.ctx, step("yard", "no"), keelwright.Key("vessel", "order-2"))
	want(err, keelwright.ErrDeclined)
	b.see("recent", "order-2")
	b.find(declined.String())
	b.see("tx-views", "yard declined")
	b.until("the declines are counted", "%s > 0", figure("declined"))
	b.until("nothing shows a fault", `%s + %s === 0 && !document.querySelector(".pill.bad")`, figure("failed"), figure("failed tries"))

	// Its long reason ends in a whole character, and widens no page.
	b.see("tx-summary", "éé): no service")
	for _, width := range []int64{390, 1280} {
		b.do(chromedp.EmulateViewport(width, 800))
		b.until("everything fits", `document.documentElement.scrollWidth <= %d && [...document.querySelectorAll("section")].every(s => s.scrollWidth <= s.clientWidth)`, width)
	}

	// Work that fails counts once, however many tries it has.
	_, err = client.Run(s.ctx, step("customs", "clash"))
	want(err, keelwright.ErrConflict)
	b.until("it is counted apart from its tries", "%[1]s > 0 && %[2]s >= 2 * %[1]s", figure("failed"), figure("failed tries"))

	// Whatever is pasted finds the booking, or says how to.
	id := booked.ID.String()
	for _, text := range []string{" order-1 ", "…" + id[len(id)-20:]} {
		b.find(keelwright.ID{}.String())
		b.see("tx-summary", "Paste its idempotency key instead")
		b.find(text)
		b.see("tx-id", id)
	}
	searchesHang.Store(true)
	b.find("order-2")
	b.until("the last transaction has gone", `document.getElementById("tx-summary").innerText === "Looking…" && !document.getElementById("tx-views").innerText`)
	searchesHang.Store(false)
	b.see("tx-summary", "the reefers are full", "order-2", "another with this key may have committed")

	// A selection and the focus outlast the redraws, while the list changes and while it is held.
	b.find(id)
	b.see("tx-id", id)
	stop := s.repeat(client, 1, 100*time.Millisecond, op("vessel", ""))
	must(b.evaluate(`window.link = document.querySelector("#recent a"); link.focus(); getSelection().selectAllChildren(document.getElementById("tx-id")); ""`))
	for range 3 {
		before := must(b.evaluate(`document.getElementById("tx-summary").innerText + document.getElementById("rate-chart").innerHTML`))
		b.until("the page is redrawn", `document.getElementById("tx-summary").innerText + document.getElementById("rate-chart").innerHTML !== %q`, before)
	}
	stop()
	b.until("both have stayed", `document.activeElement === link && String(getSelection()) === %q`, id)

	// A booking that commits after its client has stopped waiting is listed as committed.
	brief, giveUp := context.WithTimeout(s.ctx, time.Second)
	defer giveUp()
	_, err = client.Exec(brief, []keelwright.Op{op("customs", "wait")}, keelwright.Key("vessel", "order-3"))
	want(err, keelwright.ErrUnknown)
	close(release)
	must(client.Exec(s.ctx, []keelwright.Op{op("customs", "wait")}, keelwright.Key("vessel", "order-3")))

	// A shared link opens with its subject in view.
	for subject, link := range map[string]string{"tx-summary": "tx=" + id, "recent": "key=+order-3+"} {
		b.do(chromedp.Navigate("about:blank"), chromedp.Navigate(proxy.URL+"/#"+link))
		b.see(subject, "committed")
		b.until(subject+" is in view", `(({top}) => top >= 0 && top < innerHeight - 40)(document.getElementById(%q).getBoundingClientRect())`, subject)
		if text := must(b.evaluate("document.getElementById(%q).innerText", subject)); strings.Contains(text, "unknown") {
			t.Errorf("%s shows:\n%s", link, text)
		}
	}

	signedOut.Store(true)
	b.see("health", "sign in again")
}
