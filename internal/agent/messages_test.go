package agent

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/keelwright/keelwright/internal/agent/reference"
	"github.com/keelwright/keelwright/internal/agent/stream"
)

// Each message is a wait for a process that may be busy, while the part keeps a connection and its locks.
func TestAPartTakesOneMessageForEachStatementAndThreeMore(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	relay := must(net.Listen("unix", h.config.Socket+"2"))
	defer relay.Close()
	var mu sync.Mutex
	var heard []string
	go func() {
		library, agent := must(relay.Accept()), must(net.Dial("unix", h.config.Socket))
		go io.Copy(agent, library)
		for lines := bufio.NewScanner(agent); lines.Scan(); fmt.Fprintln(library, lines.Text()) {
			mu.Lock()
			heard = append(heard, fmt.Sprintf("%.80s", lines.Text()))
			mu.Unlock()
		}
	}()
	part := []string{"BEGIN", insert("a"), insert("b"), "COMMIT"}
	reply := reference.Open(t.Context(), relay.Addr().String(), h.pool, nil).Do(stream.Request{Op: "run", ReadYourWrites: true}, statements(new(string), part...))
	mu.Lock()
	defer mu.Unlock()
	const ofTheClient = 4 // the replies to hello and run, the try and the announce
	if reply.Error != nil || len(heard)-ofTheClient != 2+3 {
		t.Errorf("the error is %v, and the library was sent:\n%s", reply.Error, strings.Join(heard, "\n"))
	}
	h.want("ab")
}

// The statement catches the cancel of its wait, and succeeds. The library has gone on by the time that the store objects.
func TestAResultThatTheStoreDistrustsCannotDecline(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	holder := must(h.db.Begin())
	defer holder.Rollback()
	must(holder.Exec(insert("a")))
	reply := h.library.Do(stream.Request{Op: "run"}, func(s *reference.Scope) error {
		if _, _, err := s.Conn().Query(`DO $$BEGIN ` + insert("a") + `; EXCEPTION WHEN query_canceled THEN NULL; END$$`); err != nil {
			return err
		}
		return reference.Decline("sold out")
	})
	if reply.Error == nil || reply.Error.Cause != "conflict" {
		t.Errorf("the error is %+v, and should be a conflict", reply.Error)
	}
}

// The library has told the application that its BEGIN or COMMIT succeeded.
func TestAQueryThatNobodyWaitsForFailsItsScopeIfItHadAnythingToSay(t *testing.T) {
	fewAtOnce(t)
	h := newHosted(t)
	h.start()
	for _, script := range [][]string{{insert("a"), insert("b")}, {insert("a"), "BEGIN", "SELECT 1 / 0", "COMMIT"}} {
		err := h.exec(func(s *reference.Scope) error {
			conn, last := s.Conn(), len(script)-1
			for _, statement := range script[:last] {
				_, _, _ = conn.Query(statement)
			}
			conn.Tell(script[last])
			return nil
		})
		if !strings.Contains(fmt.Sprint(err), "did not wait") {
			t.Errorf("after %q, Exec = %v", script, err)
		}
		h.want("")
	}
}
