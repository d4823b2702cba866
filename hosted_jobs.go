package keelwright

import "github.com/keelwright/keelwright/internal/steps"

// A hostedJob is the part of a [job] that only steps, results and keys need.
type hostedJob interface {
	run(*hosting, *job) error // on one of the pool's workers
	report(*hosting, *job)    // and then in a turn
}

// An instructionJob is a prepare whose payload is a [steps.Instruction].
type instructionJob struct{ client, result string }

func (x *instructionJob) run(h *hosting, j *job) (err error) {
	x.result, err = h.prepare(&j.ctx, j.request, x.client)
	return err
}

func (x *instructionJob) report(h *hosting, j *job) {
	if x.result != "" {
		h.p.machine.SetResult(j.part, x.result)
	}
}

// A stepJob is a call that has come over our own link.
type stepJob struct {
	call Call
	kind steps.Kind
	data []byte
	slot resultSlot

	route steps.Route
	reply []byte
}

func (x *stepJob) run(h *hosting, j *job) error {
	call := &x.call
	ctx, w := call.scope.attach(&j.ctx), call.entered.Work
	var reply steps.Reply
	err := h.p.guard(func() error {
		w.Turn.Lock()
		defer w.Turn.Unlock()
		err := call.begin(ctx)
		switch {
		case err != nil:
		case x.kind == steps.Reserve:
			reply.Value, reply.Found, err = reserve(ctx, call.work, call.service, string(x.data))
		default:
			err = call.work.Call(ctx, Request{Part: Part{Service: call.service}, Payload: x.data, Priority: call.scope.info.Priority, result: &x.slot})
			reply.Value = x.slot.value
		}
		return err
	})
	x.reply = call.exit(reply, err).Encode()
	x.route = h.table.Remember(call.entered, x.reply)
	return nil
}

func (x *stepJob) report(h *hosting, _ *job) { h.host.Respond(x.route, x.reply) }

// A releaseJob discards work that its client has given up.
type releaseJob struct {
	work  *openWork
	route steps.Route
}

func (x *releaseJob) run(h *hosting, _ *job) error {
	h.discard(x.work)
	return nil
}

func (x *releaseJob) report(h *hosting, _ *job) { h.host.Respond(x.route, steps.Reply{}.Encode()) }
