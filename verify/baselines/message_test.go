package baselines

import (
	"reflect"
	"testing"

	"github.com/keelwright/keelwright"
)

func TestBatchesRoundTrip(t *testing.T) {
	want := []message{
		{kind: decision, id: keelwright.ID{27: 1}, outcome: keelwright.Aborted, cause: keelwright.CauseConflict, service: "s1", ops: []keelwright.Op{}},
		{kind: submit, id: keelwright.ID{2}, retries: 3, ops: []keelwright.Op{{Service: "s2", Payload: make([]byte, 300)}, {Service: "s3", Payload: []byte{1}}}},
	}
	first := want[0].appendTo(nil)
	batch := want[1].appendTo(first)
	var got []message
	if err := decode(batch, func(m message) { got = append(got, m) }); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	for size := 1; size < len(batch); size++ {
		if err := decode(batch[:size], func(message) {}); (err == nil) != (size == len(first)) {
			t.Errorf("cut to %d bytes: %v", size, err)
		}
	}
}
