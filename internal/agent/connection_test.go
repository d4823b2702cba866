package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"

	"github.com/keelwright/keelwright"
	"github.com/keelwright/keelwright/internal/protocol"
)

// A restartingService answers from whichever volume it was last started on.
type restartingService struct {
	sync.Mutex
	identity  string
	committed bool
	prepares  int
}

func (s *restartingService) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var call struct{ Fresh string }
	_ = json.NewDecoder(r.Body).Decode(&call)
	s.Lock()
	defer s.Unlock()
	if s.identity == "" {
		s.identity = call.Fresh
	}
	if r.URL.Path == "/prepare" {
		s.prepares++
	}
	s.committed = s.committed || r.URL.Path == "/commit" || r.URL.Path == "/forget"
	state := map[bool]string{true: "committed", false: "new"}[s.committed]
	fmt.Fprintf(w, `{"identity": %q, "state": %q, "vote": "prepared"}`, s.identity, state)
}

func TestAServiceThatRestartsOnOtherDataIsCheckedBeforeItGetsWork(t *testing.T) {
	t.Parallel()
	for _, volume := range []string{"its own", "an empty one", "a backup"} {
		for i := range 4 {
			keepsAlive, hasCommitted := i%2 == 0, i < 2
			service := new(restartingService)
			server := httptest.NewServer(service)
			t.Cleanup(server.Close)
			server.Config.SetKeepAlivesEnabled(keepsAlive)
			s := must(newCheckedStore(server.URL))
			must(s.Identity(t.Context(), 7))
			_ = s.Confirm(t.Context(), somePart) // as a participant does first
			err := s.Forget(t.Context(), []keelwright.Epoch{{Series: uint64(protocol.MarkSeries(1)), Number: 1}})
			if hasCommitted {
				s.mark.Store(nil) // so that the commit alone shows the loss
				err = errors.Join(err, s.Commit(t.Context(), somePart))
			}
			if err != nil {
				t.Fatal(err)
			}

			service.Lock()
			if service.committed = volume == "its own"; volume == "an empty one" {
				service.identity = ""
			}
			service.Unlock()
			server.CloseClientConnections()

			err = s.Prepare(t.Context(), keelwright.Request{Part: somePart})
			server.Close()
			refused, rechecked := errors.Is(err, keelwright.ErrWrongStore), s.restarts.Load() > 0
			if refused != (volume == "an empty one") || refused != (service.prepares == 0) || rechecked != (volume == "a backup") {
				t.Errorf("on %s, Prepare = %v, %d calls arrive, and whether the store is checked again is %t", volume, err, service.prepares, rechecked)
			}
		}
	}
}
