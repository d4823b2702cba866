//go:build etcd

// These tests need root, etcd and nftables. scripts/test provides them, and sets the tag.

package lab

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/verify/lab/history"
)

// Nobody may answer for a coordinator while its lease lasts, and somebody must afterwards.
func TestEtcdCoordinatorsTakeOver(t *testing.T) {
	t.Parallel()
	for _, do := range []string{"kill", "pause", "cut"} {
		t.Run(do, func(t *testing.T) {
			t.Parallel()
			// The slow service makes sure that locks are held when the fault comes.
			s := baseline(t, "2pc-etcd", "13s", `
				{at = "0.5s", for = "0.5s", do = "slow", target = ["service:0"], by = "400ms"},
				{at = "0.9s", for = "11s", do = "`+do+`", target = ["acceptor:0"]}`)
			s.Network.Loss = 0
			out := t.TempDir()
			r, err := Run(t.Context(), s, Options{Out: out})
			if err != nil {
				t.Fatal(err)
			}
			// If etcd lost its leader too, an election and a lease together can outlast P4's bound.
			for _, v := range r.Violations {
				if v.Promise != "P4" {
					t.Errorf("%s: %s", v.Name, v.Detail)
				}
			}
			if r.Lock.Max < 1000 || r.Lock.Max > 10000 || r.Unsettled > 0 || r.Seconds[10].Failed > 0 {
				t.Errorf("want locks that outlast a lease but not the fault:\n%s", r.Summary())
			}
			log, err := os.ReadFile(filepath.Join(out, "logs", "acceptor-0.log"))
			if do == "pause" && !strings.Contains(string(log), "its lease ran out") {
				t.Errorf("the coordinator woke, and did not notice that it had been replaced (%v)", err)
			}
		})
	}
}

func TestEtcdUnderLossIsMetered(t *testing.T) {
	t.Parallel()
	s := baseline(t, "2pc-etcd", "2s", "")
	s.Network.Loss = 0.02
	r, out := mustHold(t, s)
	run, err := history.LoadRun(out)
	if err != nil {
		t.Fatal(err)
	}
	if c := run.Counters; c.Packets < uint64(r.Committed) || c.Bytes == 0 || c.AcceptorSyncs == 0 || c.AcceptorCPU == 0 {
		t.Errorf("the counters are %+v", c)
	}
}
