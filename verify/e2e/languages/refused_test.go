package languages

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// named returns the roles whose names a format gives for some languages.
func (w *world) named(format string, languages ...string) (found []*role) {
	for _, r := range w.roles {
		if slices.ContainsFunc(languages, func(language string) bool { return r.name == fmt.Sprintf(format, language) }) {
			found = append(found, r)
		}
	}
	return found
}

// restartAlone starts the programs whose libraries need no agent for that, and returns once they take requests.
func (w *world) restartAlone() {
	for _, r := range w.named("%s", "typescript", "python") {
		w.kill(r)
		var err error
		r.Process, err = r.start()
		w.check(err)
		w.eventually(r.name+" takes requests", func() bool {
			status, _ := w.plainly(r.name, action{Do: "echo"})
			return status == http.StatusOK
		})
	}
}

// plainly runs an action in a request with no ticket.
func (w *world) plainly(language string, a action) (status int, reply string) {
	url, script := w.url(language, "/script"), encode([]action{a})
	status, reply, _ = send(w.Context(), freshConnections, http.MethodPost, url, script)
	return status, reply
}

// untilAdmitted restarts those programs with no agent, which is then away for some seconds. Each is sent a request
// meanwhile, which must not be answered until its agent is back.
func (w *world) untilAdmitted(request func(language string)) {
	w.restartAlone()
	var isAway atomic.Bool
	var requests sync.WaitGroup
	isAway.Store(true)
	for _, language := range []string{"typescript", "python"} {
		requests.Go(func() {
			if request(language); isAway.Load() {
				w.Errorf("%s answered before any agent had admitted its database", language)
			}
		})
	}
	time.Sleep(2500 * time.Millisecond)
	isAway.Store(false)
	w.revive()
	requests.Wait()
}

// The controls are the same writes before the refusal, after its repair, and once an admitted agent has gone.
func TestARefusedDatabaseTakesNoOrdinaryWriteInAnyLanguage(t *testing.T) {
	w, libraries, taken := newWorld(t), languages[1:], []string{}
	write := func(when string, want int) {
		if want == http.StatusOK {
			taken = append(taken, when)
		}
		for _, language := range libraries {
			if status, reply := w.plainly(language, action{Do: "add", Text: when}); status != want {
				t.Errorf("%s, %s answered a plain write with status %d and %.200q", when, language, status, reply)
			}
		}
	}
	exchangeIdentities := func() { // or change them back
		for _, language := range libraries {
			_, err := w.db.Exec(`UPDATE ` + language + `.keelwright_floor
				SET below = set_byte(below, 7, get_byte(below, 7) # 1) WHERE series = 'identity'`)
			w.check(err)
		}
	}
	agents := w.named("%s's agent", libraries...)
	write("at first", http.StatusOK)

	exchangeIdentities()
	for _, agent := range agents {
		select {
		case <-agent.Done():
		case <-time.After(patience):
			t.Fatalf("%s is still running", agent.name)
		}
	}
	w.kill(agents...)
	write("once refused", http.StatusInternalServerError)
	w.restartAlone()
	write("after a restart", http.StatusInternalServerError)

	exchangeIdentities()
	w.revive()
	write("once admitted again", http.StatusOK)
	w.kill(agents...)
	write("with no agent", http.StatusOK)
	w.untilAdmitted(func(language string) {
		if status, reply := w.plainly(language, action{Do: "add", Text: "at first"}); status != http.StatusOK {
			t.Errorf("%s answered a write that had waited with status %d and %.200q", language, status, reply)
		}
	})

	for _, language := range libraries {
		var got string
		w.check(w.db.QueryRow(`SELECT string_agg(k, ', ' ORDER BY k) FROM ` + language + `.counts`).Scan(&got))
		if want := strings.Join(taken, ", "); got != want {
			t.Errorf("%s has the rows %q, and should have %q", language, got, want)
		}
	}
}
