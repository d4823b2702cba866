package keelwrighttest

import (
	"context"
	"testing"

	"github.com/keelwright/keelwright/internal/config"
	"github.com/keelwright/keelwright/internal/dev/localcluster"
	"github.com/keelwright/keelwright/internal/ops/reconfig"
)

// NewWithTwoGroups is [New] with a second group, whose acceptors are 3, 4 and 5.
func NewWithTwoGroups(t testing.TB) *Cluster {
	t.Helper()
	c := New(t)
	ctx, cancel := context.WithTimeout(t.Context(), waitLimit)
	defer cancel()
	addresses, err := localcluster.FreeAddresses(Acceptors)
	c.check(err)
	group, err := c.folder.AddGroup(ctx, c.inspector.Layout(), addresses, config.ServerSettings{})
	c.check(err)
	c.check(c.authority.SetAcceptors(append(c.authority.Acceptors, group...)))
	for range group {
		c.acceptors = append(c.acceptors, nil)
		c.StartAcceptor(len(c.acceptors) - 1)
	}
	c.check((&reconfig.Operator{Client: c.inspector, Report: func(reconfig.Progress) {}}).Add(ctx, group))
	c.Await()
	return c
}
