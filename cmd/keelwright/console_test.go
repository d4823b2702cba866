package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/chromedp"

	"github.com/keelwright/keelwright"
)

var pictures = flag.String("pictures", "", "a `folder` for pictures of the console, taken after half a minute of load")

// needs finds a program that scripts/test installs. Where that could not, the script says so.
func needs(t *testing.T, names ...string) string {
	for _, name := range names {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	list, err := os.OpenFile(os.Getenv("KEELWRIGHT_NOT_RUN"), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil || os.Getenv("CI") == "true" {
		t.Fatalf("this test needs %s: install it, or run scripts/test", names[0])
	}
	defer list.Close()
	fmt.Fprintf(list, "NOT RUN: %s, which needs %s.\n", t.Name(), names[0])
	t.Skip("no ", names[0])
	return ""
}

type browser struct {
	*testing.T
	ctx context.Context
}

func (s shell) browse(program, url string) browser {
	ctx, cancel := chromedp.NewExecAllocator(s.ctx, append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(program), chromedp.NoSandbox, chromedp.IgnoreCertErrors, chromedp.WSURLReadTimeout(time.Minute))...)
	s.Cleanup(cancel)
	ctx, cancel = chromedp.NewContext(ctx)
	s.Cleanup(cancel)
	b := browser{s.T, ctx}
	b.do(chromedp.EmulateViewport(1280, 800, chromedp.EmulateScale(1.5)), chromedp.Navigate(url))
	return b
}

func (b browser) do(actions ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	if err := chromedp.Do(b.ctx, actions...); err != nil {
		b.Fatal(err)
	}
}

func (b browser) evaluate(format string, args ...any) (string, error) {
	return chromedp.Run(b.ctx, chromedp.Evaluate[string](fmt.Sprintf(format, args...)))
}

// see waits until an element's text has each of wants.
func (b browser) see(id string, wants ...string) {
	b.Helper()
	var text string
	for _, want := range wants {
		for ; !strings.Contains(text, want); time.Sleep(25 * time.Millisecond) {
			latest, err := b.evaluate("document.getElementById(%q).innerText", id)
			if err != nil {
				b.Fatalf("#%s never showed %q (%v):\n%s", id, want, err, text)
			}
			text = latest
		}
	}
}

func (b browser) photograph(folder string) {
	for _, scheme := range []string{"light", "dark"} {
		must(chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{{Name: "prefers-color-scheme", Value: scheme}}}))
		png := must(chromedp.Run(b.ctx, chromedp.FullScreenshot(100)))
		if err := os.WriteFile(folder+"/console-"+scheme+".png", png, 0o644); err != nil {
			b.Fatal(err)
		}
	}
}

// repeat has some callers each submit the same work again and again, until it is stopped.
func (s shell) repeat(client *keelwright.Client, callers int, pause time.Duration, ops ...keelwright.Op) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var wg sync.WaitGroup
	for range callers {
		wg.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(pause) {
				_, _ = client.Commit(ctx, ops...) // the console is to tell how it went
			}
		})
	}
	return func() {
		cancel()
		wg.Wait()
	}
}

// bookVariously gives the pictures keys and aborts to show.
func (s shell) bookVariously(client *keelwright.Client) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var wg sync.WaitGroup
	for caller := range 20 {
		wg.Go(func() {
			for n := 41000 + caller; ctx.Err() == nil; n += 20 {
				ops := []keelwright.Op{op("vessel", ""), op("billing", ""), op("yard", "")}
				if n%7 == 0 {
					ops[2] = op("yard", "no")
				}
				_, _ = client.Exec(ctx, ops[:3-n%3/2], keelwright.Key("billing", fmt.Sprint("HL-", n)))
				time.Sleep(8 * time.Millisecond)
			}
		})
	}
	return func() {
		cancel()
		wg.Wait()
	}
}

func TestConsoleInABrowser(t *testing.T) {
	program := needs(t, "chromium", "chromium-browser", "google-chrome")
	s := newShell(t)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute) // a browser starts slowly
	t.Cleanup(cancel)
	s.ctx = ctx
	var dev listing
	var console struct{ URL string }
	s.start("dev --json", &dev)
	s.start("console --json", &console)
	b := s.browse(program, strings.Split(console.URL, "#")[0])
	b.see("health", "Open the whole address")
	must(b.evaluate("location = %q", console.URL))
	b.see("health", "Degraded: 4 services are down")
	for _, profile := range dev.Services {
		defer s.participate(profile, nil)()
	}
	b.see("health", "Healthy: all 3 acceptors are serving")
	b.see("in-doubt", "No acceptor that answered has a transaction in doubt")
	s.eventually("status --json", "\"name\": \"yard\",\n      \"state\": \"up\"")

	client := s.dial(dev.Client)
	id, err := client.Commit(s.ctx, op("yard", "no"))
	if !errors.Is(err, keelwright.ErrAborted) {
		t.Fatal(err)
	}
	b.do(chromedp.SendKeys(chromedp.CSS("#find input"), id.String()+"\r"))
	b.see("tx-summary", "aborted", "the reefers are full")
	b.see("tx-views", "\t0\tyard declined")
	b.do(chromedp.SendKeys(chromedp.CSS("#find input"), "<b>bold</b>\r"))
	b.see("tx-summary", `"<b>bold</b>" is not a transaction id`)

	booking := []keelwright.Op{op("vessel", ""), op("yard", ""), op("billing", "")}
	stopBooking, lead := s.repeat(client, 1, 8*time.Millisecond, booking...), time.Duration(0)
	if *pictures != "" {
		stopBooking()
		stopBooking, lead = s.bookVariously(client), 32*time.Second
	}
	b.see("waits", " ms")
	time.Sleep(lead)

	stop := s.repeat(client, 3, 0, op("vessel", ""), op("billing", ""), op("customs", "wait"))
	b.see("in-doubt", "customs to vote")
	b.see("services", "customs\tslow")
	// Whichever is oldest may reach its deadline at any moment, so follow each until one has not.
	for summary := ""; !strings.Contains(summary, "waiting for customs to vote"); time.Sleep(100 * time.Millisecond) {
		summary = must(b.evaluate(`document.querySelector("#in-doubt a")?.click(); document.getElementById("tx-summary").innerText`))
	}
	b.see("tx-views", "customs ")
	if *pictures != "" {
		b.photograph(*pictures)
	}
	stop()
	stopBooking()
	b.see("in-doubt", "No acceptor that answered")

	advice := []string{"Start it again, and restart no other", "“A lost majority” in docs/guides/runbook.md"}
	for i, want := range []string{"Degraded: 2 of 3 are serving, with none to spare", "No majority"} {
		if err := syscall.Kill(dev.Acceptors[i].PID, syscall.SIGKILL); err != nil {
			t.Fatal(err)
		}
		b.see("health", want)
		b.see("trouble", advice[i])
		b.see("acceptors", "no answer", fmt.Sprint(i, ": unreachable"))
	}
}
