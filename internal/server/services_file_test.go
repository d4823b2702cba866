package server

import (
	"slices"
	"testing"

	"github.com/keelwright/keelwright/internal/protocol"
)

func TestAnAcceptorTakesAnothersWordForAServiceUnlessItIsRevoked(t *testing.T) {
	file := &servicesFile{keys: map[string]string{"port": "seen here", "reissued": "revoked"}}
	revoked := func(_, key string) bool { return key == "revoked" }
	for _, told := range []protocol.MetService{{Name: "late", Key: "told"}, {Name: "gone", Key: "revoked"}, {Name: "port", Key: "told"}, {Name: "reissued", Key: "told"}} {
		if kept := file.adopt(told, revoked); kept == (told.Name == "gone") {
			t.Errorf("whether %+v is kept is %t", told, kept)
		}
	}
	want := []protocol.MetService{{Name: "late", Key: "told"}, {Name: "port", Key: "seen here"}, {Name: "reissued", Key: "told"}}
	if got := file.met(revoked); !slices.Equal(got, want) || !file.changed.Load() {
		t.Errorf("it would pass on %v, and whether it will save that is %t", got, file.changed.Load())
	}
}
