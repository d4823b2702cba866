package agent

import (
	"bytes"
	"net/http"
	"runtime"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/keelwright/keelwright"
	pb "github.com/keelwright/keelwright/api/keelwright/v1"
)

func TestCopiesCountTowardsTheBoundOnMemory(t *testing.T) {
	r := newRig(t)
	client := must(keelwright.Dial(t.Context(), r.Client()))
	defer client.Close()
	begunElsewhere := func(payload string) *pb.SubmitRequest {
		tx := must(client.Begin(t.Context(), keelwright.Op{Service: "yard", Payload: []byte(payload)}))
		return &pb.SubmitRequest{Id: tx.ID().String(), Copy: must(tx.MarshalBinary())}
	}
	agent, slow, next := newTransactions(client), begunElsewhere("wait"), begunElsewhere("next")
	agent.begun.room = len(slow.Copy) * 3 / 2
	answered := make(chan *pb.SubmitResponse, 1)
	go func() { answered <- must(agent.Submit(t.Context(), slow)) }()
	for r.prepares.Load() == 0 && len(answered) == 0 {
		time.Sleep(time.Millisecond)
	}
	if _, err := agent.Submit(t.Context(), next); connect.CodeOf(err) != connect.CodeResourceExhausted {
		t.Errorf("while another copy fills the room: %v", err)
	}
	close(r.release)
	<-answered
	if reply, err := agent.Submit(t.Context(), next); reply.GetAnswer() != pb.Answer_ANSWER_COMMITTED {
		t.Errorf("once that has been answered: %v, %v", reply, err)
	}
}

func TestDecodingARequestStaysWithinTheBoundOnMemory(t *testing.T) {
	const requests, ops = 4, 2_000_000
	url := newRig(t).agent(t) + pb.TransactionServiceBeginProcedure
	body := bytes.Repeat(must(proto.Marshal(&pb.BeginRequest{Ops: []*pb.Op{{}}})), ops)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	var callers sync.WaitGroup
	for range requests {
		callers.Go(func() { must(http.Post(url, "application/proto", bytes.NewReader(body))).Body.Close() })
	}
	callers.Wait()
	if runtime.ReadMemStats(&after); after.HeapSys > before.HeapSys+maxBegunBytes {
		t.Errorf("%d invalid requests grew the heap by %d MiB", requests, (after.HeapSys-before.HeapSys)>>20)
	}
}
