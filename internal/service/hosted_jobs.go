package service

import (
	"context"

	"github.com/keelwright/keelwright/internal/api"
	"github.com/keelwright/keelwright/internal/shard"
	"github.com/keelwright/keelwright/internal/steps"
)

// A HostedJob is the part of a [Job] that only steps, results and keys need.
type HostedJob interface {
	Run(*Host, *Job) error // on one of the pool's workers
	Report(*Host, *Job)    // and then in a turn
}

// An instructionJob is a prepare whose payload is a [steps.Instruction].
type instructionJob struct{ client, result string }

func (x *instructionJob) Run(h *Host, j *Job) (err error) {
	x.result, err = h.prepare(j.ctx, j.request(), x.client)
	return err
}

func (x *instructionJob) Report(h *Host, j *Job) {
	if x.result != "" {
		h.p.machine.SetResult(j.part, x.result)
	}
}

// A Step is a call that has come through an acceptor. A stepJob embeds it beside its handler's
// context, so that both are one allocation.
type Step struct {
	Entered *OpenCall
	Service string
	Info    api.WorkInfo
	Kind    steps.Kind
	Slot    shard.Slot
	Data    []byte

	result api.ResultSlot
	route  steps.Route
	reply  []byte
}

// Execute does what the step asks for, in its work. It tells began of the work before it calls the store.
func (x *Step) Execute(ctx context.Context, h *Host, began func(api.Work)) (reply steps.Reply, err error) {
	w := x.Entered.Work
	err = h.p.guard(func() error {
		w.Turn.Lock()
		defer w.Turn.Unlock()
		work, err := h.begin(ctx, w, x.Service, x.Info)
		if err != nil {
			return err
		}
		if began(work); x.Kind == steps.Reserve {
			reply.Value, reply.Found, err = h.reserve(ctx, work, x.Service, string(x.Data), x.Info.Client)
			return err
		}
		if x.Slot == shard.Control {
			reply.Value, err = h.p.sharding.Obey(ctx, w, work, x.Info.Client, x.Data)
			return err
		} else if err := h.p.sharding.Fence(ctx, work, x.Slot); err != nil {
			return err
		}
		req := api.Request{Part: api.Part{Service: x.Service}, Payload: x.Data, Priority: x.Info.Priority}
		err = work.Call(ctx, api.WithResultSlot(req, &x.result))
		reply.Value = x.result.Value
		return err
	})
	return reply, err
}

// SetReply keeps the step's reply, also for any repeat of the request.
func (x *Step) SetReply(h *Host, reply steps.Reply) {
	x.reply = reply.Encode()
	x.route = h.table.Remember(x.Entered, x.reply)
}

// Report sends the reply.
func (x *Step) Report(h *Host, _ *Job) { h.machine.Respond(x.route, x.reply) }

// A releaseJob discards work that its client has given up.
type releaseJob struct {
	work  *openWork
	route steps.Route
}

func (x *releaseJob) Run(h *Host, _ *Job) error {
	h.discard(x.work)
	return nil
}

func (x *releaseJob) Report(h *Host, _ *Job) { h.machine.Respond(x.route, steps.Reply{}.Encode()) }
