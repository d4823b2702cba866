package main

import (
	"context"
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/keelwright/keelwright"
)

func TestTheConsoleSaysNothingUntrue(t *testing.T) {
	program := needs(t, "chromium", "chromium-browser", "google-chrome")
	s := newShell(t)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute) // a browser starts slowly
	t.Cleanup(cancel)
	s.ctx = ctx
	var dev listing
	var console struct{ URL string }
	s.start("dev --json", &dev)
	server := s.start("console --json", &console)
	for _, profile := range dev.Services {
		defer s.participate(profile, nil)()
	}
	b := s.browse(program, console.URL)
	b.see("health", "Healthy")
	client := s.dial(dev.Client)
	s.eventually("status --json", "\"name\": \"yard\",\n      \"state\": \"up\"")

	// An abort keeps its reason once its epoch has closed.
	id, err := client.Commit(s.ctx, op("yard", "no"))
	if !errors.Is(err, keelwright.ErrAborted) {
		t.Fatal(err)
	}
	b.do(chromedp.SendKeys(chromedp.CSS("#find input"), id.String()+"\r"))
	for views := ""; strings.Count(views, "closed") < len(dev.Acceptors); time.Sleep(100 * time.Millisecond) {
		views = must(b.evaluate(`document.getElementById("tx-views").innerText`))
	}
	b.see("tx-summary", "the reefers are full")
	s.ok("tx "+id.String(), "the reefers are full")

	stop := s.repeat(client, 1, 50*time.Millisecond, op("vessel", ""), op("billing", "fail"))
	b.see("health", "Degraded: billing fails most of its work")
	stop()

	if err := server.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	defer server.Process.Signal(syscall.SIGCONT)
	b.see("health", "Stale")
}
