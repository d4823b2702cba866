package history

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
)

func entry(n uint32, outcome protocol.Outcome, key string, services ...string) *protocol.Try {
	return &protocol.Try{ID: protocol.ID{Epoch: protocol.Epoch{Number: n}}, Outcome: outcome, Key: []byte(key), Services: services, Took: time.Millisecond}
}

func numbers(found []Entry) (all []uint32) {
	for _, e := range found {
		all = append(all, e.ID.Epoch.Number)
	}
	return all
}

func TestSearch(t *testing.T) {
	h := New()
	declined := entry(2, protocol.Aborted, "order-1", "yard", "vessel")
	declined.Why = protocol.Why{Cause: protocol.Declined, Service: "yard", Reason: "customs"}
	for _, e := range []*protocol.Try{entry(1, protocol.Committed, "yard", "vessel"), declined, entry(3, protocol.Committed, "order-1", "yard"), entry(4, protocol.Committed, "order-12", "yard-2")} {
		h.Add(e)
		time.Sleep(time.Millisecond) // some clocks are coarse
	}
	for q, want := range map[Query][]uint32{
		{}:                          {4, 3, 2},
		{Outcome: protocol.Aborted}: {2},
		{Service: "yard"}:           {3, 2},
		{Service: "customs"}:        nil,
		{Key: "order-1"}:            {3, 2},
		{Key: "vessel"}:             nil,
		{Outcome: protocol.Committed, Service: "vessel", Key: "yard"}: {1},
	} {
		if found, _ := h.Search(q, 3); !slices.Equal(numbers(found), want) {
			t.Errorf("%+v found %v, want %v", q, numbers(found), want)
		}
	}
	found, _ := h.Search(Query{Outcome: protocol.Aborted}, 1)
	if !reflect.DeepEqual(found[0].Try, *declined) {
		t.Errorf("found %+v, want %+v", found[0], *declined)
	}
}

func TestTheLargestEntriesStayWithinTheBound(t *testing.T) {
	h := New()
	h.Add(entry(0, protocol.Aborted, "", "yard"))
	time.Sleep(time.Millisecond)
	began := time.Now()
	large := entry(0, protocol.Committed, strings.Repeat("k", 60000), slices.Repeat([]string{strings.Repeat("s", protocol.MaxNameBytes)}, protocol.MaxServices)...)
	var searches sync.WaitGroup
	for n := range uint32(8000) {
		large.ID.Epoch.Number = n
		if h.Add(large); n%1000 == 0 {
			searches.Go(func() { h.Search(Query{Service: large.Services[0]}, 100) })
		}
	}
	searches.Wait()
	held := 0
	for _, chunk := range h.commits.chunks {
		held += cap(chunk)
	}
	found, reach := h.Search(Query{Outcome: protocol.Committed}, 8000)
	if held != 16<<20 || len(found) >= 8000 || found[0].ID.Epoch.Number != 7999 {
		t.Errorf("%d bytes hold %d entries, and the newest is %v", held, len(found), found[0].ID)
	}
	if reach != found[len(found)-1].Age || reach > time.Since(began) {
		t.Errorf("it claims to reach back %v, and its oldest commit is %v old", reach, found[len(found)-1].Age)
	}
	if found, _ := h.Search(Query{Outcome: protocol.Aborted}, 10); len(found) != 1 {
		t.Errorf("the commits left %d aborts, want 1", len(found))
	}
}

func TestASlowCommitOutlastsAFloodOfQuickOnes(t *testing.T) {
	h, slow := New(), booking(0)
	slow.ID.Digest[0], slow.Took = 1, time.Second
	h.Add(slow)
	for quick := entry(1, protocol.Committed, "", slices.Repeat([]string{strings.Repeat("s", protocol.MaxNameBytes)}, protocol.MaxServices)...); !h.commits.wrapped; {
		h.Add(quick)
	}
	for _, q := range []Query{{ID: slow.ID}, {AtLeast: time.Second}} {
		if found, _ := h.Search(q, 10); len(found) != 1 || found[0].ID != slow.ID {
			t.Errorf("%+v found %v", q, numbers(found))
		}
	}
}

func booking(n int) *protocol.Try {
	return entry(uint32(n), protocol.Committed, fmt.Sprint("order-", n), "vessel-017", "yard-204", "customs-031", "billing-002", "reefer-399")
}

func BenchmarkAdd(b *testing.B) {
	h, e := New(), booking(1234567)
	b.ReportAllocs()
	for b.Loop() {
		h.Add(e)
	}
}

func BenchmarkSearchInVain(b *testing.B) {
	h := New()
	for n := 0; !h.commits.wrapped; n++ {
		h.Add(booking(n))
	}
	all, _ := h.Search(Query{}, 1<<20)
	for b.Loop() {
		h.Search(Query{Key: "order-99999999"}, 100)
	}
	b.ReportMetric(float64(len(all)), "entries")
}
