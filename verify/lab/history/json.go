package history

import (
	"bufio"
	"encoding/hex"
	"io"
	"strconv"
)

var eventNames = [...]string{
	Submit: "submit", Told: "told", Lookup: "told", Lock: "lock", Recover: "lock", Vote: "vote",
	Learn: "learn", Release: "release", Final: "final", Step: "step",
}

// AppendJSON appends a public event's line, without a newline. It is written by hand because a
// half-minute run has tens of millions of lines.
//
// Each line has "t", in nanoseconds on the machine's monotonic clock, "tx", the "process" that recorded it, and "ev":
//
//	ev       other fields              recorded
//	submit   services                  before the client sends the transaction
//	lock     service, recovered        when the lock is granted, or a restarted process finds it held
//	vote     service, vote             before the vote, "prepared" or "no", is sent
//	learn    service, outcome          before the participant acts on the outcome
//	release  service                   when the lock is released
//	told     outcome, query            when the client has its answer, or that of a lookup
//	final    service, applied, held    after the drain, for all that a store has applied (a count) or still holds
//	step     what, service, number     only with steps or results; for work and keys, tx is made up
func (e *Event) AppendJSON(b []byte) []byte {
	b = strconv.AppendInt(append(b, `{"t":`...), int64(e.At), 10)
	b = appendWord(b, "ev", eventNames[e.Kind])
	b = hex.AppendEncode(append(b, `,"tx":"`...), e.Tx[:8])
	b = hex.AppendEncode(append(b, '-'), e.Tx[8:12])
	b = append(hex.AppendEncode(append(b, '-'), e.Tx[12:]), '"')
	if e.Kind.OfService() || e.Kind == Step {
		b = appendService(append(b, `,"service":`...), e.Service)
	}
	if e.Kind.hasServices() {
		b = append(b, `,"services":[`...)
		for i, s := range e.Services {
			if i > 0 {
				b = append(b, ',')
			}
			b = appendService(b, s)
		}
		b = append(b, ']')
	}
	switch e.Kind {
	case Told, Learn:
		b = appendWord(b, "outcome", e.Outcome.String())
	case Lookup:
		b = append(appendWord(b, "outcome", e.Outcome.String()), `,"query":true`...)
	case Step:
		b = strconv.AppendUint(append(appendWord(b, "what", sightingNames[e.Sighting]), `,"number":"`...), e.Number, 16)
		b = append(b, '"')
	case Recover:
		b = append(b, `,"recovered":true`...)
	case Vote:
		b = appendWord(b, "vote", [...]string{"no", "prepared"}[bit(e.Prepared)])
	case Final:
		b = strconv.AppendInt(append(b, `,"applied":`...), int64(e.Applied), 10)
		b = strconv.AppendBool(append(b, `,"held":`...), e.Held)
	}
	if e.Recording != nil {
		b = strconv.AppendQuote(append(b, `,"process":`...), e.Recording.Process)
	}
	return append(b, '}')
}

func appendWord(b []byte, key, word string) []byte {
	b = append(append(append(b, `,"`...), key...), `":"`...)
	return append(append(b, word...), '"')
}

func appendService(b []byte, s Service) []byte {
	if s >= FirstShard {
		return strconv.AppendQuote(b, s.String())
	}
	return append(strconv.AppendUint(append(b, `"s`...), uint64(s), 10), '"')
}

// WriteJSON writes the public events, one a line.
func (h *History) WriteJSON(w io.Writer) error {
	out := bufio.NewWriterSize(w, 1<<20)
	var line []byte
	for _, r := range h.Recordings {
		err := r.Scan(func(e *Event) {
			if e.Kind.Public() {
				line = append(e.AppendJSON(line[:0]), '\n')
				out.Write(line) // Flush reports any error
			}
		})
		if err != nil {
			return err
		}
		if err := out.Flush(); err != nil {
			return err
		}
	}
	return nil
}
