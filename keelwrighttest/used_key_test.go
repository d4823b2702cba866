package keelwrighttest_test

import (
	"bytes"
	"errors"
	"maps"
	"strings"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/keelwrighttest"
)

func TestAnotherRequestUnderAUsedKeyIsRefused(t *testing.T) {
	cluster, vessel, yard := keelwrighttest.New(t), openVessel(t), openVessel(t)
	cluster.Serve(vessel, "vessel")
	cluster.Serve(yard, "yard")
	book := func(ops ...keelwright.Op) (keelwright.Result, error) {
		return cluster.Client().Exec(patiently(t), ops, keelwright.Key("vessel", "order-1"), keelwright.ReadYourWrites())
	}
	slots, bay := keelwright.Op{Service: "vessel", Payload: []byte("3")}, keelwright.Op{Service: "yard", Payload: []byte("7")}
	first, err := book(slots, bay)
	if err != nil {
		t.Fatal(err)
	}
	if again, err := book(bay, slots); err != nil || !again.Repeated || again.ID != first.ID || !maps.EqualFunc(again.Values, first.Values, bytes.Equal) {
		t.Errorf("a true repeat of %+v gives %+v, %v", first, again, err)
	}
	for name, ops := range map[string][]keelwright.Op{
		"another payload":    {{Service: "vessel", Payload: []byte("4")}, bay},
		"exchanged payloads": {{Service: "vessel", Payload: bay.Payload}, {Service: "yard", Payload: slots.Payload}},
		"a service fewer":    {slots},
	} {
		result, err := book(ops...)
		unknown, _ := errors.AsType[*keelwright.UnknownError](err) // any other error says that the key is free
		if unknown == nil || !strings.Contains(err.Error(), "another request") || unknown.ID != (keelwright.ID{}) || result.Repeated {
			t.Errorf("%s gives %+v, %v", name, result, err)
		}
	}
}
