//go:build linux

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/keelwright/keelwright"
)

// A node named in settings.Agents does not use the SDK. It speaks HTTP, as docs/guides/agent-http.md has it,
// with an agent that is a node of its own, and fails on its own.
const agentSuffix = "-agent"

func socketOf(node string) string { return node + ".sock" }

func (r *rig) agentArguments(node string) []string {
	if r.Stores[node] == library {
		return []string{"agent", "--socket", socketOf(node), "--client", "cluster/client.toml", "--service", serviceProfile(node),
			"--postgres", postgreSQL.source(home(r.dir, node))}
	}
	if _, ok := r.Stores[node]; ok {
		return []string{"agent", "--service", serviceProfile(node), "--url", "unix:" + socketOf(node)}
	}
	return []string{"agent", "--client", "cluster/client.toml", "--listen", "unix:" + socketOf(node)}
}

type httpPart struct {
	Tx      keelwright.ID `json:"tx"`
	Service string        `json:"service"`
}

// serveHTTP offers a store as the six endpoints.
func serveHTTP(ctx context.Context, service string, w *watched) error {
	os.Remove(socketOf(service)) // left by a kill, if it exists
	ln, err := net.Listen("unix", socketOf(service))
	if err != nil {
		return err
	}
	server := &http.Server{Handler: http.HandlerFunc(func(rw http.ResponseWriter, req *http.Request) {
		if reply, err := w.endpoint(req); err != nil {
			http.Error(rw, err.Error(), http.StatusInternalServerError)
		} else {
			json.NewEncoder(rw).Encode(reply) // the agent may have given up
		}
	})}
	go server.Serve(ln)
	<-ctx.Done()
	return server.Shutdown(context.Background())
}

func (w *watched) endpoint(req *http.Request) (reply map[string]any, err error) {
	var in struct {
		httpPart
		keelwright.Register
		Payload, Roster []byte
		Fresh           string
		Floors          []struct {
			Series string
			Epoch  uint32
		}
	}
	if err := json.NewDecoder(req.Body).Decode(&in); err != nil {
		return nil, err
	}
	ctx, part := req.Context(), keelwright.Part(in.httpPart)
	reply = map[string]any{}
	switch req.URL.Path {
	case "/prepare":
		err = w.Prepare(ctx, keelwright.Request{Part: part, Payload: in.Payload, Roster: in.Roster})
		for vote, target := range map[string]error{
			prepared: nil, "conflict": keelwright.ErrConflict, "forgotten": keelwright.ErrForgotten, "declined": keelwright.ErrDeclined,
			"vetoed": keelwright.ErrVetoed,
		} {
			if errors.Is(err, target) {
				reply["vote"], reply["reason"] = vote, declineReason(parseOrder(string(in.Payload)).work)
			}
		}
		if reply["vote"] != nil {
			err = nil
		}
	case "/commit":
		reply["state"] = "committed"
		if err = w.Commit(ctx, part); errors.Is(err, keelwright.ErrLost) {
			reply["state"], err = "lost", nil
		}
	case "/recover":
		var r keelwright.Record
		r, err = w.Recover(ctx, part, in.Register)
		reply["state"] = map[keelwright.PartState]string{
			keelwright.PartHeld: "held", keelwright.PartCommitted: "committed", keelwright.PartVetoed: "vetoed",
		}[r.State]
		reply["roster"], reply["promised"], reply["accepted"] = append([]byte{}, r.Roster...), r.Register.Promised, r.Register.Accepted
		if errors.Is(err, keelwright.ErrForgotten) {
			reply["state"], err = "forgotten", nil
		}
	case "/abort":
		err = w.Abort(ctx, part)
	case "/held":
		var parts []keelwright.Part
		parts, err = w.Held(ctx)
		held := []httpPart{}
		for _, p := range parts {
			held = append(held, httpPart(p))
		}
		reply["held"] = held
	case "/state":
		switch err = w.Confirm(ctx, part); {
		case err == nil:
			reply["state"] = "committed"
		case errors.Is(err, keelwright.ErrConflict):
			reply["state"], err = "held", nil
		case errors.Is(err, keelwright.ErrLost):
			reply["state"], err = "new", nil
		case errors.Is(err, keelwright.ErrForgotten):
			reply["state"], err = "forgotten", nil
		}
	case "/identity":
		var identity uint64
		_, err = fmt.Sscanf(in.Fresh, "%x", &identity)
		must(err)
		identity, err = w.Identity(ctx, identity)
		reply["identity"] = fmt.Sprintf("%016x", identity)
	case "/forget":
		var floors []keelwright.Epoch
		for _, f := range in.Floors {
			floor := keelwright.Epoch{Number: f.Epoch}
			_, err := fmt.Sscanf(f.Series, "%x", &floor.Series) // as in an id
			must(err)
			floors = append(floors, floor)
		}
		err = w.Forget(ctx, floors)
	}
	if err = errors.Join(err, w.Sync(ctx)); err == nil && reply["vote"] == prepared {
		w.record.add(event{Kind: voted, Tx: part.Tx.String(), Result: prepared})
	}
	return reply, err
}

func dialAgent(node string) *http.Client {
	return &http.Client{Transport: &http.Transport{
		MaxIdleConnsPerHost: 256,
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socketOf(node))
		},
	}}
}

type agentReply struct {
	ID, Answer, Outcome string
	Expired             bool
}

// call returns an empty reply after any failure.
func (c *client) call(method string, request map[string]any, wait time.Duration) (reply agentReply) {
	ctx, cancel := context.WithTimeout(context.Background(), wait)
	defer cancel()
	body, err := json.Marshal(request)
	must(err)
	req, err := http.NewRequestWithContext(ctx, "POST", "http://localhost/keelwright.v1.TransactionService/"+method, bytes.NewReader(body))
	must(err)
	req.Header.Set("Content-Type", "application/json")
	resp, err := c.agent.Do(req)
	if err != nil {
		return agentReply{}
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusOK || json.NewDecoder(resp.Body).Decode(&reply) != nil {
		return agentReply{}
	}
	return reply
}

// lookUpByAgent repeats its Lookup until it has an answer.
func (c *client) lookUpByAgent(ctx context.Context, id keelwright.ID) {
	for ; ctx.Err() == nil; sleep(ctx, 200*time.Millisecond) {
		e := event{Kind: lookedUp, Tx: id.String(), Since: now()}
		reply := c.call("Lookup", map[string]any{"id": id}, longWait)
		e.Result = cmp.Or(strings.ToLower(strings.TrimPrefix(reply.Outcome, "OUTCOME_")), unknown)
		if c.record.add(e); e.Result != unknown {
			return
		}
	}
}

// bookByAgent repeats its Submit until it has an answer, and sometimes once more.
func (c *client) bookByAgent(ctx context.Context, work string, ops []keelwright.Op, wait time.Duration, random *rand.Rand) {
	var list []map[string]any
	for _, op := range ops {
		list = append(list, map[string]any{"service": op.Service, "payload": op.Payload})
	}
	since := now()
	id, err := keelwright.ParseID(c.call("Begin", map[string]any{"ops": list}, longWait).ID)
	if err != nil {
		return // "after an error nothing has happened"
	}
	c.began(id, work, ops, since)
	if c.Habits.leavesUnsent(random) {
		c.lookUpByAgent(ctx, id)
	}
	for ; ; wait = c.Habits.patience(random) {
		e := event{Kind: told, Tx: id.String(), Since: now(), Result: unknown}
		if reply := c.call("Submit", map[string]any{"id": id}, wait); reply.Expired {
			e.Result = expired
		} else if reply.Answer != "" {
			e.Result = strings.ToLower(strings.TrimPrefix(reply.Answer, "ANSWER_"))
			e.Cause = "given by the agent"
		}
		c.record.add(e)
		if sleep(ctx, 200*time.Millisecond); ctx.Err() != nil || e.Result != unknown && random.IntN(10) > 0 {
			return
		}
	}
}
