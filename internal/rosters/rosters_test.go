package rosters

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/protocol/paxos"
)

// fullEpoch has commits of five services out of 400, of which the acceptor has missed every tenth.
func fullEpoch() (in *paxos.Instances, committed []protocol.Digest, want []Commit) {
	in = new(paxos.NewInstances(nil))
	for n := range 2048 {
		sum := sha256.Sum256(fmt.Append(nil, n))
		committed = append(committed, protocol.Digest(sum[:]))
	}
	slices.SortFunc(committed, protocol.Digest.Compare)
	want = make([]Commit, len(committed))
	for n, d := range committed {
		for i := 0; i < 5 && n%10 != 0; i++ {
			want[n].Services = append(want[n].Services, fmt.Sprint("service-", (n*7+i*83)%400))
		}
		if want[n].Services != nil {
			in.Accept(d, protocol.Proposal{Votes: protocol.Votes{Services: want[n].Services}})
		}
	}
	return in, committed, want
}

func TestARecordHasWhatItsAcceptorKnewAndNoMore(t *testing.T) {
	in, committed, want := fullEpoch()
	want[1].Client, want[2].Client, want[2].Key, want[2].KeyService = "desk", "kiosk", "order\xff", "billing"
	want[2].Request = "digest"
	notes := AppendNote(AppendNote(nil, committed[2], "kiosk", []byte("order\xff"), "billing", []byte("digest")), committed[1], "desk", nil, "", nil)
	notes = AppendNote(notes, protocol.Digest{1}, "of no commit in the list", nil, "", nil)
	for _, begun := range []Times{{}, {time.UnixMilli(1e12), time.UnixMilli(2e12)}} {
		record := Append(nil, begun, committed, in, notes)
		if at, got, err := Decode(record, committed); err != nil || at != begun || !reflect.DeepEqual(got, want) {
			t.Errorf("a record of %v was read as of %v, with %v, or with other commits", begun, at, err)
		}
		for _, n := range []int{0, 1, 100, len(record) / 2, len(record) - 1} {
			if _, _, err := Decode(record[:n], committed); err == nil {
				t.Errorf("its first %d bytes were read", n)
			}
		}
	}
}

func TestARecordOfVersion1IsRead(t *testing.T) {
	at, got, err := Decode([]byte("\x01\x05\x01\x04yard\x01\x00"), []protocol.Digest{{}})
	if err != nil || at != (Times{Begun: time.UnixMilli(5)}) || !reflect.DeepEqual(got, []Commit{{Services: []string{"yard"}}}) {
		t.Errorf("it was read as %v, %v, %v", at, got, err)
	}
}

func TestARecordOfVersion2IsRead(t *testing.T) {
	_, got, err := Decode([]byte("\x02\x05\x06\x01\x04yard\x01\x00"+"\x00\x00\x00\x00\x00\x00\x00\x00\x04desk\x01k\x04yard"), []protocol.Digest{{}})
	if err != nil || !reflect.DeepEqual(got, []Commit{{Services: []string{"yard"}, Client: "desk", Key: "k", KeyService: "yard"}}) {
		t.Errorf("it was read as %v, %v", got, err)
	}
}

// BenchmarkCommit is all that a coordinator does for one. The other acceptors make no note.
func BenchmarkCommit(b *testing.B) {
	in, committed, _ := fullEpoch()
	var record []byte
	for b.Loop() {
		var notes []byte
		for _, d := range committed {
			notes = AppendNote(notes, d, "desk", nil, "", nil)
		}
		record = Append(record[:0], Times{}, committed, in, notes)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(committed)), "ns/commit")
	b.ReportMetric(float64(len(record))/float64(len(committed)), "bytes/commit")
}
