// Safety: a mistake in this file can give a wrong answer.

package participant

import "github.com/keelwright/keelwright/internal/protocol"

// A part's handler may have read tables that had been put back. So its vote waits for lists that were asked for after it
// was prepared, and for a look at all that is in them. The lists come while the part is being shown.
type vetting struct{ waiting, asked, looking, looked []*localPart }

func (p *Participant) unvetted(local *localPart) bool {
	s := p.sharing
	if s == nil || s.private || local.vetted || local.tx.outcome != protocol.Undecided {
		return false
	}
	if !local.inVetting {
		local.inVetting, s.vetting.waiting = true, append(s.vetting.waiting, local)
	}
	return true
}

func (p *Participant) vet() {
	s, v := p.sharing, &p.sharing.vetting
	if len(v.looked) > 0 && len(s.doubts) == 0 && p.SpeaksForItsServices() {
		looked := v.looked
		v.looked = nil
		for _, local := range looked {
			if local.vetted = true; local.state == syncing && p.find(local.part()) == local {
				p.votePrepared(local)
			}
		}
	}
	if len(v.waiting) > 0 && len(v.asked) == 0 && s.admitted && s.complete {
		v.asked, v.waiting = v.waiting, nil
		for _, a := range p.Online {
			p.askRoutinely(a, 0)
		}
	}
}

// mustLook reports whether votes wait only for a mark to be raised, and the listed parts to be looked for.
func (p *Participant) mustLook() bool {
	s := p.sharing
	_, found := p.uncheckedGroup(func(g protocol.GroupID) bool {
		return p.majorityOf(g, func(a protocol.AcceptorID) bool { return s.listOf(a).taken })
	})
	if v := &s.vetting; !found {
		v.looking, v.asked = append(v.looking, v.asked...), nil
	}
	return len(s.vetting.looking) > 0
}
