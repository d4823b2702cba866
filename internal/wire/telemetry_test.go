package wire

import (
	"math"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

// In version 5 an acceptor hangs up on a longer body, and the session also carries outcomes.
func TestTheLargestReportFitsInAResponse(t *testing.T) {
	name, text := strings.Repeat("s", protocol.MaxNameBytes), strings.Repeat("r", protocol.MaxReasonBytes)
	try := protocol.Try{
		Why: protocol.Why{Cause: protocol.Invalid, Service: text, Reason: text}, Key: []byte(text), Took: 1000 * time.Hour,
		Services: slices.Repeat([]string{name}, protocol.MaxServices), Times: slices.Repeat([]time.Duration{1000 * time.Hour}, protocol.MaxServices),
	}
	for _, report := range []protocol.Telemetry{
		{Tries: slices.Repeat([]protocol.Try{try}, protocol.MaxTriesTold), Failures: slices.Repeat([]protocol.Failures{{Service: name, Count: math.MaxUint64}}, protocol.MaxFailuresTold)},
		{Unapplied: slices.Repeat([]protocol.Unapplied{{Part: protocol.Part{Service: name}, Age: time.Hour, Error: text}}, protocol.MaxUnappliedTold), StoreError: text},
	} {
		var got protocol.Message
		var e Encoder
		e.SetVersion(protocol.Version5)
		e.Add(report)
		err := new(Decoder).Decode(e.Finish(nil), func(m protocol.Message) { got = m })
		body := new(codec).to5(report).(protocol.Response).Body
		if err != nil || !reflect.DeepEqual(got, report) || len(body) > protocol.MaxBodyBytes {
			t.Errorf("a report of %d bytes was read back differently, or is too long: %v", len(body), err)
		}
		for n := 1; n < len(body); n += 97 {
			e.Add(protocol.Response{Tag: telemetryTag5, Body: body[:n]})
			if new(Decoder).Decode(e.Finish(nil), func(protocol.Message) {}) == nil {
				t.Fatalf("its first %d bytes were taken for a report", n)
			}
		}
	}
}
