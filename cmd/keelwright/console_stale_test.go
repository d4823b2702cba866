package main

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/keelwright/keelwright/internal/knownbug"
)

// The reader has scrolled down, as the link to a transaction does for them.
func TestAPageSaysWhereItsReaderLooksThatItIsStale(t *testing.T) {
	program := needs(t, "chromium", "chromium-browser", "google-chrome")
	knownbug.Fails(t, "console-29007")
	s := newShell(t)
	ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute) // a browser starts slowly
	t.Cleanup(cancel)
	s.ctx = ctx
	var dev listing
	var console struct{ URL string }
	s.start("dev --json", &dev)
	server := s.start("console --json", &console)
	b := s.browse(program, console.URL)
	b.see("health", "e")
	b.do(chromedp.EmulateViewport(1280, 300))
	if err := server.Process.Signal(syscall.SIGSTOP); err != nil {
		t.Fatal(err)
	}
	defer server.Process.Signal(syscall.SIGCONT)
	b.see("health", "Stale")
	if inView := must(b.evaluate(`scrollTo(0, document.body.scrollHeight); [...document.querySelectorAll("body *")].filter(e => {
		const box = e.getBoundingClientRect();
		return !e.children.length && e.textContent.includes("Stale") && box.bottom > 0 && box.top < innerHeight;
	}).map(e => e.textContent).join()`)); inView == "" {
		t.Error("nothing in view says that the figures are stale")
	}
}
