package demo

import (
	"fmt"
	"io"
	"strconv"
	"time"

	"github.com/keelwright/keelwright"
)

// A screen prints the demo. It only ever appends lines, so a log reads like the terminal did.
type screen struct {
	w      io.Writer
	colour bool
	steps  int
}

// A style is an ANSI graphic rendition.
type style string

const (
	bold   style = "1"
	dim    style = "2"
	red    style = "1;31"
	green  style = "32"
	yellow style = "33"
)

func (s *screen) paint(st style, text string) string {
	if !s.colour {
		return text
	}
	return "\x1b[" + string(st) + "m" + text + "\x1b[0m"
}

func (s *screen) step(title string) {
	s.steps++
	fmt.Fprintf(s.w, "\n%s\n\n", s.paint(bold, fmt.Sprintf("%d. %s", s.steps, title)))
}

func (s *screen) line(format string, args ...any) {
	fmt.Fprintf(s.w, "   "+format+"\n", args...)
}

func (s *screen) gap() { fmt.Fprintln(s.w) }

// short abbreviates an id to the start of its digest.
func short(id keelwright.ID) string { return fmt.Sprintf("%x", id[12:16]) }

func millis(d time.Duration) string {
	if d < 10*time.Millisecond {
		return fmt.Sprintf("%.1f ms", d.Seconds()*1000)
	}
	return thousands(d.Milliseconds()) + " ms"
}

func thousands[N int | int64](n N) string {
	text := strconv.FormatInt(int64(n), 10)
	for i := len(text) - 3; i > 0 && text[i-1] != '-'; i -= 3 {
		text = text[:i] + "," + text[i:]
	}
	return text
}
