package lab

import (
	"context"
	"net/netip"
	"time"

	"github.com/keelwright/keelwright/verify/lab/kernelnet"
	"github.com/keelwright/keelwright/verify/lab/scenario"
	"github.com/keelwright/keelwright/verify/lab/system"
)

// isolate gives a system that uses TCP a network of its own. Its children cannot drop or count
// their packets, so the lab has the kernel do both.
func (r *run) isolate() (err error) {
	if !system.UsesTCP(r.system) {
		return nil
	}
	var hosts []netip.Addr
	for _, p := range r.processes {
		hosts = append(hosts, p.Address.Addr())
	}
	if r.kernel, err = kernelnet.New(hosts, r.scenario.Cluster.TCPRTOMin.Duration); err != nil {
		return err
	}
	return r.setLosses(-scenario.WarmUp)
}

func (r *run) setLosses(at time.Duration) error {
	losses, err := system.Losses(r.plan, at)
	if err != nil {
		return err
	}
	var links []kernelnet.Link
	for i, from := range r.processes {
		for j, to := range r.processes {
			links = append(links, kernelnet.Link{From: from.Address.Addr(), To: to.Address.Addr(), Loss: losses[i][j]})
		}
	}
	return r.kernel.Set(links)
}

// followLosses keeps the kernel in step with the plan.
func (r *run) followLosses(ctx context.Context) error {
	for at := -scenario.WarmUp; at != scenario.Forever && r.sleepUntil(ctx, at); at = r.plan.Conditions(0, at).Until {
		if err := r.setLosses(at); err != nil {
			return err
		}
	}
	return nil
}

// countPackets reads the kernel's counter at both ends of the window.
func (r *run) countPackets(ctx context.Context) error {
	r.sleepUntil(ctx, 0)
	packetsBefore, bytesBefore, err := r.kernel.Sent()
	if err != nil {
		return err
	}
	r.sleepUntil(ctx, r.scenario.Duration.Duration)
	packets, bytes, err := r.kernel.Sent()
	r.record.Counters.Packets, r.record.Counters.Bytes = packets-packetsBefore, bytes-bytesBefore
	return err
}
