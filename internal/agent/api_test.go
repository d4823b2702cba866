package agent

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/keelwright/keelwright"
	pb "github.com/keelwright/keelwright/api/keelwright/v1"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/store/embedded"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A rig is a cluster of real acceptors, with the service "yard" running and "absent" not.
type rig struct {
	*localcluster.Cluster
	prepares atomic.Int64
	release  chan struct{} // ends a prepare of "wait"
}

func (r *rig) yard(_ context.Context, _ *embedded.Tx, req keelwright.Request) error {
	r.prepares.Add(1)
	if reason, ok := bytes.CutPrefix(req.Payload, []byte("decline ")); ok {
		return keelwright.Decline("%s", reason)
	}
	if string(req.Payload) == "wait" {
		<-r.release
	}
	return nil
}

func newRig(t *testing.T) *rig {
	t.Setenv("GORACE", "atexit_sleep_ms=0")
	dir := t.TempDir()
	r := &rig{release: make(chan struct{}, 1)}
	r.Cluster = must(localcluster.Start(t.Context(), localcluster.Config{
		Binary: must(localcluster.Build(dir)), Dir: dir + "/cluster", Services: []string{"yard", "absent"},
	}))
	db := must(embedded.Open(dir+"/yard", r.yard))
	served := make(chan error)
	go func() { served <- keelwright.Serve(t.Context(), r.Service("yard"), db) }()
	t.Cleanup(func() {
		if err := errors.Join(<-served, db.Close(), r.Stop()); err != nil {
			t.Error(err)
		}
	})
	if err := r.Await(t.Context(), "yard"); err != nil {
		t.Fatal(err)
	}
	return r
}

// agent serves the API for the length of a test, and returns its URL.
func (r *rig) agent(t *testing.T) string {
	client := must(keelwright.Dial(t.Context(), r.Client()))
	ln := must(net.Listen("tcp", "127.0.0.1:0"))
	served := make(chan error)
	go func() { served <- ServeAPI(t.Context(), ln, client, slog.Default()) }()
	t.Cleanup(func() {
		if err := errors.Join(<-served, client.Close()); err != nil {
			t.Error(err)
		}
	})
	return "http://" + ln.Addr().String()
}

// A caller uses the API, and fails its test at any answer that it did not expect.
type caller struct {
	*testing.T
	api pb.TransactionServiceClient
}

func viaJSON(t *testing.T, url string) caller {
	return caller{t, pb.NewTransactionServiceClient(plainClient(t, false), url, connect.WithProtoJSON())}
}

func viaGRPC(t *testing.T, url string) caller {
	return caller{t, pb.NewTransactionServiceClient(plainClient(t, true), url, connect.WithGRPC())}
}

func plainClient(t *testing.T, http2 bool) *http.Client {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP1(!http2)
	transport.Protocols.SetUnencryptedHTTP2(http2)
	context.AfterFunc(t.Context(), transport.CloseIdleConnections)
	return &http.Client{Transport: transport}
}

func request(service, payload string) *pb.BeginRequest {
	return &pb.BeginRequest{Ops: []*pb.Op{{Service: service, Content: &pb.Op_Payload{Payload: []byte(payload)}}}}
}

func (c caller) begin(service, payload string) string {
	return must(c.api.Begin(c.Context(), request(service, payload))).Id
}

func (c caller) submit(id string, want pb.Answer) *pb.SubmitResponse {
	c.Helper()
	req := &pb.SubmitRequest{Id: id}
	if want == pb.Answer_ANSWER_UNKNOWN {
		req.Wait = durationpb.New(200 * time.Millisecond)
	}
	r, err := c.api.Submit(c.Context(), req)
	if r.GetAnswer() != want {
		c.Errorf("Submit = %v, %v, want %v", r, err, want)
	}
	return r
}

func (c caller) lookup(id string, want pb.Outcome) {
	c.Helper()
	req := &pb.LookupRequest{Id: id}
	if want == pb.Outcome_OUTCOME_UNKNOWN {
		req.Wait = durationpb.New(50 * time.Millisecond)
	}
	if r, err := c.api.Lookup(c.Context(), req); r.GetOutcome() != want {
		c.Errorf("Lookup = %v, %v, want %v", r, err, want)
	}
}

func TestAPI(t *testing.T) {
	r := newRig(t)
	t.Run("the five answers in JSON", func(t *testing.T) { fiveAnswers(r, viaJSON(t, r.agent(t))) })
	t.Run("the five answers in gRPC", func(t *testing.T) { fiveAnswers(r, viaGRPC(t, r.agent(t))) })

	t.Run("repeats anywhere agree, and do not repeat the work", func(t *testing.T) {
		c, other := viaJSON(t, r.agent(t)), viaJSON(t, r.agent(t))
		id, before := c.begin("yard", "ok"), r.prepares.Load()
		var wg sync.WaitGroup
		for range 8 {
			wg.Go(func() { c.submit(id, pb.Answer_ANSWER_COMMITTED) })
		}
		wg.Wait()
		c.submit(id, pb.Answer_ANSWER_COMMITTED)
		other.submit(id, pb.Answer_ANSWER_COMMITTED)
		if n := r.prepares.Load() - before; n != 1 {
			t.Errorf("the handler ran %d times", n)
		}
	})

	t.Run("an agent that lacks the transaction settles it for good", func(t *testing.T) {
		c, other := viaJSON(t, r.agent(t)), viaJSON(t, r.agent(t))
		id := c.begin("yard", "ok")
		other.submit(id, pb.Answer_ANSWER_ABORTED)
		c.submit(id, pb.Answer_ANSWER_ABORTED)
	})

	t.Run("a browser is turned away, even from the agent's own origin", func(t *testing.T) {
		url := r.agent(t)
		req := must(http.NewRequest(http.MethodPost, url+pb.TransactionServiceBeginProcedure, strings.NewReader(`{"ops": [{"service": "yard"}]}`)))
		req.Header = http.Header{"Content-Type": {"application/json"}, "Origin": {url}}
		resp := must(plainClient(t, false).Do(req))
		defer resp.Body.Close()
		if body := must(io.ReadAll(resp.Body)); resp.StatusCode != http.StatusForbidden {
			t.Errorf("%s: %s", resp.Status, body)
		}
		// A GET has no Origin, so no call may answer one.
		for _, procedure := range []string{pb.TransactionServiceBeginProcedure, pb.TransactionServiceSubmitProcedure, pb.TransactionServiceLookupProcedure} {
			resp := must(plainClient(t, false).Get(url + procedure + "?connect=v1&encoding=json&message={}"))
			if resp.Body.Close(); resp.StatusCode != http.StatusMethodNotAllowed {
				t.Errorf("GET %s: %s", procedure, resp.Status)
			}
		}
	})

	t.Run("the largest transaction fits in JSON", func(t *testing.T) {
		req := new(pb.BeginRequest)
		for i := range keelwright.MaxServices {
			req.Ops = append(req.Ops, request(fmt.Sprint("s", i), strings.Repeat("x", keelwright.MaxPayloadBytes)).Ops...)
		}
		must(viaJSON(t, r.agent(t)).api.Begin(t.Context(), req))
	})

	t.Run("what is begun is bounded, and an answer makes room", func(t *testing.T) {
		client := must(keelwright.Dial(t.Context(), r.Client()))
		defer client.Close()
		s := newTransactions(client)
		s.begun.room = 3 * overheadBytes
		c := caller{t, s}
		id := c.begin("yard", "ok")
		if _, err := s.Begin(t.Context(), request("yard", "ok")); connect.CodeOf(err) != connect.CodeResourceExhausted {
			t.Errorf("Begin = %v, want it to lack room", err)
		}
		c.submit(id, pb.Answer_ANSWER_COMMITTED)
		c.begin("yard", "ok")
	})

	t.Run("with no majority, what may have been sent is never refused", func(t *testing.T) {
		c, other := viaJSON(t, r.agent(t)), viaJSON(t, r.agent(t))
		sent, unsent := c.begin("yard", "wait"), c.begin("yard", "ok")
		c.submit(sent, pb.Answer_ANSWER_UNKNOWN)
		for _, p := range r.Acceptors {
			p.Kill()
		}
		r.release <- struct{}{}
		var err error
		for giveUp := time.Now().Add(time.Minute); err == nil && time.Now().Before(giveUp); time.Sleep(20 * time.Millisecond) {
			_, err = c.api.Begin(t.Context(), request("yard", "ok"))
		}
		if connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("Begin = %v, want it unavailable", err)
		}
		c.submit(sent, pb.Answer_ANSWER_UNKNOWN)
		other.submit(sent, pb.Answer_ANSWER_UNKNOWN)
		if r := c.submit(unsent, pb.Answer_ANSWER_REFUSED); r.GetCause() != pb.Cause_CAUSE_NO_QUORUM {
			t.Errorf("refused as %v", r)
		}
	})
}

func fiveAnswers(r *rig, c caller) {
	id := c.begin("yard", "ok")
	c.submit(id, pb.Answer_ANSWER_COMMITTED)
	c.lookup(id, pb.Outcome_OUTCOME_COMMITTED)

	id = c.begin("yard", "decline full\xff")
	if got := c.submit(id, pb.Answer_ANSWER_ABORTED); got.GetCause() != pb.Cause_CAUSE_DECLINED || got.Service != "yard" || got.Reason != "full\uFFFD" {
		c.Errorf("aborted as %v", got)
	}
	c.lookup(id, pb.Outcome_OUTCOME_ABORTED)

	// If an acceptor stalls for 15 ms with the first copy, a second is sent, and then only an abort is certain.
	var got *pb.SubmitResponse
	for try := 0; try == 0 || try < 3 && got.GetAnswer() == pb.Answer_ANSWER_ABORTED; try++ {
		id = c.begin("absent", "ok")
		got = must(c.api.Submit(c.Context(), &pb.SubmitRequest{Id: id}))
	}
	if got.GetAnswer() != pb.Answer_ANSWER_REFUSED || got.GetCause() != pb.Cause_CAUSE_UNREACHABLE || got.Service != "absent" || got.RetryAfter.AsDuration() <= 0 {
		c.Errorf("refused as %v", got)
	}
	c.submit(id, pb.Answer_ANSWER_REFUSED) // the first reply may have been lost
	c.lookup(id, pb.Outcome_OUTCOME_ABORTED)

	c.submit(c.begin("misspelt", "ok"), pb.Answer_ANSWER_INVALID)
	c.submit("not an id", pb.Answer_ANSWER_INVALID)
	if _, err := c.api.Begin(c.Context(), new(pb.BeginRequest)); connect.CodeOf(err) != connect.CodeInvalidArgument {
		c.Errorf("Begin with no ops = %v", err)
	}

	id = c.begin("yard", "wait")
	c.submit(id, pb.Answer_ANSWER_UNKNOWN)
	c.lookup(id, pb.Outcome_OUTCOME_UNKNOWN)
	r.release <- struct{}{}
	c.submit(id, pb.Answer_ANSWER_COMMITTED)
}

func TestAnExpiredOutcomeIsUnknown(t *testing.T) {
	if r := answer(&keelwright.UnknownError{Err: keelwright.ErrExpired}); r.Answer != pb.Answer_ANSWER_UNKNOWN || !r.Expired {
		t.Error(r)
	}
}

// With an acceptor away, an id alone cannot be settled while its first service is down.
func TestSubmittingAgainEndsTheWaitOfALookup(t *testing.T) {
	r := newRig(t)
	r.Acceptors[2].Kill()
	c, other := viaJSON(t, r.agent(t)), viaJSON(t, r.agent(t))
	begun := must(c.api.Begin(t.Context(), &pb.BeginRequest{Ops: []*pb.Op{{Service: "absent"}, {Service: "yard"}}, Copy: true}))
	other.submit(begun.Id, pb.Answer_ANSWER_UNKNOWN) // the control
	if got, err := other.api.Submit(t.Context(), &pb.SubmitRequest{Id: begun.Id, Copy: begun.Copy}); got.GetAnswer() != pb.Answer_ANSWER_ABORTED {
		t.Errorf("Submit = %v, %v, want it aborted", got, err)
	}
	c.submit(begun.Id, pb.Answer_ANSWER_ABORTED)
}
