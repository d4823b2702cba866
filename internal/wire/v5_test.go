package wire_test

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
	"github.com/keelwright/keelwright/internal/wire"
)

func encode5(messages ...protocol.Message) []byte {
	var e wire.Encoder
	e.SetVersion(protocol.Version5)
	for _, m := range messages {
		e.Add(m)
	}
	return e.Finish(nil)
}

func record(m protocol.Message) []byte {
	var e wire.Encoder
	e.AddRecord(m)
	return e.Finish(nil)
}

// Each line of the file is a message's type, and an envelope that release 3970b333 made of it.
func TestWhatTheEarlierReleaseWroteIsPassedOnUnchanged(t *testing.T) {
	file, err := os.ReadFile("testdata/v5.txt")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(file)) {
		name, want, _ := strings.Cut(strings.TrimSpace(line), " ")
		envelope, _ := hex.DecodeString(want)
		read, err := decode(envelope)
		if err != nil || len(read) != 1 || reflect.TypeOf(read[0]).Name() != name {
			t.Errorf("a %s was read as %#v, %v", name, read, err)
			continue
		}
		passed, err := decode(encode(read...))
		if got := hex.EncodeToString(encode5(passed...)); err != nil || got != want {
			t.Errorf("after version 6 a %s is\n%s, %v; want\n%s", name, got, err, want)
		}
	}
}

// So a disk stays readable for the earlier release unless that would lose something.
func TestARecordIsInVersion5IfAndOnlyIfThatHasRoomForIt(t *testing.T) {
	for _, m := range samples {
		if _, isRun := m.(protocol.Run); isRun {
			continue // it is saved as its proposals; see run_test.go
		}
		whole, _ := decode(record(m))
		if len(whole) != 1 {
			t.Fatalf("a %T was saved as %+v", m, whole)
		}
		in5, err := decode(encode5(whole...))
		if err != nil {
			t.Fatalf("a %T cannot be read in version 5: %v", m, err)
		}
		fits := reflect.DeepEqual(in5, whole)
		if is5 := wire.VersionOf(record(m)) == protocol.Version5; is5 != fits {
			t.Errorf("%#v is saved in version %d, and version 5 makes it %#v", m, wire.VersionOf(record(m)), in5)
		}
		if _, explains := reflect.TypeOf(m).FieldByName("Why"); !explains && !reflect.DeepEqual(whole[0], m) {
			t.Errorf("%#v was saved as %#v", m, whole[0])
		}
	}
}

func TestVersion5HasASentenceForEachOfItsCauses(t *testing.T) {
	for _, cause := range []protocol.Cause{protocol.Paused, protocol.NoKey} {
		why := protocol.Why{Cause: cause, Service: "port", Reason: "in any words"}
		read, err := decode(encode5(protocol.Vote{Cause: cause}, protocol.Refusal{Why: why}))
		if err != nil || read[0].(protocol.Vote).Cause != cause || read[1].(protocol.Refusal).Why.Cause != cause {
			t.Errorf("cause %d was read as %#v, %v", cause, read, err)
		}
	}
}

// That release counts no lost disk in ballot 0, and must still be able to open the log.
func TestTheEarlierReleaseTakesAMemberThatIsLeftOutForALostDisk(t *testing.T) {
	saved := record(protocol.SeriesRecord{Series: seriesWithout2})
	if wire.VersionOf(saved) != protocol.Version5 {
		t.Error("the series is not saved in version 5")
	}
	for incarnation, named := range map[uint64]bool{1: true, 3: true, 5: false, 7: false} {
		if bytes.Contains(saved, binary.LittleEndian.AppendUint64(nil, incarnation)) != named {
			t.Errorf("whether it names incarnation %d is not %t: %x", incarnation, named, saved)
		}
	}
}
